package stories

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/client"
)

// This file is what the office must be able to see of a tablet's work, once a story has ended.

type officeConflict struct {
	Record, Code, Author string
	Lost                 officeContent
	LostPlace            *string `json:"lost_place"`
}

type refusedCall struct {
	Reason         struct{ Code string }
	MayHaveApplied bool `json:"may_have_applied"`
	Author         string
	Made           time.Time
	Edits          []struct {
		Op client.Op
		ID string
		officeContent
	}
}

func (p *player) review() error {
	var conflicts []officeConflict
	var refused []refusedCall
	for _, name := range p.regions {
		var page struct {
			Conflicts []officeConflict
			Refused   []refusedCall
		}
		for _, list := range []string{"conflicts", "refused"} {
			if err := p.ask(http.MethodGet, list+"?region="+name, nil, &page); err != nil {
				return err
			}
		}
		conflicts, refused = append(conflicts, page.Conflicts...), append(refused, page.Refused...)
	}
	var lines []string
	for _, c := range conflicts {
		c.Lost.Place = c.LostPlace
		lost, err := c.Lost.values()
		if err != nil {
			return err
		}
		if applies(c.Code) {
			lines = append(lines, c.Author+" "+conflictLine(c.Code, idOf(c.Record), lost))
		}
	}
	slices.Sort(lines)
	if err := p.model.keep(func(w *world) *Failure { return p.model.judgeOfficeConflicts(w, lines) }); err != nil {
		return err
	}
	return p.model.keep(func(w *world) *Failure { return p.judgeFailedCalls(w, conflicts, refused) })
}

// judgeOfficeConflicts requires the office's list to have exactly the values that have lost.
func (m *model) judgeOfficeConflicts(w *world, listed []string) *Failure {
	var want []string
	for _, c := range m.calls {
		if o := w.outcomes[c.number]; o.applied() {
			for line := range strings.Lines(o.conflicts) {
				want = append(want, c.author+" "+line)
			}
		}
	}
	slices.Sort(want)
	if !slices.Equal(want, listed) {
		return failf("office-conflicts", "the office has the conflicts %q, and should have %q", listed, want)
	}
	return nil
}

// judgeFailedCalls requires the office to see each call that has failed, once, and none that has applied.
// A restore parks a problem if the backup has its call, or if another copy of the store has taken its upload's number.
func (p *player) judgeFailedCalls(w *world, conflicts []officeConflict, refused []refusedCall) *Failure {
	var f fates
	for _, t := range p.tablets {
		f.unsure |= t.withdrawn
		for _, problem := range t.problems {
			f.unsure |= one(problem.call)
		}
	}
	// A put may go as a patch of what it changes, and values that have lost are not offered again.
	mayLack := func(e *edit, s slot) bool {
		return slices.ContainsFunc(p.tablets, func(t *tablet) bool { return t.lost(e).has(int(s)) }) ||
			e.op == client.OpPut && (e.values[s] == e.seen[s] || e.leavesAsRead(s) || p.model.expects(e, f).mayHave(s, e.values[s]))
	}
	for _, c := range p.model.calls {
		// After a restore a store cannot tell what its copy has done, and its listing says so. A review of that has to be forced.
		listings, hedged := 0, 0
		for _, r := range refused {
			switch {
			case !r.lists(c, mayLack):
			case r.MayHaveApplied && p.copied && p.model.hasRestored() && hedged == 0:
				hedged++
			default:
				listings++
			}
		}
		if listings > 1 || listings == 1 && (w.outcomes[c.number].applied() || hedged > 0) {
			return failf("office-twice", "%v is among the refused calls %d times, and %s", c, listings+hedged, w.outcomes[c.number].describe())
		}
		if listings+hedged > 0 || p.model.restored.has(c.number) && w.outcomes[c.number].applied() {
			continue
		}
		for _, t := range p.tablets {
			if f := p.judgeLostAgain(t, c, conflicts); f != nil && !w.outcomes[c.number].applied() {
				return f
			}
			for _, problem := range t.problems {
				isConflict := func(o officeConflict) bool {
					// Two copies of a store may have met different obstacles, before and after a restore.
					other := p.copied && p.model.hasRestored() && !applies(o.Code) && c.touches(idOf(o.Record))
					return (o.Code == problem.Code && o.Record == problem.Edit.ID || other) && o.Author == c.author
				}
				switch {
				case problem.call != c.number:
				case problem.Code == "moved" || problem.Code == "rule" || problem.Code == "aborted" && t.onlyAborted(c) && p.model.behindStranded(w, &t.queue, c):
					return failf("office-unaware-"+problem.Code, "%v has failed as %s, and is not among the office's refused calls: %+v", c, problem.Code, refused)
				case (problem.Code == "deleted" || problem.Code == "changed") && !slices.ContainsFunc(conflicts, isConflict):
					return failf("office-unaware-"+problem.Code, "%v has failed as %s, and is not among the office's conflicts", c, problem.Code)
				}
			}
		}
	}
	return nil
}

func (q *queue) onlyAborted(c *call) bool {
	return !slices.ContainsFunc(q.problems, func(p problem) bool { return p.call == c.number && p.Code != "aborted" })
}

// behindStranded reports whether a call depends on one that could not follow its record: "the office has it too, with those that depend on it".
func (m *model) behindStranded(w *world, q *queue, c *call) (stranded bool) {
	for n := range (c.after & (q.dropped() | q.parked)).each() {
		may, must := m.depends(&w.server, m.calls[n], c, false)
		moved := slices.ContainsFunc(q.problems, func(p problem) bool { return p.call == n && p.Code == "moved" })
		if may && !moved {
			return false // that one may have ended it first
		}
		stranded = stranded || must
	}
	return stranded
}

// lists reports whether this is a call, whole and under its author. A put, or a move that a rival has made too, may be there as a patch of what it changes.
func (r *refusedCall) lists(c *call, mayLack func(*edit, slot) bool) bool {
	if r.Author != c.author || r.Made.UnixMilli() != c.made.UnixMilli() || len(r.Edits) != len(c.edits) {
		return false
	}
	for i, e := range c.edits {
		listed := r.Edits[i]
		got, err := listed.values()
		if err != nil || idOf(listed.ID) != e.id || listed.Op != e.op && e.op != client.OpPut && e.op != client.OpMove {
			return false
		}
		for s, value := range e.values {
			unremoved := listed.Op == client.OpPatch && e.op == client.OpPut && got[s] == ""
			if stored(got[s]) == stored(value) && !unremoved || slot(s) == place && (value == "" || value == e.seen[s]) {
				continue
			}
			if got[s] != "" || !mayLack(e, slot(s)) {
				return false
			}
		}
	}
	return true
}
