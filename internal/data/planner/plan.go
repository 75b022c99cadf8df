// Package planner plans and writes one table's reply to a device. The bytes that it sends were coded when they were written or compacted,
// and are the same for every device; only the choice among them is made here. A device that reads no models gets them as zstd.
package planner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Options vary a plan.
type Options struct {
	HeadsOnly bool
	// Encoding is what the device reads. Nil is protocol 1.
	Encoding *pb.Encoding
	// Build runs a compaction, within whatever budget the node has for them.
	Build func(ctx context.Context, compact func() error) error
	// LeaveBulk has New fail with ErrBulk, before it has done any work, if the reply is a bulk download.
	LeaveBulk bool
	// Waste is by what part of its size a stored snapshot with its tail may exceed a new one, beyond the usual eighth. It saves builds.
	Waste float64
}

// Plan is the reply to one table's request, at one position.
type Plan struct {
	shard    *store.Shard
	table    *store.Table
	position record.Position
	reached  []*pb.Reached // by the request's writers, at that position
	repeats  []*pb.RepeatMarks
	request  *pb.TableRequest
	options  Options
	ctx      context.Context

	successors []*pb.Successor

	held      map[record.GroupID]*pb.Cursor
	staged    map[record.GroupID]*pb.Staged
	goals     map[record.GroupID]*pb.Staged // the listed ones that are kept; see goals.go
	closed    []*store.Group                // that the device holds, or has begun a snapshot of
	foreign   []record.Range                // of its groups from another epoch
	forgotten bool                          // it holds a group that the store has forgotten

	live    []*store.Group          // that overlap the needs, in key order
	needed  []*store.Group          // that the device holds afterwards, likewise
	stays   map[record.GroupID]bool // those of them that are settled or have a goal, and may be closed
	units   []unit
	skipped []*pb.Cursor // settled, and so left as they are

	crossings map[record.GroupID]bool // the results of crossedSince

	apart      bool // a group stays short of a version at which a record changed groups
	unfinished bool // the same, for a device that has not offered to level the table. It has to ask again

	blank []part // to be handed out

	plainBytes int // of log that goes uncompressed

	// Abandoned is how many staged snapshot bytes the plan cannot continue.
	Abandoned uint64
}

// unit is parts that commit together. A lone part needs no commit.
type unit struct {
	parts  []*part
	commit *pb.Commit
}

// New plans the reply from the shard's present state. The caller has passed a barrier.
func New(ctx context.Context, shard *store.Shard, request *pb.TableRequest, options Options) (*Plan, error) {
	return newPlan(ctx, shard, request, options, (*Plan).plan)
}

func newPlan(ctx context.Context, shard *store.Shard, request *pb.TableRequest, options Options, plan func(*Plan) error) (*Plan, error) {
	for attempt := 1; ; attempt++ {
		table, position, reached, err := shard.TableReached(request)
		if err != nil {
			return nil, err
		}
		repeats, err := shard.RepeatsAmong(request) // afterwards, so that it has all that the table holds
		if err != nil {
			return nil, err
		}
		p := &Plan{shard: shard, table: table.ForOneReader(), position: position, reached: reached, repeats: repeats, request: request, options: options, ctx: ctx}
		// A compaction or trim may have overtaken this view of the table.
		if err := plan(p); !errors.Is(err, store.ErrGone) || attempt == 5 {
			return p, err
		}
	}
}

func (p *Plan) plan() error {
	if err := p.readCursors(); err != nil {
		return err
	}
	p.chooseGroups()
	if p.options.LeaveBulk && p.startsOver() {
		return ErrBulk
	}
	var err error
	p.successors, err = p.shard.SuccessorsFor(p.request, p.position, clock.Now())
	if err != nil {
		return err
	}
	for {
		goals := len(p.goals)
		if err := p.planParts(); err != nil || len(p.goals) == goals {
			return err
		}
		p.chooseGroups() // some goals were out of reach
	}
}

func (p *Plan) planParts() error {
	p.units, p.skipped, p.Abandoned = make([]unit, 0, min(len(p.needed), partsAtOnce)), nil, 0
	p.apart, p.unfinished = false, false
	var lacking []*store.Group
	for _, g := range p.needed {
		cursor, goal := p.held[g.ID], p.goals[g.ID]
		if goal != nil {
			p.leavesAt(g, goal.GoalVersion)
		}
		switch {
		case cursor == nil:
			lacking = append(lacking, g)
		case goal == nil && cursor.Settled && p.leavesAt(g, cursor.Version):
			p.skipped = append(p.skipped, cursor)
		case goal != nil || record.Version(cursor.Version) != g.Version || cursor.Repair:
			if err := p.planAlone(g, p.ownStart(g)); err != nil {
				return err
			}
		}
	}
	refreshed := p.units
	p.units = nil
	var outdated []component
	for _, c := range connect(lacking, p.formerRanges()) {
		if p.isSettled(c) {
			outdated = append(outdated, c)
		} else if err := p.planComponent(c); err != nil {
			return err
		}
	}
	for _, c := range outdated {
		if err := p.planComponent(c); err != nil {
			return err
		}
	}
	// What the device lacks comes first. On a link that never lasts, refreshing its busy groups could keep it from ever getting the rest.
	p.units = append(p.units, refreshed...)
	p.bringForward()
	return nil
}

