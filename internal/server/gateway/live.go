package gateway

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/server/synclog"
)

// strayBytes is more than TLS sends to close a connection.
const strayBytes = 1 << 10

// A liveReply is a sync after its first round. Its tables are in the audiences of feeds (feed.go), which queue updates for the senders
// (livequeue.go). A table for which that fails has a round of its own, and then joins an audience again (liveround.go).
// Its one goroutine waits for the device's amendments (amend.go), and for the end.
type liveReply struct {
	*session
	ctx           context.Context
	end           context.CancelCauseFunc
	unwatch       func()
	began         time.Time
	socket        *socket
	out           hijacked
	subscriptions []*subscription // by the table's number, with nil for one that is free; writing guards it
	mayAmend      bool
	period        time.Duration // of its heartbeats
	heartbeat     *time.Timer
	heartbeatAt   time.Time   // when that is due; writing guards it
	unserved      tableSet    // the tables that were refused when last asked for; likewise
	counted       outcome     // among the recent results; likewise
	erased        uint64      // the number up to which no erasure is in its tables; likewise
	erasing       atomic.Bool // it is about to look for one
	renewing      atomic.Bool // it is about to end, for a new roster
	referred      atomic.Bool // it has been told of a better node
	resuming      atomic.Bool // it has updates that wait for the end of a pause
	leaving       atomic.Bool // it is about to be sent away, for a long pause
	woken         bool        // it is in the senders' queue, whose mutex guards this

	// writing is held to use the connection or the session. Whoever gets it checks ctx first.
	writing longlock.Mutex

	mu       sync.Mutex
	queue    outgoing
	behind   []lag // a round is on its way for them
	refused  []lag
	retrying *time.Timer // for those
}

// goLive takes the connection from its handler, which must return unless this fails. The tables have had their first round.
func (s *session) goLive(ctx context.Context, wanted []int) error {
	l := &liveReply{session: s, socket: s.reply.socket, subscriptions: make([]*subscription, len(s.request.Tables)), mayAmend: s.amendable()}
	for _, n := range wanted {
		l.subscriptions[n] = l.newSubscription(n)
	}
	if err := s.takeRoom(l.keptBytes()); err != nil {
		return err
	}
	crowded := s.ticket.CrowdsDevice()
	l.began = clock.Now()
	s.note(synclog.Live)
	s.reply.close()
	if err := ctx.Err(); err != nil { // the reply may have set deadlines
		return err
	}
	out, early, err := hijack(s.http, s.reply.control)
	if err != nil {
		return err
	}
	l.out = out
	s.budgets.SpareFile(l.socket.Conn, l.socket.release)
	s.metrics.syncs.WithLabelValues(s.answeredAs()).Inc() // it may not end for hours
	l.writing.Lock()
	_, l.period = heartbeats(s.http)
	l.ctx, l.end = context.WithCancelCause(s.crowd.life)
	l.ctx, l.unwatch = s.cluster.Verifier().WatchThroughLapses(l.ctx, s.grant)
	l.socket.onBreak.Store(new(context.CancelFunc(func() { l.end(nil) })))
	context.AfterFunc(l.ctx, l.interrupt)
	l.heartbeat = time.AfterFunc(l.nextHeartbeat(), l.beat)
	if !s.crowd.add(l, early) {
		l.writing.Unlock()
		l.close()
		return nil
	}
	l.checkRoster(rosterOf(s.cluster))
	l.endRound(wanted)
	l.doneWriting()
	if crowded {
		s.crowd.endOldest(s.grant.Device)
	}
	return nil
}

func (l *liveReply) newSubscription(n int) *subscription {
	t := l.request.Tables[n]
	return &subscription{reply: l, number: uint32(n), feed: l.crowd.feeds[l.router.ShardOf(t.Region)], size: int32(proto.Size(t)), table: tableSum(t.Region, t.Type)}
}

// interrupt ends any wait for the link, but leaves time to say why.
func (l *liveReply) interrupt() {
	_ = l.socket.SetReadDeadline(clock.Now()) // they fail only once it is closed
	_ = l.socket.SetWriteDeadline(clock.Now().Add(probePeriod))
}

// listen returns once the device has left or the reply has been ended. It waits beneath TLS, which would answer some
// messages by itself, and keep the senders waiting while it does.
func (l *liveReply) listen(early []byte) {
	if !l.mayAmend {
		l.awaitEnd()
		return
	}
	for ; l.ctx.Err() == nil && (len(early) > 0 || l.socket.peek() == nil); early = nil {
		var turn sync.WaitGroup
		turn.Go(func() { l.takeTurn(early) }) // so that this goroutine's stack stays small
		turn.Wait()
	}
}

func (l *liveReply) awaitEnd() {
	var err error
	for buffer, left := make([]byte, 64), strayBytes; err == nil && left > 0; {
		var n int
		n, err = l.socket.Read(buffer)
		left -= n
	}
	if err == io.EOF && !l.socket.hinted.Load() {
		loops.Sleep(l.ctx, halfClosedFor)
	}
}

func (l *liveReply) close() {
	l.end(nil)
	l.unwatch()
	l.writing.Lock()
	defer l.writing.Unlock()
	for _, s := range l.subscriptions {
		if s != nil {
			s.feed.unsubscribe(s)
		}
	}
	l.heartbeat.Stop()
	l.stopRetrying()
	l.takeQueue().release()
	l.interrupt()
	if l.reply == nil {
		l.openReply(l.period)
	}
	l.note(l.conclude(l.ctx, l.ctx.Err()))
	l.countAs(outcome{})
	l.reply.close()
	_ = l.out.conn.Close() // the device has been told why, if it could be
	l.ticket.Close()
}
