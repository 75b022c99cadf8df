package decide

import (
	"errors"
	"slices"
	"sort"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const maxRegroupSteps = 10_000

// Divisions are groups that have been divided ahead of a Regroup.
type Divisions map[store.GroupKey]*store.Division

// Divide reads the groups that these cuts fall in, so that Regroup need not while uploads wait. What it cannot read is left to Regroup.
func (d *Decider) Divide(name record.Table, cuts []record.Key, into Divisions) {
	t, _, err := d.shard.Table(name)
	if err != nil || len(cuts) > maxRegroupSteps {
		return
	}
	cuts = slices.Compact(slices.Sorted(slices.Values(cuts)))
	groups := slices.DeleteFunc(t.Live(record.Range{}), func(g *store.Group) bool { return len(cutsIn(g.Range, cuts)) == 0 })
	divisions, records := make([]*store.Division, len(groups)), 0
	for _, g := range groups {
		records += int(g.Records)
	}
	err = inParallel(len(groups), records/recordsPerCore, func(i int) (err error) {
		divisions[i], err = d.shard.Divide(t, groups[i], cutsIn(groups[i].Range, cuts))
		return err
	})
	for i := 0; i < len(groups) && err == nil; i++ {
		into[store.GroupKey{Table: name, Group: groups[i].ID}] = divisions[i]
	}
}

// cutsIn returns those of the sorted cuts that divide a range.
func cutsIn(r record.Range, cuts []record.Key) []record.Key {
	cuts = cuts[sort.Search(len(cuts), func(i int) bool { return cuts[i] > r.Low }):]
	return cuts[:sort.Search(len(cuts), func(i int) bool { return !r.EndsAfter(cuts[i]) })]
}

// Regroup adds boundaries to a table at cuts and removes those at joins. Each run of groups that this changes closes, and its children
// start from its last state, so no record is copied and no tablet downloads anything. A cut that is there already, or a join that is not,
// counts as done. It returns how many of each it made, and must be its batch's only change to the table.
func (b *Batch) Regroup(name record.Table, cuts, joins []record.Key, ahead Divisions) (splits, merges int, err error) {
	if len(cuts)+len(joins) > maxRegroupSteps {
		return 0, 0, wire.Refuse(wire.CodeTooLarge, "one request may add or remove at most %d boundaries", maxRegroupSteps)
	}
	t, err := b.table(name)
	if err != nil {
		return 0, 0, err
	}
	cuts, joins = slices.Compact(slices.Sorted(slices.Values(cuts))), slices.Sorted(slices.Values(joins))
	joined := func(key record.Key) bool {
		_, found := slices.BinarySearch(joins, key)
		return found
	}
	for _, cut := range cuts {
		if len(cut) > 2*record.MaxNameSize+2 || joined(cut) {
			return 0, 0, wire.Refuse(wire.CodeImpossible, "the boundary %.60q is too long, or is to be both added and removed", cut)
		}
	}

	type step struct {
		run    []*groupDraft
		ranges []record.Range
		heads  []store.Head
	}
	var steps []step
	records := 0
	for live := t.Live(record.Range{}); len(live) > 0; {
		n := 1
		for n < len(live) && joined(live[n].Range.Low) {
			n++
		}
		run := live[:n]
		live = live[n:]
		whole := run[0].Range.Span(run[n-1].Range)
		ranges := []record.Range{whole}
		for ; len(cuts) > 0 && whole.EndsAfter(cuts[0]); cuts = cuts[1:] {
			if last := &ranges[len(ranges)-1]; cuts[0] > last.Low {
				last.High = cuts[0]
				ranges = append(ranges, record.Range{Low: cuts[0], High: whole.High})
			}
		}
		if n == 1 && len(ranges) == 1 {
			continue
		}
		s := step{ranges: ranges}
		for _, parent := range run {
			s.run, records = append(s.run, b.group(t, parent)), records+int(parent.Records)
		}
		steps = append(steps, s)
	}
	// Uploads wait while the parents are read, and an import has many of them split at once.
	err = inParallel(len(steps), records/recordsPerCore, func(i int) (err error) {
		steps[i].heads, err = b.divide(steps[i].run, steps[i].ranges, ahead)
		return err
	})
	if err != nil {
		return 0, 0, err
	}

	lastID := t.LastGroup()
	var closed []*groupDraft
	children := map[record.GroupID][]record.GroupID{}
	for _, s := range steps {
		run, ranges, heads := s.run, s.ranges, s.heads
		for i, r := range ranges {
			lastID++
			lineage := &store.Lineage{Range: r, Start: heads[i].Version, Created: b.Now}
			var crossed record.Version
			for _, g := range run {
				if parent := g.stored; parent.Range.Overlaps(r) {
					lineage.Parents, crossed = append(lineage.Parents, parent.ID), max(crossed, g.crossed)
					children[parent.ID] = append(children[parent.ID], lastID)
				}
			}
			if len(lineage.Parents) > 1 { // from here on, a record goes from one parent's range to another's unnoticed
				crossed = lineage.Start
			}
			b.Entry.SetLineage(name, lastID, lineage)
			b.Entry.SetHead(name, lastID, heads[i], crossed)
		}
		closed, splits, merges = append(closed, run...), splits+len(ranges)-1, merges+len(run)-1
	}
	for _, g := range closed {
		parent := g.stored
		lineage := *parent.Lineage
		lineage.Children = children[parent.ID]
		b.Entry.SetLineage(name, parent.ID, &lineage)
	}
	return splits, merges, nil
}

// divide returns the heads of new groups with these ranges, which together cover the parents.
func (b *Batch) divide(parents []*groupDraft, ranges []record.Range, ahead Divisions) ([]store.Head, error) {
	heads := make([]store.Head, len(ranges))
	for i, r := range ranges {
		for _, g := range parents {
			if g.stored.Range.Overlaps(r) {
				// Starting above every parent keeps a key's version from ever going back.
				heads[i].Version = max(heads[i].Version, g.stored.Version+1)
			}
		}
	}
	headAt := func(key record.Key) int {
		return sort.Search(len(ranges), func(i int) bool { return ranges[i].EndsAfter(key) })
	}
	var cuts []record.Key
	for _, r := range ranges {
		cuts = append(cuts, r.Low)
	}
	for _, g := range parents {
		pieces, err := b.pieces(g, cutsIn(g.stored.Range, cuts), ahead)
		if err != nil {
			return nil, err
		}
		for n, piece := range pieces {
			head := &heads[headAt(g.stored.Range.Low)+n]
			head.Digest, head.Records, head.RawBytes = head.Digest+piece.Digest, head.Records+piece.Records, head.RawBytes+piece.RawBytes
		}
	}
	return heads, nil
}

// pieces returns what a group's records add up to between cuts.
func (b *Batch) pieces(g *groupDraft, cuts []record.Key, ahead Divisions) ([]store.Head, error) {
	if len(cuts) == 0 {
		return []store.Head{g.stored.Head}, nil
	}
	if d := ahead[store.GroupKey{Table: g.table.Name, Group: g.stored.ID}]; d != nil && slices.Equal(d.Cuts, cuts) {
		if heads, err := d.At(g.table.Table, g.stored); !errors.Is(err, store.ErrGone) {
			return heads, err
		}
	}
	d, err := b.Shard.Divide(g.table.Table, g.stored, cuts)
	if err != nil {
		return nil, err
	}
	return d.Heads, nil
}
