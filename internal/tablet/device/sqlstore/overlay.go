package sqlstore

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// What the app reads is a function of the copy and the queue: each edit that the copy does not hold is laid over it, in order.
// A group holds an edit if it is at the position of the edit's receipt. That is exact, since the engine takes no download that holds
// an upload before it has the receipt (device/reached.go). The result is kept in the table "stored", where queries can use indexes.

// The layers of the table "stored".
const (
	layerDeparted = iota - 1
	layerCopy
	layerSaved
	layerPending
)

type ids map[string]bool

// shownFromAfar has the edits of type ?2 that are queued for other regions than ?1, and may be shown there.
const shownFromAfar = "edits INDEXED BY edits_travelling WHERE " + isTravelling + " AND type = ?2 AND ?1 IN (goes_to, origin) AND " + isUnanswered

// tangled returns the ids in a range whose shown row depends on more than their one row in the copy.
func (t *tx) tangled(table record.Table, keys record.Range) ids {
	const bounds = "region = ?1 AND type = ?2 AND key >= ?3 AND key < ?4"
	const query = "SELECT id FROM stored INDEXED BY stored_tangled WHERE " + bounds + " AND tangled UNION ALL SELECT id FROM edits WHERE NOT settled AND " + bounds +
		" UNION ALL SELECT id FROM " + shownFromAfar
	found := ids{}
	for r := range t.rows(query, table, keys) {
		found[r.ColumnText(0)] = true
	}
	return found
}

// copied is a record in the copy.
type copied struct {
	record.Record
	rowid int64
	group device.Group // as it was when it held the record
	// departed says that the record has left the group since, and is only kept in view.
	departed bool
}

// outranks reports whether c is at least as recent as another row of its id.
func (c copied) outranks(other copied) bool {
	if c.departed {
		return !other.group.Holds(c.group.Epoch, c.group.Position)
	}
	return c.group.Holds(other.group.Epoch, other.group.Position)
}

// copies returns an id's rows in the copy, the most recent first.
// There are two while a record has changed place and only one of its groups has caught up.
func (t *tx) copies(name device.RecordName) (rows []copied) {
	for r := range t.rows("SELECT rowid, key, body, layer FROM stored WHERE region = ? AND type = ? AND id = ? AND layer <= 0", name) {
		c := copied{Record: record.Record{Key: r.key(1), Body: r.body(2)}, rowid: r.ColumnInt64(0), departed: r.ColumnInt(3) == layerDeparted}
		if c.departed {
			c.group = t.departedFrom(name)
		} else {
			c.group, _ = t.overlayState.groups(name.Table).Covering(c.Key)
		}
		rows = append(rows, c)
		if !rows[0].outranks(c) {
			rows[0], rows[len(rows)-1] = c, rows[0]
		}
	}
	return rows
}

// refresh works out again what is shown of these records.
func (t *tx) refresh(table record.Table, dirty ids) {
	for id := range dirty {
		t.recompute(device.RecordName{Table: table, ID: id})
	}
}

// recompute brings a record's drafts and overlay up to date, and settles the edits that the copy has come to hold.
func (t *tx) recompute(name device.RecordName) {
	if t.putOff(name) {
		return
	}
	h := t.history(name)
	h.endPins()
	h.endTransits()
	drafts := h.redraft()
	o := h.overlay(drafts.moved)
	t.saveMoved(o)
	awaited := len(o.held) > 0 && t.number("SELECT 1 FROM late WHERE type = ? AND id = ?", name.Type, name.ID) == 1
	settled := false
	for _, e := range o.held {
		// An older row shows again if the record moves on before that row's group catches up.
		older := slices.ContainsFunc(o.views[e.Region].copies, func(c copied) bool { return !e.heldBy(c.group) })
		behindLost := h.lost != 0 && e.number > h.lost && e.heldIn != 0
		switch {
		case older || slices.ContainsFunc(o.kindred, func(k kin) bool { return k.needs(e, o.views) }):
		case !awaited && !behindLost && !drafts.needed[e.number]:
			t.settle(e)
			settled = true
		case e.heldIn < e.epoch: // reads are done with it all the same
			t.setHeldIn(e, e.epoch)
		}
	}
	if settled && len(h.regions) > 1 && len(o.placed) > 0 { // those may have decided which rows the waiting ones lie on
		regions := h.regions
		h = t.history(name)
		h.regions = regions
		o = h.overlay(drafts.moved)
		t.saveMoved(o)
	}
	for region, v := range o.views {
		delete(t.openBases, in(name, region))
		shown, layer := t.withRequests(in(name, region), v)
		t.show(in(name, region), v.copies, shown, layer)
	}
}