// bringForward puts the units that the device wants first before the others.
func (p *Plan) bringForward() {
	if len(p.request.First) == 0 {
		return
	}
	urgent := map[record.GroupID]bool{}
	for _, r := range disjoint(p.request.First[:min(len(p.request.First), wire.MaxFirst)]) {
		for _, g := range overlapping(p.needed, r) {
			urgent[g.ID] = true
		}
	}
	var first, others []unit
	for _, u := range p.units {
		if slices.ContainsFunc(u.parts, func(part *part) bool { return urgent[part.group.ID] }) {
			first = append(first, u)
		} else {
			others = append(others, u)
		}
	}
	p.units = append(first, others...)
}

// mayStayAt reports whether a device may keep a group at a version while the rest of the table goes to the head.
// It may not if a record has changed groups since: the device would have that record twice, or not at all.
func (p *Plan) mayStayAt(g *store.Group, version uint64) bool {
	return record.Version(version) >= g.Crossed && !slices.ContainsFunc(g.Children, p.crossedSince)
}

// crossedSince reports whether a record may have come into a group or its descendants, or gone from them, since it was made.
// One that has moved within a merged group does not count, since a device that keeps a parent of that has none of it yet.
func (p *Plan) crossedSince(id record.GroupID) bool {
	crossed, known := p.crossings[id]
	if !known {
		g := p.table.Group(id)
		crossed = g == nil || g.Crossed > g.Start || slices.ContainsFunc(g.Children, p.crossedSince)
		if p.crossings == nil {
			p.crossings = map[record.GroupID]bool{}
		}
		p.crossings[id] = crossed
	}
	return crossed
}

// leavesAt decides whether a group stays at a version. It always does for a device that levels the table itself.
func (p *Plan) leavesAt(g *store.Group, version uint64) bool {
	may := p.mayStayAt(g, version)
	p.apart = p.apart || p.request.Levels && !may
	return p.request.Levels || may
}

// asksToStay reports whether the device would keep some group short of the head.
func asksToStay(request *pb.TableRequest) bool {
	return slices.ContainsFunc(request.Cursors, (*pb.Cursor).GetSettled) ||
		slices.ContainsFunc(request.Staged, func(s *pb.Staged) bool { return s.GoalPosition != 0 })
}

func (p *Plan) planAlone(g *store.Group, from *start) error {
	cheapest, err := p.cheapestPart(g, from)
	p.units = append(p.units, unit{parts: []*part{cheapest}})
	return err
}

// readCursors checks the cursors, the staging and the goals.
func (p *Plan) readCursors() error {
	p.held = make(map[record.GroupID]*pb.Cursor, len(p.request.Cursors))
	for _, c := range p.request.Cursors {
		if c.ForeignRange != nil {
			p.foreign = append(p.foreign, record.RangeOf(c.ForeignRange))
			continue
		}
		g := p.table.Group(record.GroupID(c.Group))
		if g == nil && c.Group > 0 && record.GroupID(c.Group) <= p.table.LastGroup() {
			p.forgotten = true
			continue
		}
		if g == nil || record.Version(c.Version) < g.Start || record.Version(c.Version) > g.Version {
			return errNeverHad(p.table, c.Group, c.Version)
		}
		p.held[g.ID] = c
		if g.Closed() {
			p.closed = append(p.closed, g)
		}
	}
	if len(p.request.Staged) > 0 {
		p.staged, p.goals = map[record.GroupID]*pb.Staged{}, map[record.GroupID]*pb.Staged{}
	}
	for _, s := range p.request.Staged {
		g := p.table.Group(record.GroupID(s.Group))
		if g == nil || p.staged[g.ID] != nil || p.goals[g.ID] != nil {
			continue
		}
		if p.isGoal(g, s) {
			p.goals[g.ID] = s
		}
		unbegun := s.Listed && s.Snapshot == nil && s.PartialSize == 0 && s.LogThrough <= p.held[g.ID].GetVersion()
		if unbegun || record.Version(s.LogThrough) < g.Start || record.Version(s.LogThrough) > g.Version || g.Closed() && p.holdsDescendant(g) {
			continue
		}
		p.staged[g.ID] = s
		if g.Closed() && s.Snapshot != nil {
			p.closed = append(p.closed, g)
		}
	}
	return nil
}

