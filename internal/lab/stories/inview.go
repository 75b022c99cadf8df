package stories

import (
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// Reads have "every user's unsaved edits on top", and "a sync takes the edit along to wherever others have moved the record".
// While nothing can take an item out of a list, that can be demanded at every moment of a sync, whichever rows the copy has.

// judgeAppends requires the tablet's appends to show on some row. Once they are saved, their record may be shown "in neither" region.
// If they wait for their author, or the tablet does not need all, so it may until a whole sync has run. due has the calls from before that.
func (p *player) judgeAppends(due set) error {
	t := p.tablet
	if p.copied || p.model.hasRestored() {
		return nil
	}
	if !t.narrowed && !slices.ContainsFunc(p.Story, func(s step) bool { return s.verb == "user" }) {
		due = t.unsaved
	}
	for n := range t.live().each() {
		for _, e := range p.model.calls[n].edits {
			if e.op != client.OpAppend || slices.ContainsFunc(p.Story, e.mayBeHiddenBy) {
				continue
			}
			has := func(c content) bool { return slices.Contains(strings.Split(c[list], ","), e.values[list]) }
			if ((t.unsaved & due).has(n) || t.shownIn(e.id) != anywhere) && !slices.ContainsFunc(t.records[e.id][:], has) {
				return failf("view-append", "%v is shown on no row", e.call)
			}
		}
	}
	return nil
}

// mayBeHiddenBy reports whether a step can take an append out of its list, or part it from its record.
func (e *edit) mayBeHiddenBy(s step) bool {
	return slices.ContainsFunc(s.orders, func(o order) bool {
		harmless := o.op == "append" || o.op == "add" || o.op == "patch" && o.values[list] == "" || o.op == "move"
		return o.id == e.id && (!harmless || o.fromForm)
	})
}
