package stories

import (
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// Reads have "every user's unsaved edits on top", and "a sync takes the edit along to wherever others have moved the record".
// While nothing can take an item out of a list, that can be demanded at every moment of a sync, whichever rows the copy has.

// judgeAppends requires the tablet's appends to show on some row. Once they are saved, their record may be shown "in neither" region.
func (p *player) judgeAppends() error {
	t := p.tablet
	if slices.ContainsFunc(p.Story, step.mayHideAppends) {
		return nil
	}
	for n := range t.live().each() {
		for _, e := range p.model.calls[n].edits {
			has := func(c content) bool { return slices.Contains(strings.Split(c[list], ","), e.values[list]) }
			due := t.unsaved.has(n) || t.shownIn(e.id) != anywhere
			if e.op == client.OpAppend && due && !slices.ContainsFunc(t.records[e.id][:], has) {
				return failf("view-append", "%v is shown on no row", e.call)
			}
		}
	}
	return nil
}

func (s step) mayHideAppends() bool {
	switch s.verb {
	case "sync", "cut", "drop":
		return false
	case "needs":
		return len(s.words) < regions || slices.ContainsFunc(s.words, func(need string) bool { return len(need) > 1 })
	case "apply", "office":
		return slices.ContainsFunc(s.orders, func(o order) bool { return o.op != "append" && o.op != "add" && (o.op != "move" || s.verb != "office") })
	}
	return true
}
