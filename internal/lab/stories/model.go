package stories

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// model keeps every world that the manual allows and that agrees with all that has been seen. A story fails when none is left.
type model struct {
	worlds          []world
	calls           []*call
	restored        set // the calls that are older than a restore
	savedBefore     set // those of them that a store had counted as saved
	restores        int
	restoredFrom    set      // the backups
	setSinceRestore [ids]set // the slots that the office has set since

	servers map[server]*server

	versions     map[version]*version
	outcomes     map[outcome]*outcome
	expectations map[expectationKey]expectation
	sums         map[sumKey]certainty
	ghosts       map[ghostKey][]showing

	overrun bool // it has left out some of what the manual allows, so an objection proves nothing
}

// Failure is a difference between the system and the manual.
type Failure struct {
	Kind    string // the same for failures that look alike
	Message string
}

func (f *Failure) Error() string { return f.Kind + ": " + f.Message }

func failf(kind, format string, args ...any) *Failure {
	return &Failure{kind, fmt.Sprintf(format, args...)}
}

func newModel() *model {
	m := &model{
		servers: map[server]*server{}, versions: map[version]*version{}, outcomes: map[outcome]*outcome{},
		expectations: map[expectationKey]expectation{}, sums: map[sumKey]certainty{}, ghosts: map[ghostKey][]showing{},
	}
	var w world
	for i := range ids {
		w.now[i] = new(version)
		for r := range regions {
			w.copies[0][i][r] = one(0)
		}
	}
	m.worlds = []world{w}
	return m
}

// forget drops what has been worked out from facts that have changed.
func (m *model) forget() {
	clear(m.expectations)
	clear(m.ghosts)
}

// touching returns those of some calls that touch an id.
func (m *model) touching(calls set, i id) (touching set) {
	for n := range calls.each() {
		if m.calls[n].touches(i) {
			touching |= one(n)
		}
	}
	return touching
}

// hasEverApplied reports whether one of some calls has applied, if only before a restore.
func hasEverApplied(s *server, calls set) bool {
	for _, v := range s.now {
		for ; v != nil; v = v.previous {
			if v.holds&calls != 0 {
				return true
			}
		}
	}
	return false
}

// change changes every world.
func (m *model) change(f func(*world)) {
	for i := range m.worlds {
		f(&m.worlds[i])
	}
}

// keep drops the worlds to which judge objects. If that is all of them, it returns some objections.
func (m *model) keep(judge func(*world) *Failure) error {
	var kept []world
	var objections []*Failure
	for _, w := range m.worlds {
		if f := judge(&w); f != nil {
			objections = append(objections, f)
		} else {
			kept = append(kept, w)
		}
	}
	if len(kept) > 0 {
		m.worlds = distinct(kept)
		return nil
	}
	if m.overrun {
		return failf("model", "a moved record may have been last known in more than %d ways", maxGhosts)
	}
	return either(objections)
}

// either joins the last objections, which are to the worlds that have got furthest.
func either(objections []*Failure) *Failure {
	var messages []string
	for _, f := range slices.Backward(objections) {
		messages = addNew(messages, f.Message)
	}
	return &Failure{objections[len(objections)-1].Kind, strings.Join(messages[:min(2, len(messages))], "\nor else: ")}
}

// maxWorlds turns a story that would take the model hours into a failure.
const maxWorlds = 300_000

