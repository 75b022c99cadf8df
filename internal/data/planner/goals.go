package planner

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A sync that took each group to its newest version after every drop of the link would chase the writes. So a long reply begins by
// listing where it will leave each group, and a device that has to ask again names those goals. The server keeps nothing for it.
// A goal holds though its group has been split or merged, for as long as this replica has the log or a snapshot that leads there.

const (
	// A reply lists goals if it has leastForGoals bytes, with at most one byte for bytesPerGoalByte.
	// One that resumes lists them regardless, since its link is known to drop.
	leastForGoals, bytesPerGoalByte = 32 << 10, 64
	// mostGoalBytes keeps the frame, which cannot be resumed, within a TLS record.
	mostGoalBytes = 12 << 10
)

// listGoals returns the goals that the device has yet to learn, for a reply of so many bytes, and whether those are all.
func (p *Plan) listGoals(bytes uint64) (goals []*pb.Part, all bool) {
	room := mostGoalBytes
	if !p.request.Levels {
		if bytes < leastForGoals {
			return nil, false
		}
		room = int(min(mostGoalBytes, bytes/bytesPerGoalByte))
	}
	for _, u := range p.units {
		for _, part := range u.parts {
			g := part.group
			if p.isFormer(g) || p.goals[g.ID] != nil {
				continue
			}
			goal := &pb.Part{Group: uint64(g.ID), Version: uint64(part.version), Digest: part.digest, Position: uint64(part.position)}
			if p.held[g.ID] == nil {
				goal.Range = g.Range.Proto()
			}
			room -= proto.Size(goal) + 2
			if room < 0 {
				return goals, false
			}
			goals = append(goals, goal)
		}
	}
	return goals, !p.Empty()
}

// isGoal reports whether a staged part names a listed goal that its group has had, and that the device has not passed.
func (p *Plan) isGoal(g *store.Group, s *pb.Staged) bool {
	version, position := record.Version(s.GoalVersion), record.Position(s.GoalPosition)
	return s.Listed && !p.options.HeadsOnly && 0 < position && position <= p.position && g.Start <= version && version <= g.Version &&
		max(s.LogThrough, s.Snapshot.GetVersion(), p.held[g.ID].GetVersion()) <= s.GoalVersion
}

// end returns where the reply leaves a group. The position is 0 unless that is its goal.
func (p *Plan) end(g *store.Group) (_ record.Version, digest uint64, _ record.Position) {
	if goal := p.goals[g.ID]; goal != nil {
		return record.Version(goal.GoalVersion), goal.GoalDigest, record.Position(goal.GoalPosition)
	}
	return g.Version, g.Digest, 0
}

// isFormer reports whether the reply puts a group's descendants in its place.
func (p *Plan) isFormer(g *store.Group) bool { return g.Closed() && !p.stays[g.ID] }

// chooseGroups covers the needs with the groups that are settled or have goals, and the rest with live ones.
func (p *Plan) chooseGroups() {
	needs := []record.Range{{}}
	if len(p.request.Needs) > 0 {
		needs = disjoint(p.request.Needs)
	}
	p.live = liveIn(p.table, needs)
	p.needed, p.stays = p.live, nil
	if len(p.goals)+len(p.closed) == 0 {
		return
	}
	p.stays = map[record.GroupID]bool{}
	offer := func(g *store.Group, version uint64) {
		if overlapsAny(g.Range, needs) && (p.request.Levels || p.mayStayAt(g, version)) {
			p.stays[g.ID] = true
		}
	}
	for _, g := range p.closed {
		if c := p.held[g.ID]; c.GetSettled() {
			offer(g, c.Version)
		}
	}
	for id, goal := range p.goals {
		offer(p.table.Group(id), goal.GoalVersion)
	}
	for more := len(p.stays) > 0; more; {
		p.needed = nil
		var covered []record.Range
		for id := range p.stays {
			g := p.table.Group(id)
			p.needed, covered = append(p.needed, g), append(covered, g.Range)
		}
		p.needed = append(p.needed, liveIn(p.table, without(needs, record.Union(covered)))...)
		more = p.dropAncestors()
	}
	slices.SortFunc(p.needed, func(a, b *store.Group) int { return cmp.Compare(a.Range.Low, b.Range.Low) })
	maps.DeleteFunc(p.goals, func(id record.GroupID, _ *pb.Staged) bool { return !p.stays[id] })
}

