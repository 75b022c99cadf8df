package device

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// A table's groups come in the order of their keys. So if a sync is to bring some places first, it asks for the others only once those have come.

// firstPart returns what the next request is to ask for of a need. That includes what the device holds already, which it would otherwise drop.
func (r *run) firstPart(n Need, firsts []Need) Need {
	if r.inPart[n.Table] {
		delete(r.inPart, n.Table)
		delete(r.done, n.Table)
	}
	part, ranges := Need{Table: n.Table}, 0
	for _, first := range firsts {
		if first.Table == n.Table && len(first.Ranges) == 0 {
			return n
		}
		if first.Table == n.Table && r.device.Wants(first) {
			part.Ranges = append(part.Ranges, first.Ranges...)
		}
	}
	if len(part.Ranges) == 0 {
		return n
	}
	if t := r.device.tables[n.Table]; t != nil {
		for _, g := range t.Groups {
			part.Ranges = append(part.Ranges, g.Range)
		}
		for _, s := range t.Stages {
			part.Ranges = append(part.Ranges, s.Goal.Range)
		}
	}
	part.Ranges = slices.DeleteFunc(part.Ranges, func(keys record.Range) bool { return !n.Overlaps(keys) })
	part.Ranges = part.Disjoint()
	for _, other := range slices.Concat(r.wanted, firsts) {
		ranges += len(other.Ranges)
	}
	if CoverageOf([]Need{part})[n.Table].Cover(n) || ranges+len(part.Ranges) > wire.MaxNeeds {
		return n
	}
	r.inPart[n.Table] = true
	return part
}

// endFirstPart has the run ask for all of a table from now on.
func (r *run) endFirstPart(table record.Table) {
	r.first = slices.DeleteFunc(slices.Clone(r.first), Need{Table: table}.sameTable)
}

// InReplyOrder returns how many of the needs, from the first, one reply brings in their order. wanted has the tables in the reply's.
func InReplyOrder(needs, wanted []Need) int {
	ranks := make(map[record.Table]int, len(wanted))
	for i, n := range wanted {
		ranks[n.Table] = i
	}
	for i := 1; i < len(needs); i++ {
		a, b := needs[i-1], needs[i]
		if cmp.Or(cmp.Compare(ranks[a.Table], ranks[b.Table]), cmp.Compare(a.Disjoint()[0].Low, b.Disjoint()[0].Low)) > 0 {
			return i
		}
	}
	return len(needs)
}

// hasTurn is false of a table that may never come. Its own needs keep their order, but neither the other tables nor a live reply wait for it.
func (r *run) hasTurn(table record.Table) bool {
	return r.outages[table].faults == 0 && r.refusedBefore[table] == nil
}

// nextStep returns the needs that the next request is to bring first, and the tables that it is to leave out.
func (r *run) nextStep(due func(Need) bool) (first []Need, later map[record.Table]bool) {
	if len(r.first) > 0 || r.device.config.Order == nil {
		return r.first, nil
	}
	order := r.device.config.Order()
	var missing []Need
	doubtful := map[record.Table]bool{}
	for _, n := range order {
		if t := r.device.tables[n.Table]; (t == nil || !t.Groups.Cover(n)) && r.device.Wants(n) && due(n) {
			if r.hasTurn(n.Table) {
				missing = append(missing, n)
			} else if !doubtful[n.Table] {
				first, doubtful[n.Table] = append(first, n), true // once that has come, it has its turn again
			}
		}
	}
	count := InReplyOrder(missing, r.wanted)
	if count == len(missing) {
		r.stepFailed = false
		return first, nil
	}
	if r.stepFailed {
		return nil, nil
	}
	later = map[record.Table]bool{}
	for i, n := range slices.Backward(missing) {
		later[n.Table] = i >= count
	}
	return append(first, missing[:count]...), later
}

// takesSteps reports whether a live reply has to end for the order of the needs, which an amendment would bring by place.
func (x *reading) takesSteps(o *outbox) bool {
	r := x.run
	for table := range r.inPart {
		if _, done := r.done[table]; done {
			return true
		}
	}
	if x.revision == r.seen {
		return false
	}
	first, _ := r.nextStep(func(n Need) bool { return r.due(n, o) })
	return len(first) > 0
}
