package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// history is the edits of one type and id in a region, and in every other region that may bear on them once a record of that id has moved.
type history struct {
	*tx
	name    device.RecordName
	regions []string
	rows    []*editRow // in order
	lost    int64      // the first that a restore has lost, if any
}

// history loads the edits that are shown. Behind one that a restore has lost, those include the ones that had settled.
func (t *tx) history(name device.RecordName) *history {
	h := t.historyWhere(name, isShown)
	if at := slices.IndexFunc(h.rows, func(e *editRow) bool { return e.heldIn != 0 && !e.saved }); at >= 0 {
		h = t.historyWhere(name, "("+isShown+" OR held_in != 0 AND number > ?)", h.rows[at].number)
		h.lost = h.rows[at].number
	}
	return h
}

func (t *tx) historyWhere(name device.RecordName, condition string, args ...any) *history {
	return t.historyIn(name, t.regionsOf(name), condition, args...)
}

func (t *tx) historyIn(name device.RecordName, regions []string, condition string, args ...any) *history {
	h := &history{tx: t, name: name, regions: regions}
	for _, region := range h.regions {
		h.rows = append(h.rows, t.edits(ofRecord+" AND "+condition, append([]any{in(name, region)}, args...)...)...)
	}
	slices.SortFunc(h.rows, func(a, b *editRow) int { return cmp.Compare(a.number, b.number) })
	return h
}

// regionsOf returns a record's region, and then the others of its history.
func (t *tx) regionsOf(name device.RecordName) []string {
	const travelled = "SELECT region, goes_to, origin FROM edits INDEXED BY edits_travelling WHERE type = ?1 AND id = ?2 AND " + isTravelling +
		" UNION SELECT region, goes_to, NULL FROM late WHERE type = ?1 AND id = ?2"
	regions := []string{name.Region}
	add := func(query string) (found bool) {
		for r := range t.rows(query, name.Type, name.ID) {
			for i := range r.ColumnCount() {
				if region := r.ColumnText(i); region != "" && !slices.Contains(regions, region) {
					regions = append(regions, region)
				}
			}
			found = true
		}
		return found
	}
	if add(travelled) { // an edit may have been shown in any region, and be part of a base there
		add("SELECT DISTINCT region FROM edits INDEXED BY edits_drafted WHERE type = ? AND id = ? AND base IS NOT NULL")
	}
	return regions
}

// editedIn is regionsOf with every other region in which the store has an edit of the type and id.
func (t *tx) editedIn(name device.RecordName) []string {
	const query = `WITH RECURSIVE regions(name) AS (SELECT '' UNION ALL SELECT (SELECT min(region) FROM edits WHERE region > name) FROM regions WHERE name IS NOT NULL)
		SELECT name FROM regions WHERE EXISTS (SELECT 1 FROM edits INDEXED BY edits_by_id WHERE region = name AND type = ? AND id = ?)`
	regions := t.regionsOf(name)
	for r := range t.rows(query, name.Type, name.ID) {
		if !slices.Contains(regions, r.ColumnText(0)) {
			regions = append(regions, r.ColumnText(0))
		}
	}
	return regions
}

// in returns the same type and id in another region.
func in(name device.RecordName, region string) device.RecordName {
	name.Region = region
	return name
}

// trail is the edits of one record from some moment on.
type trail struct {
	edits []*editRow
	at    string // where the store's own moves leave the record. An edit that is sent there reaches it, or is told where it is
	shown string // where it is as far as the store knows, with the moves of others
}

// trail follows a record from an edit's number on. shown is empty unless others are known to have moved it by then. It may have left other regions before.
func (h *history) trail(from int64, region, shown string, left ...string) trail {
	tr := trail{at: region, shown: cmp.Or(shown, region)}
	for _, e := range h.rows {
		switch n := len(tr.edits); {
		case e.number < from:
			continue
		case e.Op == opArrival && e.Region == tr.at && (n == 0 || tr.edits[n-1].call != e.call):
			return tr // another record takes its name
		case e.Op == opArrival:
			continue
		case e.Op != pb.Edit_MOVE && e.goesTo == tr.shown:
		case e.origin == tr.at:
			tr.shown = e.Region
		case e.Region != tr.at && e.Region != tr.shown && !slices.Contains(left, e.Region):
			continue
		}
		tr.edits = append(tr.edits, e)
		if e.Op == pb.Edit_MOVE {
			if e.Region == tr.at {
				tr.at = e.MovedTo
			}
			tr.shown = e.MovedTo
		}
	}
	return tr
}
