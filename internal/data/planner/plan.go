// Package planner plans and writes one table's reply to a device. The bytes that it sends were coded when they were written or compacted,
// and are the same for every device; only the choice among them is made here. A device that reads no models gets them as zstd.
package planner

import (
	"context"
	"errors"
	"slices"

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

	held    map[record.GroupID]*pb.Cursor
	staged  map[record.GroupID]*pb.Staged
	needed  []*store.Group
	units   []unit
	skipped []*pb.Cursor // settled, and so left as they are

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
		if err := p.plan(); !errors.Is(err, store.ErrGone) || attempt == 5 {
			return p, err
		}
	}
}

func (p *Plan) plan() error {
	former, err := p.readCursors()
	if err != nil {
		return err
	}
	p.needed = neededGroups(p.table, p.request.Needs)
	if p.options.LeaveBulk && p.startsOver() {
		return ErrBulk
	}
	p.successors, err = p.shard.SuccessorsFor(p.request, p.position, clock.Now())
	if err != nil {
		return err
	}
	p.units = make([]unit, 0, min(len(p.needed), partsAtOnce))
	var lacking []*store.Group
	for _, g := range p.needed {
		cursor := p.held[g.ID]
		switch {
		case cursor == nil:
			lacking = append(lacking, g)
		case cursor.Settled && p.leavesAt(g, cursor.Version):
			p.skipped = append(p.skipped, cursor)
		case record.Version(cursor.Version) != g.Version || cursor.Repair:
			if err := p.planAlone(g, p.ownStart(g)); err != nil {
				return err
			}
		}
	}
	refreshed := p.units
	p.units = nil
	var outdated []component
	for _, c := range connect(lacking, former) {
		if settled := p.settledCover(c); settled == nil {
			if err := p.planComponent(c); err != nil {
				return err
			}
		} else if p.leavesComponent(c, settled) {
			p.skipped = append(p.skipped, settled...)
		} else {
			outdated = append(outdated, c)
		}
	}
	for _, c := range outdated {
		if err := p.planComponent(c); err != nil {
			return err
		}
	}
	// What the device lacks comes first. On a link that never lasts, refreshing its busy groups could keep it from ever getting the rest.
	p.units = append(p.units, refreshed...)
	return nil
}

// mayStayAt reports whether a device may keep a group, or its ancestor, at a version while the rest of the table goes to the head.
// It may not if a record has changed groups since: the device would have that record twice, or not at all.
func mayStayAt(g *store.Group, version uint64) bool { return record.Version(version) >= g.Crossed }

// leavesAt decides whether a group stays at a version. It always does for a device that levels the table itself.
func (p *Plan) leavesAt(g *store.Group, version uint64) bool {
	p.apart = p.apart || p.request.Levels && !mayStayAt(g, version)
	return p.request.Levels || mayStayAt(g, version)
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

// readCursors checks the cursors and the staging. It returns where the device has something that is no longer a live group.
func (p *Plan) readCursors() (former []record.Range, err error) {
	var closed []*store.Group
	forgotten := false
	p.held = make(map[record.GroupID]*pb.Cursor, len(p.request.Cursors))
	for _, c := range p.request.Cursors {
		if c.ForeignRange != nil {
			former = append(former, record.RangeOf(c.ForeignRange))
			continue
		}
		g := p.table.Group(record.GroupID(c.Group))
		if g == nil && c.Group > 0 && record.GroupID(c.Group) <= p.table.LastGroup() {
			forgotten = true
			continue
		}
		if g == nil || record.Version(c.Version) < g.Start || record.Version(c.Version) > g.Version {
			return nil, wire.Refuse(wire.CodeCursorAhead, "%s has never had group %d at version %d", p.table.Name, c.Group, c.Version)
		}
		p.held[g.ID] = c
		if g.Closed() {
			closed = append(closed, g)
		}
	}
	for _, s := range p.request.Staged {
		g := p.table.Group(record.GroupID(s.Group))
		if g == nil || record.Version(s.LogThrough) < g.Start || record.Version(s.LogThrough) > g.Version || p.staged[g.ID] != nil || g.Closed() && p.holdsDescendant(g) {
			continue
		}
		if p.staged == nil {
			p.staged = map[record.GroupID]*pb.Staged{}
		}
		p.staged[g.ID] = s
		if g.Closed() && (s.Snapshot != nil || p.held[g.ID] != nil) {
			closed = append(closed, g)
		}
	}
	if forgotten {
		former = append(former, p.outsideHeld()...)
	}
	return append(former, p.derivableRanges(closed)...), nil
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

// neededGroups returns the live groups that overlap the needs, in key order.
func neededGroups(t *store.Table, needs []*pb.Range) []*store.Group {
	if len(needs) == 0 {
		return t.Live(record.Range{})
	}
	ranges := make([]record.Range, 0, len(needs))
	for _, need := range needs {
		if r := record.RangeOf(need); r.EndsAfter(r.Low) {
			ranges = append(ranges, r)
		}
	}
	var groups []*store.Group
	for _, r := range record.Union(ranges) {
		groups = append(groups, t.Live(r)...)
	}
	return slices.Compact(groups)
}

// Empty reports whether the device is up to date already.
func (p *Plan) Empty() bool { return len(p.units) == 0 }

// Next returns the request that the device would make once it has this reply.
func (p *Plan) Next() *pb.TableRequest {
	next := &pb.TableRequest{
		Region: p.request.Region, Type: p.request.Type, Needs: p.request.Needs, Models: p.request.Models,
		Writers: p.request.Writers, GuardWriter: p.request.GuardWriter, Guards: p.request.Guards, Repeats: p.request.Repeats,
		SuccessorsAfter: p.request.SuccessorsAfter,
	}
	if len(p.awaited()) > 0 { // the device is about to ask again, and has no use for whole snapshots meanwhile
		return p.request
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
	reached := map[record.GroupID]record.Version{}
	for _, c := range p.skipped {
		reached[record.GroupID(c.Group)] = record.Version(c.Version)
	}
	for _, g := range p.needed {
		if c := p.held[g.ID]; c != nil {
			reached[g.ID] = record.Version(c.Version)
		}
	}
	for _, u := range p.units {
		for _, part := range u.parts {
			if !part.group.Closed() {
				reached[part.group.ID] = part.version
			}
		}
	}
	for group, version := range reached {
		cursor := &pb.Cursor{Group: uint64(group), Version: uint64(version)}
		if g := p.table.Group(group); g != nil && g.Version == version {
			cursor.Digest = g.Digest
		}
		next.Cursors = append(next.Cursors, cursor)
	}
	return next
}
