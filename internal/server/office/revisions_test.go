package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// lonelyShards share nothing but a floor, which no clock helps along. Each holds the region that is named by its index.
type lonelyShards struct {
	*testing.T
	shards       []*decidetest.Shard
	reservations atomic.Int64
	floorAway    atomic.Bool
}

func newLonelyShards(t *testing.T, count int) *lonelyShards {
	l, reserve := &lonelyShards{T: t}, decide.NewLeader().Reserve
	for range count {
		s := decidetest.New(t, 2, 32<<20)
		s.Leader.Reserve = func(ctx context.Context, above, count uint64) (uint64, error) {
			if l.floorAway.Load() {
				return 0, errors.New("the meta shard is away")
			}
			l.reservations.Add(1)
			return reserve(ctx, above, count)
		}
		l.shards = append(l.shards, s)
	}
	return l
}

// send commits an upload with these calls.
func (l *lonelyShards) send(shard int, calls ...[]*pb.Edit) (*decide.Upload, error) {
	var sizes []*pb.Call
	for _, edits := range calls {
		sizes = append(sizes, &pb.Call{Edits: uint32(len(edits))})
	}
	sealed, _, err := wire.SealUpload(fmt.Sprint(shard), 0, slices.Concat(calls...), sizes...)
	if err != nil {
		return nil, err
	}
	u := decide.Decode(&pb.Submission{Device: "test", Upload: sealed, WriteScopes: everything})
	_, err = l.shards[shard].Decider.Commit(l.Context(), []*decide.Upload{u}, (*decide.Batch).Upload)
	return u, err
}

func (l *lonelyShards) commit(shard int, calls ...[]*pb.Edit) *decide.Upload {
	l.Helper()
	u, err := l.send(shard, calls...)
	l.shards[shard].Check(err)
	return u
}

func (l *lonelyShards) move(id string, from, to int) {
	source := l.shards[from]
	m := l.commit(from, []*pb.Edit{{Op: pb.Edit_MOVE, Type: "t", Id: id, MovedTo: fmt.Sprint(to)}}).Awaits
	moving, _, err := source.Replicas[0].Get(record.Table{Region: fmt.Sprint(from), Type: "t"}, id)
	source.Check(err)
	verdict, _, err := l.shards[to].Arrive(l.Context(), &pb.Arrival{Move: m, Key: []byte(moving.Key), Body: moving.Body}, decide.Trail{})
	source.Check(err)
	source.Check(source.Do(l.Context(), decide.Job{Decide: func(b *decide.Batch) error {
		_, err := b.EndMove(m, verdict)
		b.Entry.SetLocation(record.Table{Region: fmt.Sprint(from), Type: "t"}, id, store.Location{}) // so that the id can be used there again
		return err
	}}))
}

func (l *lonelyShards) feed(shard int, after record.Position, limit int) shardFeed {
	l.Helper()
	s := l.shards[shard]
	page, err := readChanges(s.Replicas[1].Shard, feedQuery{After: after, Limit: limit, Bytes: math.MaxInt}, func(_, _ string) bool { return true },
		func(through record.Position) error { return s.Settle(l.Context(), through) })
	s.Check(err)
	return page
}

func (l *lonelyShards) keepUp(shard int, settle bool) {
	if reserve := l.shards[shard].ReserveAhead(settle); reserve != nil {
		l.shards[shard].Check(reserve(l.Context()))
	}
}

// callOn returns a call of one edit that changes its record. An id that starts with 0 has a record large enough for a series.
func callOn(op pb.Edit_Op, id string) []*pb.Edit {
	e := &pb.Edit{Op: op, Type: "t", Id: id}
	if op != pb.Edit_DELETE {
		e.Fields = []*pb.Field{{Name: "n", Value: fmt.Append(nil, rand.Uint64())}}
	}
	if op == pb.Edit_PUT && id[0] == '0' {
		e.Fields = append(e.Fields, &pb.Field{Name: "text", Value: []byte(`"` + strings.Repeat("x", 20<<10) + `"`)})
	}
	return []*pb.Edit{e}
}

func idleCalls(count int) [][]*pb.Edit {
	return slices.Repeat([][]*pb.Edit{{{Op: pb.Edit_SKIP}}}, count)
}

