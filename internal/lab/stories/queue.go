package stories

import (
	"cmp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// queue is what the app has been told of a store's calls.
type queue struct {
	unsaved, saved, failed, parked, withdrawn set

	unsent    set // the unsaved calls that can be withdrawn
	settled   set // saved by the end of a complete sync
	synced    set // older than the last sync, if that was complete and nothing happened meanwhile
	everSaved set
	listedIn  [maxCalls]region // where Unsaved last had each
	problems  []problem        // all that have ever been listed
}

type problem struct {
	client.Problem
	call     int
	edit     edit
	lost     values
	resolved bool
}

func (q *queue) live() set    { return q.unsaved | q.saved }
func (q *queue) dropped() set { return q.failed | q.withdrawn }
func (q *queue) all() set     { return q.live() | q.dropped() | q.parked }

func (q *queue) repeated() (calls set) {
	for _, p := range q.problems {
		if p.Code == "repeated" && p.edit.grows() {
			calls |= one(p.call)
		}
	}
	return calls
}

func (q *queue) knownFates() fates {
	f := fates{failed: q.dropped(), unsure: q.parked, parked: q.parked, repeated: q.repeated()}
	for _, p := range q.problems {
		if p.applies() && p.Code != "overwrote" {
			f.unsure |= one(p.call)
		}
	}
	return f
}

// applies reports whether an edit with a problem of this code has applied, at least in part.
func applies(code string) bool {
	return code == "overwrote" || code == "kept_server" || code == "removed"
}

func (p *problem) applies() bool { return applies(p.Code) }

func (p *problem) line() string { return conflictLine(p.Code, p.edit.id, p.lost) }

// lost returns the slots of an edit's record for which its call has been told that its value has not applied.
func (q *queue) lost(e *edit) (lost set) {
	for _, p := range q.problems {
		for s := range p.lost.each() {
			if p.call == e.call.number && p.edit.id == e.id && p.applies() && p.Code != "overwrote" {
				lost |= one(int(s))
			}
		}
	}
	return lost
}

// lostBy is lost for the edit alone: it has "applied but for Lost".
func (q *queue) lostBy(e *edit) (lost set) {
	for _, p := range q.problems {
		if p.call == e.call.number && p.applies() && p.Code != "overwrote" && e.holds(&p.edit, q.lost(e), true) {
			lost |= p.lost.slots()
		}
	}
	return lost
}

// judgeEndings checks those among some calls that have been saved or have failed between two readings of a queue. Those in due must be on the server.
func (m *model) judgeEndings(s *server, before, q *queue, among, due set) *Failure {
	for n := range (among & q.saved & (due | ^before.saved)).each() {
		if o := s.outcomes[n]; !o.applied() && !s.repeats(m.calls[n]) {
			return failf("saved", "%v counts as saved, but %s", m.calls[n], o.describe())
		}
	}
	_, abortable := m.fates(s, q, q)
	for n := range (among & q.failed &^ before.failed &^ abortable).each() {
		o, explained := s.outcomes[n], false
		for _, p := range q.problems[len(before.problems):] {
			if p.call != n || p.applies() || p.Code == "aborted" {
				continue
			}
			explained = o.failed() && slices.Contains(strings.Fields(o.failures), p.Code)
			if !explained {
				return failf("false-"+p.Code, "%v has failed as %s, but %s", m.calls[n], p.Code, o.describe())
			}
		}
		if !explained {
			return failf("false-aborted", "%v is aborted, though it depends on no failed call, and %s", m.calls[n], o.describe())
		}
	}
	return nil
}

// judgeConflicts checks the conflicts of calls that have applied.
func (m *model) judgeConflicts(s *server, before, q *queue, among, due set) *Failure {
	for _, p := range q.problems[len(before.problems):] {
		if o := s.outcomes[p.call]; among.has(p.call) && p.applies() && (o == nil || !strings.Contains(o.conflicts, p.line())) {
			return failf("false-"+p.Code, "%v has the conflict %s, but %s", m.calls[p.call], strings.TrimSpace(p.line()), o.describe())
		}
	}
	for n := range (among & q.saved & (due | ^before.saved)).each() {
		if s.outcomes[n] == nil {
			continue
		}
		for line := range strings.Lines(s.outcomes[n].conflicts) {
			if !slices.ContainsFunc(q.problems, func(p problem) bool { return p.call == n && p.line() == line }) {
				return failf("no-conflict", "%v should have the conflict %s", m.calls[n], strings.TrimSpace(line))
			}
		}
	}
	return nil
}

func (o *outcome) describe() string {
	switch {
	case o == nil:
		return "it has not reached the server, or is aborted"
	case o.failed():
		return "it should fail as " + o.failures
	case o.conflicts == "":
		return "it should apply with no conflict"
	}
	return "it should apply with " + strings.ReplaceAll(strings.TrimSpace(o.conflicts), "\n", " and ")
}

// judgeProblems checks that each edit of a call that has just failed or been parked is a problem, with its content.
func (m *model) judgeProblems(before, q *queue) error {
	for n := range (q.failed&^before.failed | q.parked&^before.parked).each() {
		missing := slices.Clone(m.calls[n].edits)
		for _, p := range q.problems[len(before.problems):] {
			if p.call != n || p.applies() {
				continue
			}
			i := slices.IndexFunc(missing, func(e *edit) bool { return e.holds(&p.edit, q.lost(e), m.restored.has(n)) })
			if i < 0 || p.Author != m.calls[n].author {
				return failf("problem-content", "%v has a problem with the edit %q by %s", m.calls[n], &p.edit, p.Author)
			}
			missing = slices.Delete(missing, i, i+1)
		}
		if len(missing) > 0 {
			return failf("problem-missing", "%v has failed, but %q is no problem", m.calls[n], missing[0])
		}
	}
	return nil
}

// holds reports whether an edit that the library has returned is this one, in whichever region. It may name the place that this one keeps.
func (e *edit) holds(returned *edit, lost set, offeredAgain bool) bool {
	got := returned.values
	if e.op == client.OpMove && returned.region == e.to && returned.op == client.OpPatch {
		return returned.id == e.id // someone else has taken the record there
	}
	// Values that have lost are not offered again.
	for s := range lost.each() {
		got[s] = cmp.Or(got[s], e.values[s])
	}
	for s, value := range e.arrived.each() {
		if s != place && e.values[s] == "" && got[s] == value {
			got[s] = ""
		}
	}
	// Of a saved put, the store keeps for a restore only what it has changed.
	if e.op == client.OpPut && returned.op == client.OpPatch && offeredAgain {
		for s, value := range got.each() {
			if stored(value) != e.values[s] && s != place {
				return false
			}
		}
		for s, value := range e.values {
			unchanged := value == e.seen[s] || slices.ContainsFunc(e.bases, func(b base) bool { return b.laid != 0 })
			if slot(s) != place && got[s] == "" && !unchanged && !lost.has(s) {
				return false
			}
		}
		return returned.id == e.id
	}
	if e.values[place] == "" && got[place] == e.seen[place] {
		got[place] = ""
	}
	return returned.op == e.op && returned.id == e.id && got == e.values && returned.require == e.require &&
		returned.mustBeNew == e.mustBeNew && returned.overwriting == e.overwriting && (e.op != client.OpMove || returned.to == e.to)
}

// waiting returns the unsaved calls that a user's sync may leave: "Another user's edits wait in the store. So does an edit of a record that such an edit touches".
// "After a cut sync or a kill so may the retry of their failed add."
func (m *model) waiting(q *queue, user string, interrupted bool) (waiting set) {
	for n := range q.unsaved.each() {
		c := m.calls[n]
		waits := c.author != user
		for failed := range c.retries.each() {
			waits = waits || interrupted && m.calls[failed].author != user && slices.ContainsFunc(c.edits, (*edit).grows)
		}
		var unlisted set // after a second restore, the office has to get another user's failed call again before any later one
		for failed := range (q.failed & m.restored & (one(n) - 1)).each() {
			if m.restores > 1 && m.calls[failed].author != user {
				unlisted |= one(failed)
			}
		}
		for earlier := range (waiting | unlisted).each() {
			waits = waits || slices.ContainsFunc(c.edits, func(e *edit) bool { return m.calls[earlier].touches(e.id) })
		}
		if waits {
			waiting |= one(n)
		}
	}
	return waiting
}
