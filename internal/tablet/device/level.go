package device

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A resumed sync leaves groups at different positions, and a record that changed groups may be in none of them. Unless the node
// rules that out, the device levels the table: it asks again with nothing settled. On a link that keeps dropping the head runs away
// from that too, so it then asks for the heads at one position, and makes them the goals of all groups. That is a fixed amount of work.

// levelling is a run's work on a table that has yet to arrive whole.
type levelling struct {
	rounds int // replies that ended it with groups apart
	next   levelStep
	goals  heads
}

// levelStep is how the next request asks for a table.
type levelStep int

const (
	resume     levelStep = iota
	refreshAll           // no group is settled, so one uncut reply levels the table, whatever was split or trimmed
	askHeads
)

// heads are the needed groups as they were at one position.
type heads map[record.GroupID]Group

// again is called when a reply has ended with groups apart. The two ways take turns, since either can fail where the other works.
func (l levelling) again() levelling {
	l.rounds++
	l.next, l.goals = refreshAll, nil
	if l.rounds%2 == 0 {
		l.next = askHeads
	}
	return l
}

// planHeads makes p a request for heads alone, if any table waits for them.
func (r *run) planHeads(p *plan, o *outbox) bool {
	for _, n := range r.wanted {
		if r.levelling[n.Table].next == askHeads && r.due(n, o) {
			table := r.describe(n, func(Group) bool { return false })
			table.Staged = nil
			p.needs, p.message.Tables = append(p.needs, n), append(p.message.Tables, table)
			p.forGoals, p.message.HeadsOnly, p.message.Codecs = true, true, nil
		}
	}
	if p.forGoals {
		r.nameHome(p)
	}
	return p.forGoals
}

// heldHeads returns the heads that a reply implies by sending no part.
func (a *arrival) heldHeads(epoch uint64) heads {
	held := heads{}
	for _, g := range a.Groups {
		if g.Epoch == epoch && a.need.Overlaps(g.Range) {
			held[g.ID] = Group{ID: g.ID, Range: g.Range, Version: g.Version, Digest: g.Digest, Position: a.position}
		}
	}
	return held
}

func (a *arrival) noteHead(part *pb.Part) {
	head := a.heads[record.GroupID(part.Group)]
	if part.Range != nil {
		head.Range = record.RangeOf(part.Range)
		maps.DeleteFunc(a.heads, func(_ record.GroupID, closed Group) bool { return closed.Range.Overlaps(head.Range) })
	}
	head.ID, head.Version, head.Digest, head.Position = record.GroupID(part.Group), record.Version(part.Version), part.Digest, a.position
	a.heads[head.ID] = head
}

// takeGoals ends a table in a reply of heads.
func (r *run) takeGoals(a *arrival) {
	l := r.levelling[a.Name]
	l.goals = a.heads
	r.levelling[a.Name], r.targets[a.Name], r.progressed = l, a.position, true
	r.done[a.Name] = 0 // answered, and still due
}

// aim names the heads as the goals of the groups that are short of them, whether or not their parts have begun.
func (h heads) aim(request *pb.TableRequest, fresh func(Group) bool) {
	begun := map[uint64]bool{}
	for _, s := range request.Staged {
		begun[s.Group] = true
	}
	for _, c := range request.Cursors {
		if goal, known := h[record.GroupID(c.Group)]; known && fresh(goal) && !c.Settled && !c.Repair && !begun[c.Group] {
			request.Staged = append(request.Staged, &pb.Staged{Group: c.Group, LogThrough: c.Version})
		}
	}
	for _, s := range request.Staged {
		if goal, known := h[record.GroupID(s.Group)]; known && fresh(goal) && s.GoalPosition == 0 {
			setGoal(s, goal)
		}
	}
}

// reached reports whether the needed groups are exactly as they all were at one position.
func (h heads) reached(a *arrival) bool {
	return h != nil && !slices.ContainsFunc(a.Groups, func(g Group) bool {
		head, known := h[g.ID]
		return a.need.Overlaps(g.Range) && (!known || g.Version != head.Version || g.Digest != head.Digest)
	})
}