// dropAncestors lets no group stay that a later one is made from, which the device has or is to get. It reports whether there was any.
func (p *Plan) dropAncestors() bool {
	before, oldest := len(p.stays), record.GroupID(math.MaxUint64)
	for id := range p.stays {
		oldest = min(oldest, id)
	}
	later := slices.Clone(p.needed)
	for _, has := range []iter.Seq[record.GroupID]{maps.Keys(p.held), maps.Keys(p.staged)} {
		for id := range has {
			later = append(later, p.table.Group(id))
		}
	}
	seen := map[record.GroupID]bool{}
	for ; len(later) > 0; later = later[1:] {
		g := later[0]
		for _, id := range g.Parents {
			if id < oldest || seen[id] {
				continue
			}
			seen[id] = true
			delete(p.stays, id)
			if parent := p.table.Group(id); parent != nil {
				later = append(later, parent)
			} else { // the store has forgotten how it came about, so any older group may be among its ancestors
				maps.DeleteFunc(p.stays, func(other record.GroupID, _ bool) bool { return other < id && p.table.Group(other).Closed() })
			}
		}
	}
	return len(p.stays) < before
}

// overlapsAny reports whether r shares a key with one of some disjoint ranges, which are in order.
func overlapsAny(r record.Range, ranges []record.Range) bool {
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].EndsAfter(r.Low) })
	return i < len(ranges) && ranges[i].Overlaps(r)
}

// without returns the keys that are in ranges and not in others. Each list is disjoint and in order.
func without(ranges, others []record.Range) (rest []record.Range) {
	for _, r := range ranges {
		for len(others) > 0 && !others[0].EndsAfter(r.Low) {
			others = others[1:]
		}
		left := true
		for _, o := range others {
			if !left || !r.EndsAfter(o.Low) {
				break
			}
			if r.Low < o.Low {
				rest = append(rest, record.Range{Low: r.Low, High: o.Low})
			}
			left, r.Low = o.High != "" && r.EndsAfter(o.High), o.High
		}
		if left {
			rest = append(rest, r)
		}
	}
	return rest
}

// earlierSnapshotPart is snapshotPart for a goal that the group has passed. Few devices share such a goal, so it builds less readily.
func (p *Plan) earlierSnapshotPart(g *store.Group, goal record.Version) (*part, error) {
	if snapshot := g.Snapshot(goal); snapshot != nil {
		estimate, _ := g.SnapshotSize()
		part, err := p.withLog(p.headPart(g), snapshot.Version, estimate/2+512)
		if err != nil {
			return nil, err
		}
		if part != nil {
			return p.withSnapshot(g, part, snapshot)
		}
	}
	snapshot, err := p.compact(g, goal, 0)
	if err != nil {
		return nil, err
	}
	return p.withSnapshot(g, p.headPart(g), snapshot)
}

// withoutSnapshot is for a goal that no snapshot leads to. Unless the log will do, it gives the goal up, and the plan is made again.
// continued is the log, if it is short enough.
func (p *Plan) withoutSnapshot(g *store.Group, from *start, continued *part) (_ *part, err error) {
	// If records have crossed, one group at the head would take all the others there.
	if continued == nil && !p.mayStayAt(g, p.goals[g.ID].GoalVersion) {
		continued, err = p.continuedPart(g, from, math.MaxInt64)
	}
	if continued != nil || err != nil {
		return continued, err
	}
	delete(p.goals, g.ID)
	return p.headPart(g), nil
}
