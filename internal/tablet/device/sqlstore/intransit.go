package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// The two tables of a record that others move, and the receipt of an edit to it, arrive in any order. So that the edit stays in view,
// the record's old row does, until the new one has come or the sync has ended. It is a departed row once its table has lost it.

// edited returns those of these ids whose needed or followed rows are shown with edits that may yet turn up in another region.
// Those that have no row yet are in rowless, with the one that is to stand in if the groups which are coming lack them.
func (t *tx) edited(table record.Table, among ids, coming device.Groups) (found ids, rowless []departure) {
	const query = "SELECT 1 FROM stored INDEXED BY stored_by_id WHERE region = ?1 AND type = ?2 AND id = ?3 AND layer > 0 AND (" +
		"EXISTS (SELECT 1 FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND type = ?2 AND id = ?3 AND " + isShown + " AND " + isUnanswered + ") OR " +
		"EXISTS (SELECT 1 FROM edits INDEXED BY edits_travelling WHERE " + isTravelling + " AND type = ?2 AND id = ?3 AND region != ?1 AND " + isShown + "))"
	found = ids{}
	for id := range among {
		name := device.RecordName{Table: table, ID: id}
		if t.number(query, name) == 0 {
			continue
		}
		rows := t.copies(name)
		if len(rows) == 0 {
			saved := t.asSaved(name)
			if g, covered := coming.Covering(saved.Key); saved.Exists() && covered && g.Holds(saved.group.Epoch, saved.group.Position) {
				rowless = append(rowless, departure{name, saved})
			}
		} else if rows[0].group.Epoch == t.epoch() && (t.overlayState.needed(table, rows[0].Key) || t.isFollowed(name, rows[0].Key)) {
			found[id] = true
		}
	}
	return found, rowless
}

// asSaved returns a needed record without a row as the store's own saved move or create has left it, with the saved edits behind that.
func (t *tx) asSaved(name device.RecordName) (row copied) {
	const saved = "SELECT max(position) FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND " + isShown + " AND number > 0 AND epoch = ? AND held_in = 0"
	row.group = device.Group{Epoch: t.epoch(), Position: record.Position(t.number(saved, name, t.epoch()))}
	if row.group.Position == 0 {
		return row
	}
	h := t.history(name)
	if slices.ContainsFunc(h.rows, func(e *editRow) bool {
		return !e.saved && (e.Op == opArrival || e.Op == pb.Edit_MOVE || e.Op == pb.Edit_PUT || e.heldIn != 0)
	}) {
		return row // the waiting edits bring a record of their own
	}
	if !slices.ContainsFunc(h.rows, func(e *editRow) bool { return !e.saved || e.origin != "" }) {
		return row // with no edit on it, it would pass for a row of the servers'
	}
	v := h.overlay(nil).views[name.Region]
	r := editing{whole: v.start}
	for _, e := range v.laid {
		if e.saved {
			r.lay(e.Edit.Edit)
		}
	}
	if r.exists() && t.overlayState.needed(name.Table, r.key()) {
		row.Record = r.record()
	}
	return row
}

// inTransit reports whether a record's only row is one that a whole table has lost.
func (t *tx) inTransit(table record.Table, rows []copied) bool {
	return len(rows) == 1 && rows[0].departed && t.inGroup(table, rows[0].Key) && t.overlayState.groups(table).Whole()
}

// boundFor returns the region in which others are known to have left an edit's record, or "" if the edit would not follow it there.
func (e *editRow) boundFor() string {
	switch {
	case e.Op == pb.Edit_MOVE || e.hops == hopsOfArrivedMove || e.SeenPlace == nil || e.heldIn != 0:
		return ""
	case e.saved:
		return e.Region
	}
	return cmp.Or(e.goesTo, e.Region)
}

// noteAwaited tells the views that edits have left which regions are yet to bring their records.
func (h *history) noteAwaited(views map[string]*view) {
	created := map[string]bool{} // the edits that follow show on such a row
	vacant := map[string]bool{}  // its row is from before a saved move
	for _, e := range h.rows {
		home, target := e.home(), e.boundFor()
		if e.Op == pb.Edit_MOVE || e.Op == opArrival {
			vacant[e.Region] = e.Op == pb.Edit_MOVE && e.saved && !views[e.Region].holds(e)
		}
		created[home] = created[home] || e.Op == pb.Edit_PUT
		if e.Op == pb.Edit_MOVE && !e.saved { // it cannot take a record that has left, and shows that in its target meanwhile
			views[home].awaited = ""
		}
		created := created[target] || e.Region != home && created[e.Region]
		if target != "" && target != home && views[home].exists() && (!views[target].exists() || vacant[target]) && !created && (!e.saved || !h.heldWithoutRow(e)) {
			views[home].awaited = target
		}
		if target != "" && target != e.Region && e.origin != "" && views[target].exists() && !views[e.Region].succeeds(views[target]) {
			views[target].awaited = cmp.Or(views[target].awaited, e.Region) // the edit has stayed there; see learnMoved
		}
	}
}

// endTransits deletes the rows in transit whose records have come to their new regions, so that all their edits go there at once.
func (h *history) endTransits() {
	if len(h.regions) == 1 {
		return
	}
	looked := map[[2]string]bool{}
	for _, e := range h.rows {
		target := e.boundFor()
		for _, region := range []string{e.origin, e.Region} {
			if target == "" || region == "" || region == target || looked[[2]string{region, target}] {
				continue
			}
			looked[[2]string{region, target}] = true
			left, arrived := in(h.name, region), h.copies(in(h.name, target))
			// A row from an earlier stay there is no arrival.
			if rows := h.copies(left); len(arrived) > 0 && !arrived[0].departed && h.inTransit(left.Table, rows) && !rows[0].group.Holds(arrived[0].group.Epoch, arrived[0].group.Position) {
				h.forgetDeparted(left)
			}
		}
	}
}

// CaughtUp implements device.Store.
func (s *Store) CaughtUp() error {
	var names []device.RecordName
	err := s.read(func(t *tx) {
		names = slices.DeleteFunc(t.names("SELECT region, type, id FROM departed"), func(name device.RecordName) bool {
			return !t.inTransit(name.Table, t.copies(name))
		})
	})
	if err != nil || len(names) == 0 {
		return err
	}
	return s.write(lazy, func(t *tx) {
		for _, name := range names {
			t.forgetDeparted(name)
			t.recompute(name)
		}
	})
}