func (t *tx) saveMoved(o overlay) {
	for arrival, moved := range o.moved {
		t.setMoving(arrival, moved)
	}
}

// view is a record in one region, as edits are laid over it.
type view struct {
	editing
	region   string
	layer    int
	start    record.Record // what the edits in laid lie on
	laid     []*editRow
	through  int64        // start has the edits up to this one in it
	group    device.Group // that start is from, if any
	counted  []uint64     // the marks that start has there; see counted.go
	left     device.Group // a receipt has said that the record had left by then
	movedTo  *view        // where a move that is laid has taken the record
	blurred  bool         // start has unanswered edits in it
	unneeded bool         // its row in the copy lies outside the needs
	here     bool         // the record has not left the region, as far as the store knows
	endedBy  int64        // the call whose delete is laid on it, which will end the trails that lead here
	awaited  string       // the region that its record has gone to, while the copy lacks it there; see intransit.go
	last     bool         // no other row can show the edits of its record; see reunite.go
}

// restart has the view show another record, or none.
func (v *view) restart(r record.Record, through int64) {
	v.set(r)
	v.start, v.laid, v.through, v.here, v.blurred, v.group, v.counted, v.movedTo = r, nil, through, r.Exists(), false, device.Group{}, nil, nil
}

// holds reports whether the view's row in the copy includes an edit. Positions rise with each move of a record,
// so that also goes for an edit which was saved in another region, before the record came here.
func (v *view) holds(e *editRow) bool {
	return len(v.copies) > 0 && e.heldBy(v.copies[0].group)
}

// isEdited reports whether the view shows its region's own row, with edits that were made on that and have no receipt.
func (v *view) isEdited() bool {
	return v.exists() && len(v.copies) > 0 && slices.ContainsFunc(v.laid, func(e *editRow) bool { return !e.saved && e.heldIn == 0 && e.home() == v.region })
}

// hasLeftFor reports whether the view shows a row that its table has lost, while another view has a later one.
func (v *view) hasLeftFor(other *view) bool {
	return other.exists() && other.succeeds(v) && v.copies[0].departed && !other.copies[0].departed && v.group == v.copies[0].group
}

// standsInFor reports whether an edit has followed the view's record to a region that is yet to bring it.
func (v *view) standsInFor(e *editRow) bool { return v.awaited == e.Region && e.heldIn == 0 }

// lacking returns as much of an edit as the view lacks. An add that has applied without a receipt may be in the copy, and is then laid
// only on the fields to which earlier edits give another value. One that only may have is laid on the value that its author saw, or a list without its item.
func (v *view) lacking(e *editRow, doubted bool) *editRow {
	held := !e.saved && e.appliedIn(v.group)
	if !v.exists() || !held && !doubted {
		return e
	}
	rest := *e
	rest.Edit.Edit = &pb.Edit{Op: e.Op, Type: e.Type, Id: e.Id, Place: e.Place, Fields: slices.DeleteFunc(slices.Clone(e.Fields), func(f *pb.Field) bool {
		now := v.fields().Get(f.Name)
		if held {
			return !slices.ContainsFunc(v.laid, func(o *editRow) bool { return o.setsAnew(f.Name) }) || record.SameValue(now, v.start.Body.Get(f.Name))
		}
		unchanged := now.Kind == pb.Field_ABSENT || f.Seen != nil && *f.Seen == now.Fingerprint()
		return !unchanged && (e.Op == pb.Edit_ADD || bytes.Contains(now.Value, bytes.TrimSpace(f.Value)))
	})}
	return &rest
}

// overlay is what a history makes of the copy.
type overlay struct {
	views  map[string]*view    // by region
	held   []*editRow          // the saved edits that the copy holds
	added  []*editRow          // likewise the adds without a receipt
	moved  map[*editRow]copied // the arrivals whose records are not as they have stored them
	placed []placement         // the edits without a receipt

	cameFrom map[string][]*view // by the region that others have taken a record to, where else it has been edited
	laidOn   map[string]*view   // by a region that a record has been in, the view that its last edit lies on
	liesOn   map[int64]*view    // by number
	kindred  []kin
}

// placement is where the overlay has put an edit.
type placement struct {
	*editRow
	view     *view
	onRecord bool // it has found one there, though the store's own edits may have deleted that
}

