package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// component is needed groups that the device lacks, tied together by the former groups that it has in their place.
type component struct {
	span     record.Range
	groups   []*store.Group
	replaces bool
}

// derivableRanges returns the ranges of the former groups that the device has, and of every closed one that it can make from them.
// Those count too: two groups that were merged and split again are brought up to date together, by the merged group's log.
func (p *Plan) derivableRanges() (ranges []record.Range) {
	has := map[record.GroupID]bool{}
	for closed := slices.Clip(p.closed); len(closed) > 0; {
		g := closed[0]
		closed = closed[1:]
		if has[g.ID] || !p.isFormer(g) {
			continue
		}
		has[g.ID], ranges = true, append(ranges, g.Range)
		for _, id := range g.Children {
			if child := p.table.Group(id); child != nil && p.isFormer(child) && !slices.ContainsFunc(child.Parents, func(id record.GroupID) bool { return !has[id] }) {
				closed = append(closed, child)
			}
		}
	}
	return ranges
}

func connect(lacking []*store.Group, former []record.Range) []component {
	pieces := make([]component, 0, len(lacking)+len(former))
	for i, g := range lacking {
		pieces = append(pieces, component{span: g.Range, groups: lacking[i : i+1 : i+1]})
	}
	for _, r := range former {
		pieces = append(pieces, component{span: r, replaces: true})
	}
	slices.SortStableFunc(pieces, func(a, b component) int { return cmp.Compare(a.span.Low, b.span.Low) })
	var components []component
	for _, piece := range pieces {
		if n := len(components) - 1; n >= 0 && components[n].span.EndsAfter(piece.span.Low) {
			c := &components[n]
			c.span, c.groups, c.replaces = c.span.Span(piece.span), append(c.groups, piece.groups...), c.replaces || piece.replaces
		} else {
			components = append(components, piece)
		}
	}
	return slices.DeleteFunc(components, func(c component) bool { return len(c.groups) == 0 })
}

func (p *Plan) planComponent(c component) error {
	if !c.replaces {
		return p.planAlone(c.groups[0], nil)
	}
	d := &descent{Plan: p, reached: map[record.GroupID]*part{}}
	for _, g := range c.groups {
		d.budget += p.snapshotSize(g) + 64
	}
	parts := map[record.GroupID]*part{}
	commit := &pb.Commit{Clear: []*pb.Range{c.span.Proto()}}
	for _, g := range c.groups {
		part, err := d.livePart(g)
		if err != nil {
			return err
		}
		d.collect(part, parts)
		commit.Keep = append(commit.Keep, uint64(g.ID))
	}
	// A parent's number is below its children's.
	commit.Apply = record.Numbers[uint64](slices.Sorted(maps.Keys(parts)))
	u := unit{commit: commit}
	for _, id := range commit.Apply {
		u.parts = append(u.parts, parts[record.GroupID(id)])
	}
	p.units = append(p.units, u)
	return nil
}

// snapshotSize estimates a live group's snapshot. Just after a split there is none to go by, and a low guess would
// throw away what the device has staged of an ancestor's. That one shows how well the records compress.
func (p *Plan) snapshotSize(g *store.Group) uint64 {
	size, guessed := g.SnapshotSize()
	if !guessed {
		return size
	}
	for id, staged := range p.staged {
		if ancestor := p.table.Group(id); ancestor.RawBytes > 0 && ancestor.Range.Overlaps(g.Range) {
			ratio := min(float64(staged.Snapshot.GetSize())/float64(ancestor.RawBytes), 1)
			size = max(size, uint64(float64(g.RawBytes)*ratio))
		}
	}
	return size
}

// isSettled reports whether the device has called all its groups in a component's place settled, though they cannot stay.
func (p *Plan) isSettled(c component) bool {
	if !c.replaces {
		return false
	}
	var ranges []record.Range
	for _, g := range p.closed {
		if p.held[g.ID].GetSettled() && g.Range.Overlaps(c.span) {
			ranges = append(ranges, g.Range)
		}
	}
	return slices.ContainsFunc(record.Union(ranges), func(r record.Range) bool { return r.Covers(c.span) })
}

// descent follows the logs from the closed groups that a device has to their live descendants.
type descent struct {
	*Plan
	reached map[record.GroupID]*part // closed groups; nil if the device cannot get to that one's end
	budget  uint64                   // what the live groups' snapshots would cost, less the ancestors' logs so far
}

func (d *descent) livePart(g *store.Group) (*part, error) {
	if d.options.HeadsOnly || d.keptFromOtherEpoch(g) {
		return d.headPart(g), nil
	}
	from, err := d.derivedStart(g)
	if err != nil {
		return nil, err
	}
	return d.cheapestPart(g, from)
}

func (d *descent) keptFromOtherEpoch(g *store.Group) bool {
	_, digest, _ := d.end(g)
	return slices.ContainsFunc(d.request.Cursors, func(c *pb.Cursor) bool {
		return c.ForeignRange != nil && !c.Repair && c.ForeignDigest == digest && record.RangeOf(c.ForeignRange) == g.Range
	})
}

func (d *descent) derivedStart(g *store.Group) (*start, error) {
	if len(g.Parents) == 0 {
		return nil, nil
	}
	for _, id := range g.Parents {
		parent := d.table.Group(id)
		if parent == nil {
			return nil, nil
		}
		if part, err := d.reach(parent); part == nil || err != nil {
			return nil, err
		}
	}
	return &start{version: g.Start, derived: true}, nil
}

// reach returns the part that brings a closed group to its end, or nil.
func (d *descent) reach(g *store.Group) (_ *part, err error) {
	if part, tried := d.reached[g.ID]; tried {
		return part, nil
	}
	from := d.ownStart(g)
	if d.held[g.ID] == nil {
		from, err = d.derivedStart(g)
		if err != nil {
			return nil, err
		}
	}
	part, err := d.continuedPart(g, from, d.budget)
	if part != nil && part.size() > d.budget {
		part = nil
	} else if part != nil {
		d.budget -= part.size()
	}
	d.reached[g.ID] = part
	return part, err
}

// collect adds a part and the ancestors that it builds on.
func (d *descent) collect(p *part, into map[record.GroupID]*part) {
	if into[p.group.ID] != nil {
		return
	}
	into[p.group.ID] = p
	if p.derived {
		for _, id := range p.group.Parents {
			d.collect(d.reached[id], into)
		}
	}
}
