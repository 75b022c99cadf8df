package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// A record that others move may have rows in several regions, from different moments. This file chooses the one that an edit lies on.

// viewOf returns the view that has an edit's record: where that was last known to be, or where the edit was made, if the copy still has it there.
// A move follows no further than its target.
func (o overlay) viewOf(e *editRow) *view {
	if e.Op == pb.Edit_MOVE || e.hops == hopsOfArrivedMove || e.hops == hopsOfGrounded {
		return o.views[e.Region]
	}
	first, second := o.views[e.Region], o.views[cmp.Or(e.goesTo, e.Region)]
	if e.origin != "" {
		first, second = second, o.views[e.origin]
		undone := e.heldIn != 0 && e.goesTo == e.origin // by a restore: the move that it had followed
		if !undone && o.views[e.Region].succeeds(first) {
			first = o.views[e.Region]
		}
	} else if first.unneeded && len(second.copies) > 0 && !e.saved && !first.hasBeenMoved() { // no download will take the old row away
		first, second = second, first
	}
	if e.saved { // only a copy from before the move or a restore can have its record elsewhere
		first = o.views[e.Region]
		if second.standsInFor(e) && second.exists() {
			return second
		}
		if len(second.copies) == 0 || second.copies[0].group.Epoch >= e.epoch {
			return first
		}
	}
	views := []*view{first, second}
	// It may have followed its record further. If the trail has ended, a row there is another record's, unless it is about to go.
	if there := o.views[e.Region].copies; e.goesTo != e.origin || len(there) > 0 && there[0].departed {
		views = append(views, o.views[e.Region])
	}
	if !e.saved {
		views = append(views, o.cameFrom[e.boundFor()]...)
	}
	var old *view // has it from before a restore, so another may need it more
	for _, v := range views {
		for hops := 0; v.sendsOn(e) && hops < maxHops; hops++ {
			v = v.movedTo
		}
		switch {
		case !v.here && !v.exists():
		case v != o.views[e.Region] && v.endedBy != 0 && v.endedBy != e.call && (e.SeenPlace == nil || e.Op == pb.Edit_PUT && !v.exists()):
		case !e.saved && v.holds(e):
			old = cmp.Or(old, v)
		default:
			return v
		}
	}
	return cmp.Or(old, first)
}

// hasBeenMoved reports whether the store's own moves have brought a view its record.
func (v *view) hasBeenMoved() bool {
	return slices.ContainsFunc(v.laid, func(e *editRow) bool { return e.Op == pb.Edit_MOVE })
}

// sendsOn reports whether the store's own move has taken an edit's record out of a view. A record that has been made there since
// has only the edits of its own region: no other's redirect leads to it.
func (v *view) sendsOn(e *editRow) bool {
	if v.exists() {
		return v.movedTo != nil && e.home() != v.region
	}
	// One whose author saw no record goes along only if it has followed that move before a restore.
	return v.movedTo != nil && (e.SeenPlace != nil || e.heldIn != 0 && e.origin == v.region && e.Region == v.movedTo.region)
}

// joinLater returns, by number, the regions for the edits that have found no record, although one that was made on top of them has.
// A record's edits hear one by one where it has gone, and the row there may be yet to come, or lie outside the needs.
func (h *history) joinLater(o overlay) map[int64]string {
	stranded := func(p placement) bool { return !p.onRecord && p.isUnderWay() }
	if !slices.ContainsFunc(o.placed, stranded) {
		return nil
	}
	joined := map[int64]string{}
	type laterEdit struct {
		seen   *base
		region string
	}
	var later []laterEdit // one for each base, the nearest last
	for _, p := range slices.Backward(o.placed) {
		for i := 0; i < len(later) && stranded(p); i++ {
			if later[i].seen.includes(p.editRow) {
				joined[p.number] = later[i].region
			}
		}
		known := slices.ContainsFunc(later, func(l laterEdit) bool { return l.seen.number == p.base })
		if known || !p.onRecord || p.SeenPlace == nil || len(p.view.copies) == 0 {
			continue
		}
		if seen := h.loadBase(p.base); seen != nil {
			later = append(later, laterEdit{seen, p.view.region})
		}
	}
	return joined
}