// overlay changes nothing. seen has what redraft has found for the arrivals, if it has run.
func (h *history) overlay(seen map[int64]record.Record) overlay {
	o := h.layEdits(seen, nil, nil)
	joined := h.joinLater(o)
	if len(joined) > 0 {
		o = h.layEdits(seen, joined, nil)
	}
	o.kindred = h.kindred(o)
	reunited := o.reunite()
	if len(reunited) == 0 {
		return o
	}
	again := h.layEdits(seen, joined, reunited)
	if rejoined := h.joinLater(again); len(rejoined) > 0 { // the later edits have only now found a row
		maps.Copy(rejoined, joined)
		again = h.layEdits(seen, rejoined, reunited)
	}
	again.kindred = o.kindred
	return again
}

// layEdits lays each edit in the region that reunited or joined has for it, or else in the one that it chooses.
func (h *history) layEdits(seen map[int64]record.Record, joined, reunited map[int64]string) overlay {
	o := overlay{views: map[string]*view{}, moved: map[*editRow]copied{}, laidOn: map[string]*view{}, liesOn: map[int64]*view{}}
	for _, region := range h.regions {
		v := &view{region: region, editing: editing{copies: h.copies(in(h.name, region))}}
		if len(v.copies) > 0 {
			v.restart(h.withPins(region, v.copies[0].Record), 0)
			v.group, v.unneeded = v.copies[0].group, !h.overlayState.needed(in(h.name, region).Table, v.copies[0].Key)
			v.counted = h.countedIn(region, v.group)
		} else if slices.ContainsFunc(h.rows, (*editRow).accumulates) { // the leader keeps an id's marks after a delete
			v.counted = h.countedIn(region, device.Group{Epoch: h.epoch(), Position: math.MaxInt64})
		}
		o.views[region] = v
	}
	h.noteAwaited(o.views)
	for _, region := range reunited {
		o.views[region].last = true
	}
	o.cameFrom = h.cameFrom(o.views)
	leaving, staying, begun, standing := map[int64]view{}, map[int64]bool{}, map[*view]bool{}, map[*view]bool{}
	together := companions{history: h}
	for _, e := range h.rows {
		v := together.place(e, cmp.Or(o.views[reunited[e.number]], o.views[joined[e.number]], o.viewOf(e)))
		o.noteLaid(e, v)
		// Without a row in the copy, all edits that follow a shown one are shown too, wherever they left the record.
		// So is the record of a move that a restore has undone, once its source has it again.
		source := leaving[e.number]
		begun[v] = begun[v] || !e.saved && source.exists()
		ended := e.saved && !v.exists() && (h.lost == 0 || v.endedBy != e.call) // a call that is laid again shows whole
		held := v.holds(e) || len(v.copies) == 0 && (!begun[v] || ended) && h.heldWithoutRow(e) && !h.standsInForRow(e)
		if v.last {
			held = v.hasReached(e)
		}
		if held && e.saved {
			o.held = append(o.held, e)
			continue
		}
		if !e.saved && e.appliedIn(v.group) {
			o.added, held = append(o.added, e), held && len(v.laid) == 0
		}
		v.layer, begun[v] = max(v.layer, layerSaved), begun[v] || !held
		if !e.saved {
			v.layer = layerPending
			o.placed = append(o.placed, placement{e, v, v.here || v.exists()})
			if listed := o.views[e.Region]; listed.holds(e) {
				listed.layer = layerPending
			}
		}
		switch {
		case held || e.number <= v.through && e.Op != opArrival && e.Op != opDeparture:
		case e.Op == opDeparture && (v.awaited != "" || v.last):
			standing[v] = !v.last
		case e.Op == opDeparture:
			v.restart(record.Record{}, 0)
			v.left = device.Group{Epoch: e.epoch, Position: max(e.position, v.left.Position)}
		case e.saved && v.left.Holds(e.epoch, e.position): // it has left with the record
		case e.Op == opArrival && staying[e.number]:
		case e.Op == opArrival:
			h.arrive(v, e, source, seen[e.number], o.moved)
		default:
			e = v.uncounted(v.lacking(e, e.accumulates() && (e.contested && !e.saved || h.mayHaveMovedWith(e, v))))
			v.lay(e.Edit.Edit)
			v.laid = append(v.laid, e)
			v.noteEnd(e)
			for _, sum := range e.Carries {
				v.counted = append(v.counted, sum.Mark)
			}
			if e.Op == pb.Edit_MOVE && !e.saved && v.hasLeftFor(o.views[e.MovedTo]) { // a rival has made the same move
				v.restart(record.Record{}, 0)
				v.movedTo = o.views[e.MovedTo]
			} else if e.Op == pb.Edit_MOVE && !e.saved && v.exists() && o.views[e.MovedTo].isEdited() {
				staying[e.number+1] = true // one row cannot show the edits of both, which may be two records
			} else if e.Op == pb.Edit_MOVE {
				leaving[e.number+1] = o.sourceOf(e, v)
				v.restart(record.Record{}, 0)
				v.movedTo = o.views[e.MovedTo]
			}
		}
	}
	for v, stands := range standing { // a row that its record has left stays only for edits
		if stands && len(v.laid) == 0 {
			v.restart(record.Record{}, 0)
		}
	}
	return o
}