// send adds the worlds in which the server has decided more of a user's calls, between two readings of a store's queue.
func (m *model) send(before, q *queue, user string, due set) error {
	// Calls to different records commute, so of their orders, which would be too many, one is kept.
	type reached struct {
		from     int
		cells    [ids][regions]cell
		outcomes [maxCalls]*outcome
	}
	known := map[reached]bool{}
	var origins []int
	for i := range m.worlds {
		origins = append(origins, i)
	}
	var objections []*Failure
	for i := 0; i < len(m.worlds); i++ {
		if len(known) > maxWorlds {
			return failf("model", "the model allows more than %d worlds", maxWorlds)
		}
		w := m.worlds[i]
		f, _ := m.fates(&w.server, before, q)
		open := before.live() &^ f.failed &^ q.parked
		// A call that had been saved is parked if it fails.
		refused := q.givenUp() &^ before.parked & m.savedBefore
		for n := range (open&^q.unsent | refused).each() {
			c := m.calls[n]
			if c.author != user || w.outcomes[n] != nil {
				continue
			}
			waits := m.waits(&w.server, c, open)
			everyWay(func(ch *choices) {
				next := w
				next.server = m.decide(w.server, before, c, f, ch)
				// A call that cannot follow its record may learn so while earlier ones are still on their way to it.
				outOfTurn := waits && !strings.Contains(next.outcomes[n].failures, "moved")
				m.narrow(&next.server, c, q)
				key := reached{from: origins[i], outcomes: next.outcomes}
				for i, v := range next.now {
					key.cells[i] = v.cells
				}
				if known[key] || outOfTurn || refused.has(n) && next.outcomes[n].applied() {
					return
				}
				known[key] = true
				if f := cmp.Or(m.judgeEndings(&next.server, before, q, one(n), due), m.judgeConflicts(&next.server, before, q, one(n), due)); f != nil {
					objections = append(objections, f)
				} else {
					m.worlds, origins = append(m.worlds, next), append(origins, origins[i])
				}
			})
		}
	}
	err := m.keep(func(w *world) *Failure { return m.judgeEndings(&w.server, before, q, q.all(), due) })
	if err != nil && len(objections) > 0 {
		return either(objections) // these say why the calls that have ended are decided in no world
	}
	return err
}

// narrow keeps of the codes that a call may fail with those that it has, so that worlds which differ in no more become one.
func (m *model) narrow(s *server, c *call, q *queue) {
	o := *s.outcomes[c.number]
	var codes []string
	for _, p := range q.problems {
		if p.call == c.number && slices.Contains(strings.Fields(o.failures), p.Code) {
			codes = addNew(codes, p.Code)
		}
	}
	if codes != nil {
		o.failures, o.region = strings.Join(codes, " "), c.region
		for _, e := range c.edits {
			o.identities[e.id] = s.now[e.id].owner(c.region)
		}
		s.outcomes[c.number] = intern(m.outcomes, o)
	}
}

// waits reports whether one of some calls has to be decided first: "Calls that touch the same record keep their order".
func (m *model) waits(s *server, c *call, among set) bool {
	for n := range (c.after & among).each() {
		if s.outcomes[n] == nil && !s.repeats(m.calls[n]) && s.follows(m.calls[n], c, func(*edit) bool { return true }) {
			return true
		}
	}
	return false
}

// fates returns what has become of a store's calls, whether it knows or not, and which of them may be aborted, given a later reading of its queue:
// "If a call that creates, moves or has a condition on a record fails, the later calls that touch that record become problems too".
func (m *model) fates(s *server, q, later *queue) (f fates, abortable set) {
	var doubtful set
	f.parked, f.repeated = later.parked, later.repeated()
	for n := range q.all().each() {
		c, o := m.calls[n], s.outcomes[n]
		aborted := false
		for earlier := range (c.after & (f.failed | doubtful)).each() {
			may, must := m.depends(s, m.calls[earlier], c, doubtful.has(earlier))
			if may || m.mayBeAbortedAsFrozen(m.calls[earlier], c, f) {
				abortable |= one(n)
			}
			// A withdrawn call has not failed, so it need not take with it one whose author never saw its effect.
			aborted = aborted || must && (!q.withdrawn.has(earlier) || c.liesOn(earlier))
		}
		switch {
		case later.parked.has(n) || o.applied() && q.dropped().has(n):
			f.unsure, doubtful = f.unsure|one(n), doubtful|one(n)
		case o.applied():
			if strings.Contains(o.conflicts, "kept_server") || strings.Contains(o.conflicts, "removed") || slices.ContainsFunc(c.edits, func(e *edit) bool { return q.lost(e) != 0 }) {
				f.unsure |= one(n)
			}
		case o.failed() || aborted || (q.dropped() | abortable&later.failed).has(n):
			f.failed |= one(n)
		}
	}
	return f, abortable
}

