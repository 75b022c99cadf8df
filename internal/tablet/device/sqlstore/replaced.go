package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// A commit gathers the rows that it replaces, and then adds what it has done to their records' pasts.

// formerRow is a record before the commit, or none.
type formerRow struct {
	record.Record
	stage *device.Stage // that has found it so
}

// noteFormer keeps a record's first row. One that has changed groups may have arrived in an earlier stage.
func (a *applier) noteFormer(id string, r record.Record) {
	if known, found := a.former[id]; !found || !known.Exists() && known.stage != a.stage {
		a.former[id] = formerRow{r, a.stage}
	}
}

// noteSnapshot comes before a snapshot replaces a range. If that is empty, one event stands for all that arrive.
func (a *applier) noteSnapshot(keys record.Range) {
	a.fresh = true
	for r := range a.rows("SELECT id, key, body FROM stored WHERE "+inRange+" AND layer = 0", a.table, keys) {
		a.noteFormer(r.ColumnText(0), record.Record{Key: r.key(1), Body: r.body(2)})
		a.fresh = false
	}
	if a.fresh {
		a.filled = append(a.filled, keys)
	}
	for id := range a.tangled(a.table, keys) { // the store's own create may have been deleted before any download has brought it
		if len(a.copies(device.RecordName{Table: a.table, ID: id})) == 0 {
			a.noteFormer(id, record.Record{})
		}
	}
}

// noteInserted is for each record of a snapshot or a log.
func (a *applier) noteInserted(id string, r record.Record) {
	if known, found := a.former[id]; found && sameRecord(known.Record, r) && !a.dirty[id] {
		delete(a.former, id)
	} else if !found && (!a.fresh || a.dirty[id] || a.successors.names(id)) {
		a.noteFormer(id, record.Record{})
	}
}

// notePasts comes before the commit's records are worked out again, while the edits that it has brought are still shown.
func (a *applier) notePasts(c *device.Commit) {
	if len(c.Apply) > 0 && a.table.Type != request.VerdictType {
		a.noteDownloads(c)
	}
	for _, keys := range c.Drop {
		a.noteRange(a.table, keys, versions.Forgotten)
	}
	if len(c.Drop) > 0 && a.number("SELECT count(*) FROM dropped") > mostDropped {
		a.boundRemoved("dropped", mostDropped*9/10)
	}
}

func (a *applier) noteDownloads(c *device.Commit) {
	when, requested, removed := a.tick(), ids{}, false
	// A download that goes no further than a problem's receipt holds only what that has told of.
	const answered = "SELECT min(number) FROM problems WHERE region = ? AND type = ? AND epoch = ? AND position >= ?"
	if goal := c.Apply[len(c.Apply)-1].Goal; when.Listed > 0 {
		if first := a.number(answered, a.table, goal.Epoch, goal.Position); first != 0 {
			when.Listed = min(when.Listed, first-1)
		}
	}
	for r := range a.rows("SELECT id FROM requested INDEXED BY requested_shown WHERE shown AND type = ?", a.table.Type) {
		id := r.ColumnText(0)
		requested[id] = true
		if key := a.inCopy(device.RecordName{Table: a.table, ID: id}).key(); key != "" && slices.ContainsFunc(a.filled, func(keys record.Range) bool { return keys.Contains(key) }) {
			a.noteFormer(id, record.Record{})
		}
	}
	for id, former := range a.former {
		name := device.RecordName{Table: a.table, ID: id}
		rows, d := a.copies(name), versions.Download{Before: former.Record}
		if len(rows) > 0 && !rows[0].departed {
			d.After = rows[0].Record
		}
		brings := func(s *device.Stage) bool { return s.Goal.Range.Contains(d.After.Key) }
		if !d.Before.Exists() && d.After.Exists() && !slices.ContainsFunc(c.Apply, brings) { // it has only passed through this commit's groups
			continue
		}
		group, _ := c.Table.Groups.Covering(d.Before.Key)
		if !d.Before.Exists() && len(rows) > 1 { // it has come from a group that is behind
			d.Before, group = rows[1].Record, rows[1].group
		}
		key := d.Before.Key
		if key == "" && former.stage.HasSnapshot {
			key = d.After.Key
		}
		past := a.past(name, key)
		succeeded := d.After.Exists() && (d.Before.Exists() || past.HasHadRecord()) && a.bringsSuccessor(name, rows[0], c.Table.Groups, group)
		d.Expected, d.Restored = d.Before, group.Epoch < former.stage.Goal.Epoch
		if a.dirty[id] {
			past = a.withOwnEdits(name, &d, past, group, former.stage.Goal)
		}
		if requested[id] {
			a.withOwnRequests(name, &d)
		}
		if len(rows) > 0 && rows[0].departed && d.Expected.Exists() && d.Expected.Key != d.Before.Key {
			d.After = d.Expected // its own edit has taken it to a group that is still to come
		}
		if d.Own != nil || !sameRecord(d.Before, d.After) {
			past = past.After(d, when)
			if succeeded {
				past = past.Succeeded(when)
			} else if d.Expected.Exists() && d.Before.Exists() && !d.After.Exists() {
				past = past.Lost(group.Epoch, group.Position, when)
			}
			a.savePast(name, d.After.Key, past)
			removed = removed || !d.After.Exists()
		}
	}
	for _, keys := range a.filled {
		a.noteRange(a.table, keys, versions.Arrived)
	}
	if removed {
		a.boundRemoved("pasts", mostRemoved)
	}
}

