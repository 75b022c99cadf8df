package sqlstore

import (
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit names an epoch and a position at which its record had the id, so that the server gives it to no other; see decide/strangers.go.

// endedSetting holds the last edit that was made in an earlier epoch.
const endedSetting = "last edit of ended epoch"

// sighted returns those for a record that the app sees, or zeros if the store knows none yet.
func (t *tx) sighted(name device.RecordName, copies []copied) (epoch, position uint64) {
	// The store's own create, delete or move may have put another record in the row's place.
	const replaced = "number = (SELECT max(number) FROM edits INDEXED BY edits_replacing WHERE " + ofRecord + " AND " + mayReplace + ")"
	var at device.Group
	if len(copies) > 0 {
		at = copies[0].group
	}
	for _, e := range t.edits(replaced, name) {
		if !e.saved {
			return e.SeenIn, e.SeenAt
		}
		if !at.Holds(e.epoch, e.position) {
			return e.epoch, uint64(e.position)
		}
	}
	return at.Epoch, uint64(at.Position)
}

// lastSighted is sighted for a record that a form may show, and that reads no longer do.
func (w *writer) lastSighted(name device.RecordName, copies []copied) (epoch, position uint64) {
	if len(copies) > 0 {
		return w.sighted(name, copies)
	}
	author := w.authorOf(name)
	epoch, position = author.Past.LastSighted()
	// An edit without a version may have been made since a restore, which then must not park it.
	if author.Unneeded && !author.Past.EndsRemoved() || author.From == nil && position != 0 && epoch != w.epoch() {
		return w.epoch(), 1 // so any end of the id counts
	}
	return epoch, position
}

// mayReplace is true of the puts, deletes and arrivals that are shown. The index keeps a long queue of other edits from being read for each.
const (
	mayReplace     = "settled = 0 AND op IN (-1, 0, 2)"
	replacingIndex = "CREATE INDEX IF NOT EXISTS edits_replacing ON edits (region, type, id) WHERE " + mayReplace + ";"
)

// sightBehind gives the receipt of an upload's puts and moves to the edits that were made on their records.
func (t *tx) sightBehind(a *device.Answer) {
	const last = `number IN (SELECT max(number) FROM edits e WHERE upload = ?1 AND op IN (?2, ?3) GROUP BY type, id
		HAVING op = ?3 OR EXISTS (SELECT 1 FROM edits INDEXED BY edits_by_id WHERE (region, type, id) = (e.region, e.type, e.id) AND upload IS NOT ?1))`
	for _, e := range t.edits(last, a.Upload.ID, int(pb.Edit_PUT), int(pb.Edit_MOVE)) {
		position := a.Receipt.Position
		if e.Op == pb.Edit_MOVE {
			e.Region, e.number, position = e.MovedTo, e.number+1, a.Receipt.TargetPosition // its arrival may have settled
		}
		t.sightAfter(e, a.Epoch, position)
	}
}

// sightBehindParked is for a move that will get no receipt. Its record cannot have arrived before the position at which its author saw it.
func (t *tx) sightBehindParked(e *editRow) {
	if e.Op == pb.Edit_MOVE {
		t.sightAfter(&editRow{Edit: Edit{e.MovedTo, e.Edit.Edit}, number: e.number + 1, upload: e.upload}, e.SeenIn, e.SeenAt)
	}
}

// sightAfter says of the edits behind a put or an arrival that their record had its id at a position.
func (t *tx) sightAfter(first *editRow, epoch, position uint64) {
	const staged = "EXISTS (SELECT 1 FROM uploads u WHERE u.number = upload AND description ->> '$.Large')"
	for _, e := range t.edits(ofRecord+" AND number > ? AND upload IS NOT ? AND "+isUndecided+" AND NOT "+staged, first.name(), first.number, first.upload) {
		if e.Op == opArrival || e.SeenPlace == nil || position == 0 {
			return
		}
		last := e.replaces() && e.SeenIn == epoch // its own receipt sees to the rest
		// A put that has followed its record here says nothing of one that another edit's author had seen here before.
		own := first.home() == first.Region || first.Op == pb.Edit_MOVE || e.SeenAt == 0 || e.goesTo != "" && t.mayHaveSeen(e, first)
		if e.origin == "" && own && (e.SeenIn < epoch || e.SeenAt < position) {
			e.SeenIn, e.SeenAt = epoch, position
			t.rewrite(e)
		}
		if last {
			return
		}
	}
}