// depends reports whether a call may be aborted, and whether it must be, once an earlier one has failed, or is only in doubt.
func (m *model) depends(s *server, earlier, c *call, inDoubt bool) (may, must bool) {
	for _, guard := range earlier.edits {
		for _, e := range c.edits {
			if guard.guards() && s.sameRecord(guard, e) {
				may, must = true, must || !inDoubt && m.surelyGuards(s, guard, e)
			}
		}
	}
	return may || s.mayFollow(earlier, c) || s.follows(earlier, c, (*edit).mayCreate) || inDoubt && c.sharesID(earlier, (*edit).guards), must
}

// surelyGuards reports whether a later edit depends on a guard by any reading of the manual.
func (m *model) surelyGuards(s *server, guard, later *edit) bool {
	switch {
	case guard.creates() && guard.overwriting && !guard.mustBeNew:
		return false // it asks nothing of the record
	case guard.creates() && guard.unclear() && !guard.mustBeNew:
		return false // it may count as a put of a record that was read
	case guard.op == client.OpMove && m.restored.has(guard.call.number) && m.mayHaveLostTrack(*s, guard.call):
		return false // a rival had made the same move, so this one has moved nothing
	case guard.region == later.region, guard.op == client.OpMove && guard.to == later.region:
		return true
	case m.restored.has(guard.call.number) && s.outcomes[guard.call.number] == nil:
		return false // it has failed in a history in which the two regions need not have shared the record
	}
	// In different regions, both authors must have seen the record.
	blind := func(b base) bool { return !b.content.exists() }
	same := func(a base) bool {
		return slices.ContainsFunc(later.bases, func(b base) bool { return a.who == b.who })
	}
	return !slices.ContainsFunc(guard.bases, blind) && !slices.ContainsFunc(later.bases, blind) && slices.ContainsFunc(guard.bases, same)
}

// download lets a store's copy be at any later version.
func (m *model) download(store int) {
	m.change(func(w *world) {
		for i, v := range w.now {
			for r := range regions {
				at := &w.copies[store][i][r]
				*at = (one(v.index+1) - 1) &^ (one(bits.TrailingZeros64(uint64(*at))) - 1)
			}
		}
	})
}

// freshen requires a store's copy of a region to be at these versions or later.
func (w *world) freshen(store int, r region, least [ids]int) {
	for i := range ids {
		w.copies[store][i][r] &^= one(least[i]) - 1
	}
}

func (w *world) indexes() (indexes [ids]int) {
	for i, v := range w.now {
		indexes[i] = v.index
	}
	return indexes
}

// leastIndexes returns how many versions each id has in every world.
func (m *model) leastIndexes() [ids]int {
	least := m.worlds[0].indexes()
	for _, w := range m.worlds {
		for i, index := range w.indexes() {
			least[i] = min(least[i], index)
		}
	}
	return least
}

// edit applies an edit of the office's, which sees the record as it is.
func (m *model) edit(e *edit, fresh identity) {
	for s := range slots {
		if m.hasRestored() && !e.grows() && (e.values[s] != "" || e.op == client.OpPut) {
			m.setSinceRestore[e.id] |= one(int(s))
		}
	}
	m.change(func(w *world) {
		next := *w.now[e.id]
		next.store(e.region, e.alone(next.cells[e.region].content), fresh)
		if e.op == client.OpMove {
			next.move(e.region, e.to)
		}
		m.advance(&w.server, e.id, next)
	})
}

func (m *model) backUp(name int) {
	m.change(func(w *world) { w.backups[name] = intern(m.servers, w.server) })
}

func (m *model) hasRestored() bool { return m.restores > 0 }

func (m *model) restore(name int) {
	m.restored, m.restores, m.restoredFrom = one(len(m.calls))-1, m.restores+1, m.restoredFrom|one(name)
	m.forget()
	m.change(func(w *world) {
		w.outcomes = w.backups[name].outcomes
		for i, v := range w.backups[name].now {
			m.advance(&w.server, id(i), *v)
		}
	})
}

// judgeRecords compares the server's records.
func (w *world) judgeRecords(records *table) *Failure {
	for i, v := range w.now {
		for r, c := range v.cells {
			if got := records[i][r]; got != c.content {
				return failf("server", "the server has %s as %v, and should have %s", got.show(), ref{region(r), id(i)}, c.content.show())
			}
		}
	}
	return nil
}

// table is the records of a story.
type table [ids][regions]content
