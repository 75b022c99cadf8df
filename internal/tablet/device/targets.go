package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

func (r *run) forgetPositions() {
	r.levelling, r.written = map[record.Table]levelling{}, map[record.Table]record.Position{}
	r.targets, r.receipts, r.done = map[record.Table]record.Position{}, map[string]record.Position{}, map[record.Table]record.Position{}
}

func (r *run) takeUpNeeds() {
	r.device.mu.Lock()
	defer r.device.mu.Unlock()
	if !r.surrender {
		r.wanted = r.withKept(r.device.needs)
		for _, own := range r.own {
			if !slices.ContainsFunc(r.wanted, own.sameTable) {
				r.wanted = append([]Need{own}, r.wanted...)
			}
		}
	}
	if r.seen != r.device.revision {
		// New needs often come with a new token.
		r.seen, r.current = r.device.revision, false
		r.done = map[record.Table]record.Position{}
		clear(r.refused)
	}
}

func (r *run) allSettled() bool {
	return !slices.ContainsFunc(r.wanted, func(n Need) bool { return !r.settled(n.Table) })
}

// target is the position that a table must reach, if the run has learned it.
func (r *run) target(table record.Table) (record.Position, bool) {
	_, known := r.targets[table]
	return max(r.floor(table), r.written[table]), known
}

// floor is the part of a table's target that was known before any open reply was planned.
func (r *run) floor(table record.Table) record.Position {
	return max(r.targets[table], r.receipts[table.Region])
}

func (r *run) settled(table record.Table) bool {
	position, done := r.done[table]
	target, _ := r.target(table)
	return done && position >= target && !r.inPart[table] || r.refused[table] != nil
}