// formerRanges returns where the device has something that the reply replaces by other groups.
func (p *Plan) formerRanges() []record.Range {
	former := slices.Clone(p.foreign)
	if p.forgotten {
		former = append(former, p.outsideHeld()...)
	}
	return append(former, p.derivableRanges()...)
}

func errNeverHad(t *store.Table, group, version uint64) error {
	return wire.Refuse(wire.CodeCursorAhead, "%s has never had group %d at version %d", t.Name, group, version)
}

// outsideHeld returns where a group that the store has forgotten may lie: a device's groups do not overlap.
func (p *Plan) outsideHeld() (gaps []record.Range) {
	var held []record.Range
	for id := range p.held {
		held = append(held, p.table.Group(id).Range)
	}
	var low record.Key
	for _, r := range record.Union(held) {
		if r.Low > low {
			gaps = append(gaps, record.Range{Low: low, High: r.Low})
		}
		low = r.High
		if low == "" {
			return gaps
		}
	}
	return append(gaps, record.Range{Low: low})
}

func (p *Plan) holdsDescendant(g *store.Group) bool {
	for id := range p.held {
		if id > g.ID && p.table.Group(id).Range.Overlaps(g.Range) {
			return true
		}
	}
	return false
}

// disjoint returns the keys of some ranges as ranges that neither overlap nor touch, in order.
func disjoint(asked []*pb.Range) []record.Range {
	ranges := make([]record.Range, 0, len(asked))
	for _, need := range asked {
		if r := record.RangeOf(need); r.EndsAfter(r.Low) {
			ranges = append(ranges, r)
		}
	}
	return record.Union(ranges)
}

// liveIn returns the live groups that overlap disjoint ranges, in key order.
func liveIn(t *store.Table, ranges []record.Range) (groups []*store.Group) {
	if len(ranges) == 1 {
		return t.Live(ranges[0])
	}
	for _, r := range ranges {
		groups = append(groups, t.Live(r)...)
	}
	return slices.Compact(groups)
}

// overlapping returns those of some disjoint groups, in key order, that share a key with r.
func overlapping(groups []*store.Group, r record.Range) []*store.Group {
	groups = groups[sort.Search(len(groups), func(i int) bool { return groups[i].Range.EndsAfter(r.Low) }):]
	return groups[:sort.Search(len(groups), func(i int) bool { return !r.EndsAfter(groups[i].Range.Low) })]
}

// Empty reports whether the device is up to date already.
func (p *Plan) Empty() bool { return len(p.units) == 0 }

// Next returns the request that the device would make once it has this reply. Its cursors are in the order of their groups.
func (p *Plan) Next() *pb.TableRequest {
	if len(p.awaited()) > 0 { // the device is about to ask again, and has no use for whole snapshots meanwhile
		return p.request
	}
	type groupAt struct{ group, version uint64 }
	reached := make([]groupAt, 0, 32) // of a group's entries, the first counts
	for _, u := range slices.Backward(p.units) {
		for _, part := range slices.Backward(u.parts) {
			if !p.isFormer(part.group) {
				reached = append(reached, groupAt{uint64(part.group.ID), uint64(part.version)})
			}
		}
	}
	for _, g := range p.needed {
		if c := p.held[g.ID]; c != nil {
			reached = append(reached, groupAt{c.Group, c.Version})
		}
	}
	for _, c := range slices.Backward(p.skipped) {
		reached = append(reached, groupAt{c.Group, c.Version})
	}
	slices.SortStableFunc(reached, func(a, b groupAt) int { return cmp.Compare(a.group, b.group) })
	reached = slices.CompactFunc(reached, func(a, b groupAt) bool { return a.group == b.group })
	next, cursors := p.nextWithoutCursors(), make([]pb.Cursor, len(reached))
	next.Cursors = make([]*pb.Cursor, len(reached))
	for i, at := range reached {
		cursors[i].Group, cursors[i].Version, next.Cursors[i] = at.group, at.version, &cursors[i]
	}
	return next
}

func (p *Plan) nextWithoutCursors() *pb.TableRequest {
	next := &pb.TableRequest{
		Region: p.request.Region, Type: p.request.Type, Needs: p.request.Needs, Models: p.request.Models,
		Writers: p.request.Writers, GuardWriter: p.request.GuardWriter, Guards: p.request.Guards, Repeats: p.request.Repeats,
		SuccessorsAfter: p.request.SuccessorsAfter,
	}
	if !p.Empty() { // or else the table is not sent
		held := slices.Clone(p.request.Models)
		for _, m := range p.newModels() {
			held = append(held, m.Id)
		}
		next.Models = slices.DeleteFunc(held, func(id uint32) bool { return id < p.table.NewestModel() })
		if n := len(p.successors); n > 0 {
			next.SuccessorsAfter = p.successors[n-1].Position
		}
	}
	return next
}
