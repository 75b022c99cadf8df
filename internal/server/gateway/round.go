package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/replication/replica"
)

// overtakeAfter is how long tables wait for slower lanes before those that are ready go first.
const overtakeAfter = 250 * time.Millisecond

// A wantedTable is a table's number in the request, and its lane.
type wantedTable struct {
	number int
	lane   *lane
}

// round answers the queued uploads and the tables with these numbers, and sends End.
func (s *session) round(ctx context.Context, numbers []int, onlyChanges bool) error {
	defer s.releaseBuffers()
	defer func() {
		if bytes := s.nextBytes.Swap(0); bytes > 0 {
			s.ticket.Release(int(bytes))
		}
	}()
	tables := make([]wantedTable, len(numbers))
	for i, n := range numbers {
		l := s.lane(s.router.ShardOf(s.request.Tables[n].Region))
		l.local = s.host.Holds(l.shard)
		tables[i] = wantedTable{n, l}
	}
	release, err := s.ticket.HoldSlot(ctx)
	if err != nil {
		return err
	}
	if s.large() && !s.ticket.OfBatchClient() {
		release() // it is about to wait in the queue for large uploads
	}
	if !s.backlog() { // which waits for its turns, and at the gate would stand before ordinary reconnects
		s.gate.Pass()
	}
	barrier := s.beginBarrier()
	// Other nodes' tables need not wait for this one's commits and barriers.
	defer s.dropAhead()
	if len(s.lanes) > 1 && !onlyChanges {
		s.planAhead(ctx, tables, onlyChanges, func(l *lane) bool { return !l.local && !l.writes })
	}
	overtaken := make(chan error, 1)
	late := time.AfterFunc(overtakeAfter, func() {
		release() // from now on only the waits that are work count
		overtaken <- s.sendAsReady(ctx, barrier, tables, onlyChanges)
	})
	for i, l := range s.lanes {
		if i > 0 && l.writes {
			s.workers.Go(func() { l.prepare(ctx, barrier) })
		}
	}
	for _, l := range s.lanes {
		l.prepare(ctx, barrier)
	}
	release()
	if late.Stop() {
		err = s.sendTables(ctx, tables, onlyChanges)
	} else {
		err = <-overtaken
	}
	if err != nil {
		return err
	}
	return s.reply.endRound(!s.request.Live)
}

// An earlyBarrier was begun while the uploads were arriving, for the shards that they were not expected to write.
type earlyBarrier struct {
	replica.PendingBarrier
	shards []replica.ShardID
}

// anticipateBarrier lets the barrier run while the uploads cross the link. A wrong uploads_to costs only a second barrier.
func (s *session) anticipateBarrier() {
	if len(s.request.UploadsTo) == 0 {
		return
	}
	skipped := map[replica.ShardID]bool{}
	for _, region := range s.request.UploadsTo {
		skipped[s.router.ShardOf(region)] = true
	}
	for _, table := range s.request.Tables {
		id := s.router.ShardOf(table.Region)
		if !skipped[id] && s.host.Holds(id) {
			s.early.shards = append(s.early.shards, id)
		}
		skipped[id] = true
	}
	if len(s.early.shards) > 0 {
		s.early.PendingBarrier = s.host.BeginBarrier(s.early.shards...)
	}
}

// beginBarrier returns one barrier for all the lanes that need one. The early one serves only the first round.
func (s *session) beginBarrier() replica.PendingBarrier {
	var shards []replica.ShardID
	for _, l := range s.lanes {
		if l.local && !l.writes {
			shards = append(shards, l.shard)
		}
	}
	early := s.early
	s.early = earlyBarrier{}
	if !slices.ContainsFunc(shards, func(id replica.ShardID) bool { return !slices.Contains(early.shards, id) }) {
		return early.PendingBarrier
	}
	return s.host.BeginBarrier(shards...)
}

// sendAsReady sends each lane's receipts and tables as soon as it is prepared.
func (s *session) sendAsReady(ctx context.Context, barrier replica.PendingBarrier, tables []wantedTable, onlyChanges bool) error {
	prepared := make(chan *lane, len(s.lanes))
	for _, l := range s.lanes {
		s.workers.Go(func() {
			l.prepare(ctx, barrier)
			prepared <- l
		})
	}
	for waiting := len(s.lanes); waiting > 0; {
		ready := []*lane{<-prepared}
		// On a busy node all lanes are late, and often end together.
		gathered := time.After(gatherTime)
	gather:
		for len(ready) < waiting {
			select {
			case l := <-prepared:
				ready = append(ready, l)
			case <-gathered:
				break gather
			}
		}
		waiting -= len(ready)
		theirs := slices.DeleteFunc(slices.Clone(tables), func(t wantedTable) bool { return !slices.Contains(ready, t.lane) })
		err := s.sendTables(ctx, theirs, onlyChanges)
		if err == nil && waiting > 0 {
			err = s.reply.push()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