// isUnderWay reports whether an edit's record was last known to exist in another region, or the edit has been sent back to ask again.
func (e *editRow) isUnderWay() bool {
	return e.SeenPlace != nil && e.Op != pb.Edit_MOVE && e.hops != hopsOfArrivedMove && (cmp.Or(e.goesTo, e.Region) != e.home() || e.origin == e.Region)
}

// companions keeps an edit with the one that its author saw beneath it. That one is sent first, and so hears first where their record is.
type companions struct {
	*history
	views []*view // of its rows so far
	base  *base   // the last that was loaded
}

// place returns the view for the history's next row, given its own choice.
func (c *companions) place(e *editRow, own *view) *view {
	v := own
	if len(c.regions) > 1 && !e.saved && e.base != 0 && e.boundFor() != "" && !own.exists() && own.endedBy == 0 {
		if other := c.beneath(e); other != nil && other.exists() {
			v = other
		}
	}
	if n := len(c.views); n > 0 && c.rows[n-1].call == e.call && e.Op != opArrival && !e.saved {
		v = c.views[n-1] // a call applies whole, in one region
	}
	c.views = append(c.views, v)
	return v
}

func (c *companions) beneath(e *editRow) *view {
	if c.base == nil || c.base.number != e.base {
		c.base = c.loadBase(e.base)
	}
	for i := len(c.views) - 1; i >= 0 && c.base != nil; i-- {
		if earlier := c.rows[i]; c.base.includes(earlier) {
			if earlier.Op == pb.Edit_MOVE || earlier.SeenPlace == nil {
				return nil
			}
			return c.views[i]
		}
	}
	return nil
}

// succeeds reports whether a view has a later row of a record than another has. Positions rise with each move, also across shards.
func (v *view) succeeds(other *view) bool {
	if len(v.copies) == 0 || len(other.copies) == 0 {
		return false
	}
	own, earlier := v.copies[0].group, other.copies[0].group
	return own.Epoch == earlier.Epoch && own.Position > earlier.Position
}

// cameFrom is for an edit that knows only where its record began and where it is now, while the only row lies in between.
func (h *history) cameFrom(views map[string]*view) map[string][]*view {
	from := map[string][]*view{}
	for _, e := range h.rows {
		home, target := cmp.Or(e.origin, e.Region), e.boundFor()
		if target != "" && target != home && !e.saved && !slices.Contains(from[target], views[home]) {
			from[target] = append(from[target], views[home])
		}
	}
	return from
}

func (v *view) noteEnd(e *editRow) {
	if e.Op == pb.Edit_DELETE {
		v.endedBy = e.call
	} else if v.endedBy == e.call {
		v.endedBy = 0 // a call counts by its net effect
	}
}

func (o overlay) noteLaid(e *editRow, v *view) {
	o.liesOn[e.number] = v
	for _, region := range []string{e.Region, e.goesTo, e.origin} {
		if region != "" && e.Op != pb.Edit_MOVE && (e.SeenPlace != nil || o.views[region] == v) {
			o.laidOn[region] = v
		}
	}
}

// sourceOf returns what a move shows in its target. If the edits before it have left its region's row for a better one, it copies that.
func (o overlay) sourceOf(move *editRow, v *view) view {
	other := o.laidOn[move.Region]
	if other == nil || other == v || other == o.views[move.MovedTo] || !other.exists() || move.saved || v.exists() && !v.outdatedBy(other) {
		return *v
	}
	if v.exists() && slices.ContainsFunc(v.laid, func(e *editRow) bool { return !e.saved && e.Op != pb.Edit_MOVE }) { // no other row shows those
		return *v
	}
	if !v.exists() && other.layer == layerPending { // its author's view serves until those have their outcomes
		return *v
	}
	var source view
	source.set(other.record())
	source.lay(move.Edit.Edit)
	source.restart(source.record(), 0)
	source.blurred = true
	return source
}

// outdatedBy reports whether a view starts from a row that no download will replace, or that is older than another's restore.
func (v *view) outdatedBy(other *view) bool {
	return v.group.Epoch != 0 && (v.unneeded || v.group.Epoch < other.group.Epoch)
}