// arrive shows the record of a move in its target: as the source has it, or else as well as it is known. It adds that record to news if it is any.
func (h *history) arrive(v *view, arrival *editRow, source view, seen record.Record, news map[*editRow]copied) {
	switch {
	case source.exists():
		v.restart(source.record(), source.through)
		v.start, v.laid, v.blurred, v.group, v.counted = source.start, source.laid, source.blurred, source.group, source.counted
	case !arrival.saved && v.exists(): // it has left the source for here already
		return
	case seen.Exists():
		v.restart(versions.WithoutPlaceholders(seen, arrival.moving), 0)
		v.blurred = true
	case arrival.moving != nil:
		v.restart(record.Record{Key: arrival.key, Body: arrival.moving}, arrival.movingThrough)
		v.blurred, v.group = !arrival.saved, arrival.applied // which tells the adds that it holds
		for _, region := range h.regions {
			v.counted = append(v.counted, h.countedIn(region, v.group)...)
		}
		return
	default:
		return
	}
	from := device.Group{Epoch: v.group.Epoch, Position: v.group.Position}
	if arrival.movingThrough != 0 || from != arrival.applied || !sameRecord(v.whole, record.Record{Key: arrival.key, Body: arrival.moving}) {
		news[arrival] = copied{Record: v.whole, group: from}
	}
}

// heldBy reports whether a group of the edit's record includes the edit.
func (e *editRow) heldBy(g device.Group) bool {
	return e.heldIn != 0 && g.Epoch <= e.heldIn || e.saved && g.Holds(e.epoch, e.position)
}

// appliedIn is heldBy for an add that has applied without a receipt.
func (e *editRow) appliedIn(g device.Group) bool {
	return e.Op != opArrival && e.applied.Epoch != 0 && g.Epoch != 0 && (g.Epoch <= e.heldIn || g.Epoch == e.applied.Epoch && g.Position >= e.applied.Position)
}

// heldWithoutRow reports whether a copy that lacks an edit's record holds the edit, or never will.
// A key that is needed but has no group yet is still to catch up, or a new record would vanish until the first download.
func (t *tx) heldWithoutRow(e *editRow) bool {
	if group, covered := t.overlayState.groups(e.table()).Covering(e.key); covered {
		// Until the table is whole, the record may have gone on to a group that is still to come.
		return e.heldBy(group) && !(group.Early && e.saved)
	}
	return e.saved && (e.heldIn >= e.epoch || !t.overlayState.needed(e.table(), e.key))
}

func (t *tx) show(name device.RecordName, copies []copied, shown record.Record, layer int) {
	if name.Type == request.Type {
		t.notePut(name)
		return
	}
	t.touch(name.Table)
	t.filling.note(name.Table, name.ID)
	t.noteShownFiles(name, copies, shown, layer)
	// A receipt changes only a row's layer. A new row would rewrite every index.
	t.exec("DELETE FROM stored WHERE "+ofRecord+" AND layer > 0 AND (? OR key != ? OR body != ?)", name, layer == layerCopy, shown.Key, shown.Body)
	stays := t.number("SELECT rowid FROM stored WHERE "+ofRecord+" AND layer > 0", name)
	for i, c := range copies {
		t.exec("UPDATE stored SET shown = ?1, tangled = ?2 WHERE rowid = ?3 AND (shown, tangled) != (?1, ?2)",
			i == 0 && layer == layerCopy, layer != layerCopy || len(copies) > 1 || c.departed, c.rowid)
	}
	if stays != 0 {
		t.exec("UPDATE stored SET layer = ?1 WHERE rowid = ?2 AND layer != ?1", layer, stays)
	} else if layer != layerCopy && shown.Exists() {
		t.exec("INSERT INTO stored VALUES (?, ?, ?, ?, ?, 1, 1, ?, ?)", name, shown.Key, layer, shown.Body, record.MayNameFiles(shown.Body))
	}
}

// shown returns a record with its edits applied, whether it is needed or not.
func (t *tx) shown(name device.RecordName) record.Record {
	for r := range t.rows("SELECT key, body FROM stored INDEXED BY stored_by_id WHERE "+ofRecord+" AND shown", name) {
		return record.Record{Key: r.key(0), Body: r.body(1)}
	}
	return record.Record{}
}