// bringsSuccessor reports whether a row's record has taken its id since the groups that the commit replaces, other than by the store's own edit.
func (a *applier) bringsSuccessor(name device.RecordName, row copied, before device.Groups, left device.Group) bool {
	at := max(a.successors.bySum[wire.IDSum(name.ID)], a.successors.any)
	if at == 0 || at > row.group.Position {
		return false
	}
	if left.Epoch == 0 {
		left, _ = before.Covering(row.Key)
	}
	own := a.number("SELECT 1 FROM edits WHERE "+ofRecord+" AND "+mayReplace+" AND op != ? AND epoch = ? AND position >= ?", name, int(pb.Edit_DELETE), row.group.Epoch, at)
	return own == 0 && !left.Holds(row.group.Epoch, at)
}

// withOwnEdits gives a download the edits that it has brought. It returns the record's past, which a move brings from its source.
func (a *applier) withOwnEdits(name device.RecordName, d *versions.Download, past versions.Past, before, after device.Group) versions.Past {
	expected, got := editing{whole: d.Expected}, editing{whole: d.After}
	if rows := a.copies(name); len(rows) > 0 && !rows[0].departed {
		after = rows[0].group
	}
	for _, e := range a.history(name).rows {
		switch was, is := d.Before.Exists() && e.heldBy(before), e.heldBy(after); {
		case was && !is && e.Op >= 0: // a restore has lost it, and reads go on showing it
			got.lay(e.Edit.Edit)
		case !is && e.Region == name.Region && !d.Before.Exists() && (e.Op == pb.Edit_MOVE || e.Op == pb.Edit_DELETE): // likewise, so its record is back
			past = past.NotRemoved()
		case was || !is || e.Region != name.Region:
		case e.Op == opArrival && e.moving != nil:
			source := a.sourceOfArrival(e)
			expected.set(record.Record{Key: e.key, Body: e.moving})
			past, d.Before, d.Own = a.past(source, a.inCopy(source).key()).MovedHere(a.tick()), expected.record(), []*pb.Edit{}
		case e.Op == pb.Edit_MOVE:
			expected.set(record.Record{})
			d.Own = append(d.Own, e.Edit.Edit)
		case e.Op >= 0:
			expected.lay(e.Edit.Edit)
			d.Own = append(d.Own, e.Edit.Edit)
		}
	}
	d.Expected, d.After = expected.record(), got.record()
	return past
}

func (t *tx) sourceOfArrival(arrival *editRow) device.RecordName {
	for _, move := range t.edits("number = ?", arrival.number-1) {
		return move.name()
	}
	return arrival.name()
}

func (a *applier) withOwnRequests(name device.RecordName, d *versions.Download) {
	expected := editing{whole: d.Expected}
	lacked, _ := a.sortRequests(name, d.Before)
	still, _ := a.sortRequests(name, d.After)
	for _, e := range lacked {
		if !slices.ContainsFunc(still, func(other lackedEdit) bool { return other.number == e.number }) || e.Op == pb.Edit_DELETE && !d.After.Exists() {
			expected.lay(e.Edit)
			d.Own = append(d.Own, e.Edit)
		}
	}
	d.Expected = expected.record()
}

// noteNeverArrived is for a record that was kept in view, and has arrived nowhere.
func (t *tx) noteNeverArrived(name device.RecordName, last record.Record) {
	past, d := t.past(name, ""), versions.Download{Before: last, Expected: last}
	if past.EndsRemoved() {
		return
	}
	for _, e := range t.edits(ofRecord+" AND "+isShown+" AND position IS NOT NULL AND op IN (?, ?)", name, int(pb.Edit_DELETE), int(pb.Edit_MOVE)) {
		d.Own, d.Expected = []*pb.Edit{e.Edit.Edit}, record.Record{}
	}
	t.savePast(name, "", past.After(d, t.tick()))
}
