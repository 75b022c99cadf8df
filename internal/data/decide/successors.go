package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file notes of new records what store.StrangerByRestore needs.

// newcomer is a record that a batch has created or taken in.
type newcomer struct {
	imprintName
	position record.Position
	moved    bool
	left     uint64 // the position at which one with its id had last moved out, if it has moved in
}

// noteCreated is for each new record of a table. Requests and verdicts never move.
func (r *run) noteCreated(table record.Table, e *pb.Edit) {
	if r.u.step != nil || request.InRegion(table.Region) {
		return
	}
	r.newcomers = append(r.newcomers, newcomer{imprintName: imprintName{table, e.Id}, position: r.Entry.Position})
	// One that a tablet or a review creates again after a restore is the same that others have seen. A tablet of 0.5.0 does not say whether it does.
	again := e.SeenIn == 0 && (r.u.Reviewed || r.keepsWork(r.u) && r.u.fromTablet() && (e.Sent != nil || r.call.GetId() == 0))
	if !again && r.leader.restored() {
		r.Entry.SetCreated(table, e.Id, r.leader.Epoch())
		put(&r.createdAnew, imprintName{table, e.Id}, true)
	}
}

// noteMovedOut is for a record that leaves. A move from an earlier epoch has taken it for the record of then, so that one's other edits follow it.
func (b *Batch) noteMovedOut(m *pb.Move) {
	if m.Asked.GetSeenIn() != 0 || m.Asked.GetSent() != nil {
		b.Entry.SetCreated(record.Table{Region: m.Submission.Upload.Region, Type: m.Type}, m.Id, 0)
	}
}

func (b *Batch) noteTakenIn(a *pb.Arrival) error {
	n := newcomer{imprintName: imprintName{record.Table{Region: a.Move.Target, Type: a.Move.Type}, a.Move.Id}, position: b.Entry.Position, moved: true}
	if at := slices.IndexFunc(a.Hops, func(hop *pb.Hop) bool { return hop.Source == a.Move.Target }); at >= 0 {
		n.left = a.Hops[at].Departure
	}
	b.newcomers = append(b.newcomers, n)
	if !b.leader.restored() {
		return nil
	}
	end, err := b.Shard.End(n.table, n.id)
	if n.left <= end { // otherwise it has only come back
		b.Entry.SetCreated(n.table, n.id, b.leader.Epoch())
	}
	return err
}

// freedFor returns Successor.freed_at, or 0 if the record is no successor.
func (b *Batch) freedFor(n newcomer, justEnded bool) (uint64, error) {
	end, err := b.Shard.End(n.table, n.id)
	if justEnded { // which the shard does not show yet
		end++
	} else if end == 0 || n.left > end { // then it has only come back
		return 0, err
	}
	if n.moved || err != nil {
		return end, err
	}
	if moved, err := b.Shard.HasHadMoves(n.table, n.id); !moved || err != nil {
		return 0, err
	}
	return end, nil
}

func (b *Batch) finishSuccessors() error {
	if len(b.newcomers) == 0 {
		return nil
	}
	var ended map[imprintName]bool
	for table, ids := range b.tombstones {
		for _, id := range ids {
			put(&ended, imprintName{table, id}, true)
		}
	}
	var news map[record.Table][]*pb.Successor
	for _, n := range b.newcomers {
		freed, err := b.freedFor(n, ended[n.imprintName])
		if err != nil {
			return err
		}
		if freed != 0 {
			put(&news, n.table, append(news[n.table], &pb.Successor{IdSum: wire.IDSum(n.id), Position: uint64(n.position), FreedAt: freed, TimeMs: b.Now.UnixMilli()}))
		}
	}
	for table, added := range news {
		all, err := b.Shard.Successors(table)
		if err != nil {
			return err
		}
		all = append(all, added...)
		b.Entry.SetSuccessors(table, all[max(len(all)-wire.MaxSuccessors, 0):])
	}
	return nil
}