func TestAnIDsRevisionsRiseWhateverItsShardsDo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playRevisions(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func playRevisions(t *testing.T, random *rand.Rand) {
	const shards, ids = 3, 6
	l := newLonelyShards(t, shards)
	at, want := map[string]int{}, map[string][]string{} // by id: its record's shard, and its changes
	var cursors [shards]record.Position
	var got []FeedChange
	read := func(shard, limit int) {
		page := l.feed(shard, cursors[shard], limit)
		got, cursors[shard] = append(got, page.Changes...), page.Position
	}
	draw := func(shard int) (call []*pb.Edit) {
		for _, n := range random.Perm(ids)[:1+random.IntN(4)] {
			id, op := fmt.Sprint(n), pb.Edit_PUT
			if where, lives := at[id]; lives && where != shard {
				continue
			} else if lives {
				op = []pb.Edit_Op{pb.Edit_PUT, pb.Edit_PATCH, pb.Edit_PATCH, pb.Edit_DELETE}[random.IntN(4)]
			}
			call, want[id], at[id] = append(call, callOn(op, id)...), append(want[id], fmt.Sprint(shard, op != pb.Edit_DELETE)), shard
			if op == pb.Edit_DELETE {
				delete(at, id)
			}
		}
		return call
	}
	for range 300 {
		shard, id := random.IntN(shards), fmt.Sprint(random.IntN(ids))
		s := l.shards[shard]
		switch where, lives := at[id]; random.IntN(16) {
		case 0:
			s.Elect(1)
		case 1, 2:
			l.keepUp(shard, random.IntN(2) == 0)
		case 3:
			read(shard, 1+random.IntN(20))
		case 4:
			s.SetHorizon(cursors[shard])
			s.Check(s.Replicas[1].Store.Maintain(t.Context()))
		case 5:
			l.commit(shard, idleCalls(5000)...)
		case 6, 7:
			if lives && where != shard {
				l.move(id, where, shard)
				at[id], want[id] = shard, append(want[id], fmt.Sprint(where, false), fmt.Sprint(shard, true))
			}
		default:
			calls := idleCalls(1)
			for range 1 + random.IntN(3) {
				if call := draw(shard); call != nil {
					calls = append(calls, call)
				}
			}
			l.commit(shard, calls...)
		}
	}
	for shard := range shards {
		read(shard, math.MaxInt)
	}
	slices.SortFunc(got, func(a, b FeedChange) int { return cmp.Compare(a.Revision, b.Revision) })
	byRevision, last := map[string][]string{}, map[string]uint64{}
	for _, c := range got {
		if c.Revision > last[c.ID] {
			byRevision[c.ID], last[c.ID] = append(byRevision[c.ID], fmt.Sprint(c.Region, " ", c.Op != "delete")), c.Revision
		}
	}
	for id := range want {
		if !slices.Equal(byRevision[id], want[id]) {
			t.Errorf("by revision, the shards of %s and whether it exists there are\n%q, not\n%q", id, byRevision[id], want[id])
		}
	}
}

func TestOnlyTheEndOfANewRecordWaitsForTheMetaShard(t *testing.T) {
	l := newLonelyShards(t, 1)
	l.commit(0, callOn(pb.Edit_PUT, "old"))
	for round := range 10 { // far more calls than one range covers
		if round == 5 {
			l.shards[0].Elect(1)
		}
		l.keepUp(0, true)
		l.floorAway.Store(true)
		l.commit(0, append(idleCalls(3000), callOn(pb.Edit_DELETE, "old"), callOn(pb.Edit_PUT, "old"), callOn(pb.Edit_PATCH, "old"))...)
		if _, err := l.send(0, callOn(pb.Edit_DELETE, "old")); err == nil || !wire.RefusalFor(err).Retryable() {
			t.Fatalf("the delete of a record without a revision got %v", err)
		}
		l.floorAway.Store(false)
	}
	l.keepUp(0, true)
	before := l.reservations.Load()
	if l.keepUp(0, true); l.reservations.Load() != before {
		t.Error("an idle shard keeps reserving")
	}
}

func TestJobsThatLackRevisionsLeaveTheirBatchUnharmed(t *testing.T) {
	const writers, rounds = 8, 100
	l := newLonelyShards(t, 1)
	var work sync.WaitGroup
	for writer := range writers {
		work.Go(func() {
			for round := range rounds {
				op := pb.Edit_PUT
				if writer%2 == 0 && round%2 == 1 {
					op = pb.Edit_DELETE
				}
				if _, err := l.send(0, callOn(op, fmt.Sprint("r", writer))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	work.Wait()
	changes, last := l.feed(0, 0, math.MaxInt).Changes, map[string]uint64{}
	for _, c := range changes {
		if c.Revision <= last[c.ID] {
			t.Fatalf("%s went from the revision %d to %d", c.ID, last[c.ID], c.Revision)
		}
		last[c.ID] = c.Revision
	}
	if len(changes) != writers*rounds {
		t.Errorf("%d writes made %d changes", writers*rounds, len(changes))
	}
}

func TestATrimDropsSettlements(t *testing.T) {
	l := newLonelyShards(t, 1)
	l.commit(0, callOn(pb.Edit_PUT, "1"))
	l.feed(0, 0, 1)
	s, replica := l.shards[0], l.shards[0].Replicas[0]
	s.SetHorizon(replica.Counters().Position)
	s.Check(replica.Store.Maintain(t.Context()))
	if left, _, err := replica.Settlements(0, math.MaxUint64); len(left) > 0 || err != nil {
		t.Errorf("%v are left, %v", left, err)
	}
}
