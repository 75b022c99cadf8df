package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

func (r *run) forgetPositions() {
	r.levelling, r.written = map[record.Table]bool{}, map[record.Table]record.Position{}
	r.busy, r.urgent, r.askedAgain = map[record.Table]bool{}, map[record.Table][]record.Range{}, 0
	r.goals, r.raised, r.large = map[record.Table]Groups{}, map[record.Table]*raised{}, map[record.Table]bool{}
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

// floor is the position below which a reply is out of date: what was known before any open reply was planned.
func (r *run) floor(table record.Table) record.Position {
	return max(r.targets[table], r.receipts[table.Region])
}

// target returns the position that a group has to reach: the first that the run has learned, or that of a later receipt for its records.
func (r *run) target(table record.Table, g Group) record.Position {
	return max(r.targets[table], r.raised[table].in(g.Range))
}

// freshFor returns which groups and goals of a table a request need not advance.
func (r *run) freshFor(table record.Table, sending *raised) func(Group) bool {
	_, known := r.targets[table]
	return func(g Group) bool {
		return known && !r.levelling[table] && sending.in(g.Range) == 0 && g.Position >= r.target(table, g)
	}
}

func (r *run) settled(table record.Table) bool {
	position, done := r.done[table]
	return done && !r.inPart[table] && r.reachesTargets(table, position) || r.refused[table] != nil
}

// reachesTargets is for a table that has arrived with its lowest group at a position.
func (r *run) reachesTargets(table record.Table, lowest record.Position) bool {
	switch t := r.device.tables[table]; {
	case lowest >= max(r.targets[table], r.raised[table].highest()):
		return true
	case t == nil || lowest < r.targets[table]:
		return false
	default:
		return !slices.ContainsFunc(t.Groups, func(g Group) bool { return g.Position < r.target(table, g) })
	}
}
