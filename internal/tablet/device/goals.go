package device

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A long reply begins with its goals: where it will leave each group. If it is cut short, the next request names them, and gets
// the rest of the same work, whatever has been written, split or merged since. So a sync does not chase a busy table.

// goalsAfter returns a reply's goals, in place of those that its request has not named, or that the node could not keep.
func (x *reading) goalsAfter(t *arrival, start *pb.TableStart) Groups {
	epoch := x.run.device.cluster.Epoch
	if len(start.Goals) == 0 && !start.AllGoals && len(x.run.goals[t.Name]) == 0 {
		return nil
	}
	held := map[record.GroupID]Group{}
	for _, g := range t.Groups {
		if g.Epoch == epoch {
			held[g.ID] = g
		}
	}
	var listed Groups
	for _, part := range start.Goals {
		g, isHeld := held[record.GroupID(part.Group)]
		if !isHeld {
			g.Range = record.RangeOf(part.Range)
		}
		if (isHeld || part.Range != nil) && t.need.Overlaps(g.Range) {
			listed = append(listed, Group{
				ID: record.GroupID(part.Group), Range: g.Range, Epoch: epoch, Version: record.Version(part.Version), Digest: part.Digest,
				Position: cmp.Or(record.Position(part.Position), t.position),
			})
		}
	}
	named := map[record.GroupID]bool{}
	for _, s := range x.tables[t.index].request.Staged {
		named[record.GroupID(s.Group)] = s.Listed
	}
	goals := slices.DeleteFunc(slices.Clone(x.run.goals[t.Name]), func(g Group) bool { return !named[g.ID] && !t.behind[g.ID] })
	goals = listed.over(goals)
	if start.AllGoals { // so the other groups are as they will be
		var unchanged Groups
		for _, g := range t.Groups {
			if g.Epoch == epoch && !g.Repair && !t.behind[g.ID] && t.need.Overlaps(g.Range) {
				g.Position = max(g.Position, t.position)
				unchanged = append(unchanged, g)
			}
		}
		goals = goals.over(unchanged)
	}
	return goals
}

// A glimpse is the start of a table that a side reply has left to the first one, since it was large. A node plans each table
// only when its turn comes, so without this one's goals would be as late as the end of those before it.
type glimpse struct {
	position record.Position
	goals    Groups
	bytes    int64
}

// noteGlimpse is for a side reply.
func (x *reading) noteGlimpse(start *pb.TableStart) {
	need, first := x.tables[start.Table].Need, x.serves
	_, known := x.run.targets[need.Table]
	if _, seen := first.glimpses[need.Table]; known || seen || len(start.Goals) == 0 {
		return
	}
	if first.glimpses == nil {
		first.glimpses = map[record.Table]glimpse{}
	}
	t := &arrival{Table: x.run.device.tables[need.Table], index: start.Table, need: need, position: record.Position(start.Position)}
	first.glimpses[need.Table] = glimpse{t.position, x.goalsAfter(t, start), int64(start.EstimatedBytes)}
}

// outgrewGlimpse reports whether a table has gained so much since it was glimpsed that it is quicker to ask again, for those goals.
func (x *reading) outgrewGlimpse(table record.Table, start *pb.TableStart) bool {
	g, seen := x.glimpses[table]
	return seen && !x.run.live && int64(start.EstimatedBytes)-g.bytes > 2*x.bulk.perRound()
}

// keepGlimpses is for the end of a request. Until then its own tables may be at earlier positions.
func (x *reading) keepGlimpses() {
	r := x.run
	for table, g := range x.glimpses {
		if _, known := r.targets[table]; !known {
			r.targets[table], r.goals[table] = max(g.position, r.floor(table)), g.goals
		}
	}
}

// over returns these groups, and those of the others that overlap none of them, in key order.
func (gs Groups) over(others Groups) Groups {
	slices.SortFunc(gs, byKey)
	all := slices.Clone(gs)
	for _, g := range others {
		if len(gs.overlapping(g.Range)) == 0 {
			all = append(all, g)
		}
	}
	slices.SortFunc(all, byKey)
	return all
}

// atGoal returns a held group with its goal's position, if it has that version. It has then not changed up to there.
func (r *run) atGoal(table record.Table, g Group) Group {
	if goal, found := r.goals[table].Covering(g.Range.Low); found && goal.ID == g.ID && goal.Epoch == g.Epoch && goal.Version == g.Version {
		g.Position = max(g.Position, goal.Position)
	}
	return g
}

// hasReached reports whether the copy is at a goal, or beyond it. A group's versions are above its ancestors'.
func (t *Table) hasReached(goal Group) bool {
	return slices.ContainsFunc(t.Groups.overlapping(goal.Range), func(g Group) bool { return g.Epoch == goal.Epoch && g.Version >= goal.Version && !g.Repair })
}

// nameGoals gives a request the goals that are fresh enough and have yet to be reached, whether or not their parts have begun.
func (r *run) nameGoals(t *Table, request *pb.TableRequest, fresh func(Group) bool) {
	for _, goal := range r.goals[t.Name] {
		held := t.Groups.overlapping(goal.Range)
		if !fresh(goal) || t.hasReached(goal) || slices.ContainsFunc(held, func(g Group) bool { return g.Repair }) {
			continue
		}
		at := slices.IndexFunc(request.Staged, func(s *pb.Staged) bool { return record.GroupID(s.Group) == goal.ID })
		if at < 0 {
			at, request.Staged = len(request.Staged), append(request.Staged, &pb.Staged{Group: uint64(goal.ID)})
			if g, isHeld := held.find(goal.ID, goal.Epoch); isHeld { // a node that lists no goals then keeps this one too
				request.Staged[at].LogThrough = uint64(g.Version)
			}
		} else if t.staged(goal.ID).Goal.Version != goal.Version { // a reply has gone further without listing it
			continue
		}
		setGoal(request.Staged[at], goal)
		request.Staged[at].Listed = true
	}
}

func setGoal(s *pb.Staged, goal Group) {
	s.GoalVersion, s.GoalDigest, s.GoalPosition = uint64(goal.Version), goal.Digest, uint64(goal.Position)
}
