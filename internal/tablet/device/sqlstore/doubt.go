package sqlstore

import (
	"math"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// An add or an append without a receipt is in doubt once its record has changed in the copy. The change may include it, since this
// store or a copy of it may have sent it, and laying it on top could then show it twice. So the record's edits are laid over a base,
// the record as it was before, until the receipt says where the edit stands.

// base is what a record's edits are laid over while some are in doubt.
type base struct {
	copied         // it need not exist
	doubted  int64 // the last edit when the copy last changed
	includes int64 // the edits up to this one are part of the base
	leftOut  int64 // adds in doubt up to this one are not shown, since the record came only after them
	// frozen says that an add in doubt is shown, or that the copy is outdated. Otherwise there is nothing to keep, and the copy serves.
	frozen bool
	// outdated says that the copy is still that of before a restore, and may hold any of the included edits.
	outdated bool
	// absent has other users' unsent calls that are in doubt, unless an edit that awaits a receipt keeps the base frozen anyway.
	absent     []device.Call
	lastAbsent int64 // the last edit in doubt of such calls
	// lastWaiting is the user's last add in doubt that cannot be sent before another user's edit. Once left out, it counts as absent.
	lastWaiting int64
}

// holds reports whether the base is in use, and has an edit in it.
func (b *base) holds(e *editRow) bool {
	return b.frozen && (e.number <= b.includes || e.saved && b.group.Holds(e.epoch, e.position))
}

// wasSent is true of the edits that this store has sent. They await a receipt, as do those that the user can send.
// For the others, see device/absent.go.
const wasSent = "(upload IS NOT NULL OR EXISTS (" + vacatedUploads + "))"

func (e *editRow) accumulates() bool { return e.Op == pb.Edit_ADD || e.Op == pb.Edit_APPEND }

// baseOf returns nil unless one of the record's edits is in doubt.
func (t *tx) baseOf(name device.RecordName, copies []copied) (b *base) {
	for r := range t.rows("SELECT key, body, epoch, position, doubted, includes, left_out FROM bases WHERE "+ofRecord, name) {
		b = &base{doubted: r.ColumnInt64(4), includes: r.ColumnInt64(5), leftOut: r.ColumnInt64(6)}
		b.Record, b.group = record.Record{Key: r.key(0), Body: r.body(1)}, device.Group{Epoch: r.unsigned(2), Position: record.Position(r.unsigned(3))}
	}
	if b == nil {
		return nil
	}
	last, absent := t.inDoubt(name, copies, b)
	b.outdated = t.awaitsRestoredCopy(name, copies, b)
	if last == 0 && len(absent) == 0 && !b.outdated {
		return nil
	}
	if last <= b.leftOut {
		b.absent = absent
	}
	b.frozen = b.outdated || max(last, b.lastAbsent) > b.leftOut
	return b
}

// inDoubt returns the number of a record's last edit that is in doubt and awaits a receipt, or 0, and the other calls that are in doubt.
func (t *tx) inDoubt(name device.RecordName, copies []copied, b *base) (last int64, absent []device.Call) {
	var beforeSent int64 // adds up to here are left out together with one that was sent
	if b.leftOut > 0 {
		beforeSent = t.lastSent(name, b.leftOut)
	}
	const edits = "SELECT number, author, op IN (?, ?), " + wasSent + ", hops, epoch, position, call FROM edits INDEXED BY edits_by_id WHERE " +
		ofRecord + " AND settled = 0 AND number <= ? ORDER BY number"
	// An author's edits of a record apply in order, so a copy that lacks one lacks those that follow.
	lacking := map[string]bool{}
	behindOther := false // another user's edit has no answer
	for r := range t.rows(edits, int(pb.Edit_ADD), int(pb.Edit_APPEND), name, b.doubted) {
		number, author, accumulates := r.ColumnInt64(0), r.ColumnText(1), r.ColumnBool(2)
		switch {
		case r.null(6):
			sent, own := r.ColumnBool(3), author == t.user
			behindOther = behindOther || !own
			switch {
			case !accumulates || lacking[author]:
			case sent, own && (!behindOther || number <= beforeSent):
				last = number
			case own && number > b.leftOut:
				last, b.lastWaiting = number, number
			case number > beforeSent:
				b.lastAbsent = number
				chain := device.ChainID{Author: author, Region: name.Region}
				absent = append(absent, device.Call{ChainID: chain, Edits: []int64{r.ColumnInt64(7)}, Requeued: r.ColumnInt(4) > 0})
			}
		case len(copies) == 0:
		case copies[0].group.Epoch < r.unsigned(5): // it was saved again after a restore, and the copy may hold its first saving
			if accumulates {
				last = number
			}
		case r.ColumnInt(4) == 0 && !copies[0].group.Holds(r.unsigned(5), record.Position(r.unsigned(6))):
			lacking[author] = true
		}
	}
	return last, absent
}

func (t *tx) saveBase(name device.RecordName, b *base) {
	t.exec("REPLACE INTO bases VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", name, b.Key, blob(b.Body), b.group.Epoch, b.group.Position, b.doubted, b.includes, b.leftOut)
}

// hasUnansweredAdd reports whether a change of the record's copy would put an edit in doubt.
func (t *tx) hasUnansweredAdd(name device.RecordName) bool {
	const query = "SELECT 1 FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND settled = 0 AND position IS NULL AND op IN (?, ?)"
	return t.number(query, name, int(pb.Edit_ADD), int(pb.Edit_APPEND)) == 1
}

// baseOver returns the base that a record has, or else one that shows the same as its copy.
func (t *tx) baseOver(name device.RecordName, copies []copied) *base {
	b := t.baseOf(name, copies)
	if b == nil {
		b = new(base)
	}
	if !b.frozen {
		b.copied, b.includes = copied{}, 0
		if len(copies) > 0 {
			b.copied = copies[0]
		}
	}
	return b
}

// keepBase is for a record with an unanswered add that a download may change. copies are its rows from before.
func (t *tx) keepBase(name device.RecordName, copies []copied) {
	b := t.baseOver(name, copies)
	b.doubted = t.lastEdit()
	t.saveBase(name, b)
}

// pin makes a base of what a record's edits up to a number show, for when the copy may hold any of them.
// The copy holds the settled ones too, so the base includes those, whatever their numbers.
func (t *tx) pin(name device.RecordName, through int64) *base {
	copies := t.copies(name)
	b := t.baseOver(name, copies)
	through = max(through, t.number("SELECT max(number) FROM edits INDEXED BY edits_by_id WHERE "+ofRecord+" AND settled = 1", name))
	if through > b.includes {
		b.Record, _, _ = t.overlay(name, copies, through+1)
		b.includes, b.doubted = through, max(b.doubted, through)
		t.saveBase(name, b)
	}
	return b
}

// reviewBase deletes a record's base if it has no more use, and leaves out the adds that have nothing to be shown on.
func (t *tx) reviewBase(name device.RecordName, copies []copied) {
	b := t.baseOf(name, copies)
	var latest record.Record
	if len(copies) > 0 {
		latest = copies[0].Record
	}
	// Without a record, nothing in the base can show twice, and its edits may make one.
	if b != nil && b.includes > 0 && !b.outdated && !(b.frozen && b.Exists()) {
		b.includes = 0
		t.saveBase(name, b)
	}
	switch {
	case b == nil, b.includes+b.leftOut == 0 && sameRecord(b.Record, latest):
		t.exec("DELETE FROM bases WHERE "+ofRecord, name)
	case b.frozen && !b.outdated && !b.Exists() && latest.Exists():
		if shown, _, _ := t.overlay(name, copies, math.MaxInt64); !shown.Exists() {
			// The user's own edit that has never left this store is shown, rather than left out for fear of a copy of the store.
			// That counts on this sync to send it, which it cannot if the edit waits for another user.
			b.leftOut = max(t.lastSent(name, b.doubted), b.lastAbsent, b.lastWaiting)
			b.doubted = b.leftOut
			t.saveBase(name, b)
		}
	}
}

// lastSent returns the number of a record's last edit, up to a number, that has left this store and has no answer.
func (t *tx) lastSent(name device.RecordName, through int64) int64 {
	const query = "SELECT max(number) FROM edits INDEXED BY edits_by_id WHERE " + ofRecord +
		" AND settled = 0 AND position IS NULL AND (upload IS NOT NULL OR hops > 0) AND number <= ?"
	return t.number(query, name, through)
}

func sameRecord(a, b record.Record) bool { return a.Key == b.Key && string(a.Body) == string(b.Body) }

// Doubts implements device.Store.
func (s *Store) Doubts() (doubts []device.Doubt, err error) {
	err = s.read(func(t *tx) {
		const own = `SELECT b.region, b.type, b.id, max(number), b.epoch, b.position FROM bases b CROSS JOIN edits e INDEXED BY edits_by_id USING (region, type, id)
			WHERE settled = 0 AND e.position IS NULL AND op IN (?, ?) AND author = ? AND number <= doubted GROUP BY b.region, b.type, b.id`
		for r := range t.rows(own, int(pb.Edit_ADD), int(pb.Edit_APPEND), t.user) {
			shown := device.Group{Epoch: r.unsigned(4), Position: record.Position(r.unsigned(5))}
			doubts = append(doubts, device.Doubt{Table: r.name(0).Table, Edit: r.ColumnInt64(3), Shown: shown})
		}
	})
	return doubts, err
}

// AbsentDoubts implements device.Store.
func (s *Store) AbsentDoubts() (doubts []device.AbsentDoubt, err error) {
	err = s.read(func(t *tx) {
		for _, name := range t.names("SELECT region, type, id FROM bases") {
			if b := t.baseOf(name, t.copies(name)); b != nil && b.absent != nil {
				doubts = append(doubts, device.AbsentDoubt{RecordName: name, Calls: b.absent})
			}
		}
	})
	return doubts, err
}

// EndDoubts implements device.Store.
func (s *Store) EndDoubts(names []device.RecordName) error {
	return s.write(lazy, func(t *tx) {
		for _, name := range names {
			sent := t.lastSent(name, t.number("SELECT left_out FROM bases WHERE "+ofRecord, name))
			t.exec("UPDATE bases SET doubted = ?, left_out = ? WHERE "+ofRecord, sent, sent, name)
			t.recompute(name)
		}
	})
}

// mendDoubts gives a base to each record that an earlier format left as it was, or hid, for an add in doubt.
func (t *tx) mendDoubts() {
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_unanswered WHERE position IS NULL") {
		if !t.hasUnansweredAdd(name) {
			continue
		}
		shown, copies := t.current(name)
		if laid, _, _ := t.overlay(name, copies, math.MaxInt64); !sameRecord(shown, laid) {
			t.saveBase(name, &base{copied: copied{Record: shown}, doubted: t.lastEdit(), includes: t.lastEdit()})
			t.recompute(name)
		}
	}
}
