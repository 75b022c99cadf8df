package gateway

import (
	"bufio"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/proto/pb"
)

// session is one sync request. An ordinary one runs on its connection's goroutine from start to end. Others join in only
// for uploads that have more behind them, for uploads to several shards, and when a shard is slow.
type session struct {
	*Gateway
	observation
	ticket *admission.Ticket
	// nextBytes is what the ticket counts, until the round ends, for the cursors that a live request has gained in it.
	nextBytes   atomic.Int64
	waited      time.Duration // since the device was first shed
	grant       *auth.Grant
	request     *pb.SyncRequest
	dialect     dialect
	uploadsSize int64 // the frames after the request's own
	body        *bufio.Reader
	reply       *reply

	lanes      []*lane // in the order of their first use
	early      earlyBarrier
	ahead      []runAhead
	workers    sync.WaitGroup
	unanswered atomic.Int64                          // the memory of the uploads that lack receipts
	received   atomic.Bool                           // the request has been read to its end
	roundBytes atomic.Uint64                         // of the tables that this round has planned
	buffers    atomic.Pointer[admission.Reservation] // for the reply's buffers, until they have been flushed
	postponed  atomic.Bool                           // a table of this round was refused for want of room or of a quorum
	told       roster                                // by its hello
	seat       seat
	referable  bool // the device follows referrals

	// The numbers of the tables that this round has refused, and of those that it may leave short of their heads.
	tablesRefused, tablesShort tableSet
}

type tableSet map[int]bool

func (set *tableSet) add(number int) {
	if *set == nil {
		*set = tableSet{}
	}
	(*set)[number] = true
}

// run answers the request up to its first End. It returns the numbers of the tables that the token may read.
func (s *session) run(ctx context.Context) ([]int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer s.workers.Wait()
	defer cancel()
	s.anticipateBarrier()
	numbers := make([]int, len(s.request.Tables))
	for i := range numbers {
		numbers[i] = i
	}
	return s.answer(ctx, numbers)
}

// answer is run for the uploads and the tables with these numbers. The caller must end ctx and wait for the workers.
func (s *session) answer(ctx context.Context, numbers []int) ([]int, error) {
	s.router.Reading(s.grant)
	err := s.tellWhereabouts(ctx)
	if err == nil {
		err = s.receiveUploads(ctx)
	}
	s.reply.resume()
	if err != nil {
		return nil, err
	}
	s.received.Store(true)
	s.beginWait()
	wanted := numbers[:0]
	for _, i := range numbers {
		if table := s.request.Tables[i]; s.grant.CanRead(table.Region, table.Type) {
			wanted = append(wanted, i)
			if s.request.Live && mayStopShort(table) {
				s.tablesShort.add(i)
			}
		} else if err := s.refuseTable(i, wire.Refuse(wire.CodeForbidden, "the token may not read this region and type")); err != nil {
			return nil, err
		}
	}
	return wanted, s.round(ctx, wanted, false)
}

func (s *session) lane(id replica.ShardID) *lane {
	for _, l := range s.lanes {
		if l.shard == id {
			return l
		}
	}
	l := &lane{session: s, shard: id}
	if s.request.Live && s.shardIsDown(id) {
		l.err = errShardDown // or the wait for it would hold up the reply's other tables
	}
	s.lanes = append(s.lanes, l)
	return l
}
