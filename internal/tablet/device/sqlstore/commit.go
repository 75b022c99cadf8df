package sqlstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

const (
	inRange = "region = ? AND type = ? AND key >= ? AND key < ?"
	ofStage = "region = ? AND type = ? AND number = ?"
)

// Commit implements device.Store.
func (s *Store) Commit(c *device.Commit) error {
	s.staging.Lock()
	defer s.staging.Unlock()
	err := s.commit(c)
	if err == nil && len(c.Apply)+len(c.Drop) > 0 {
		s.saveFirstReads()
	}
	if err == nil && slices.ContainsFunc(c.Unstage, func(group record.GroupID) bool { return s.buffer.is(c.Table.Name, group) }) {
		s.dropBuffer()
	}
	return err
}

func (s *Store) commit(c *device.Commit) error {
	mode := download
	if len(c.Apply) == 0 {
		mode = lazy
		if err := s.discard(c); err != nil {
			return err
		}
	}
	if c.Purge {
		defer s.forgetDeleted()
	}
	err := s.commitKeeping(mode, c, nil)
	// Which records leave shows only once the parts are applied, and by then their rows are gone.
	if leaving, ok := errors.AsType[leavingError](err); ok {
		return s.commitKeeping(mode, c, ids(leaving))
	}
	return err
}

// commitKeeping leaves these records in view. If it is given none and some would go, it fails with a leavingError.
func (s *Store) commitKeeping(mode mode, c *device.Commit, leaving ids) error {
	write := s.write
	if len(c.Apply) == 0 {
		write = s.writeSparing
	}
	return write(mode, func(t *tx) {
		staying := t.toKeep(c)
		maps.Copy(staying, leaving)
		departures := t.departures(c.Table.Name, staying)
		table, after, before := c.Table.Name, c.After(), t.overlayState.groups
		a := &applier{tx: t, table: table, dirty: ids{}, successors: t.successions(table), former: map[string]formerRow{}, models: s.models.of(c.Table.Models)}
		for _, g := range append(c.Add[:len(c.Add):len(c.Add)], c.Remove...) {
			maps.Copy(a.dirty, t.tangled(table, g.Range))
		}
		var edited ids
		var rowless []departure
		if !c.Purge {
			edited, rowless = t.edited(table, a.dirty, after)
		}
		t.overlayState.groups = func(other record.Table) device.Groups {
			if other == table {
				return after
			}
			return before(other)
		}
		if len(c.Apply) > 0 && !after.Whole() && leaving == nil {
			a.removed = ids{}
		}
		for _, stage := range c.Apply {
			a.apply(stage)
		}
		for _, keys := range c.Drop {
			if a.removed != nil { // such a row may hide an older one
				maps.Copy(a.removed, t.tangledCopies(table, keys))
			}
			a.forgetPasts(inRange+" AND layer = 0 AND NOT tangled", table, keys)
			a.clear(keys)
		}
		unseen := t.unseen(table, a.removed, c.Add)
		for id := range edited {
			if leaving == nil && len(t.copies(device.RecordName{Table: table, ID: id})) == 0 {
				unseen[id] = true
			}
		}
		if len(unseen) > 0 {
			t.fail(leavingError(unseen))
			return
		}
		for _, d := range rowless {
			if len(t.copies(d.name)) == 0 {
				departures, edited[d.name.ID] = append(departures, d), true
			}
		}
		t.keepInView(departures)
		a.notePasts(c)
		maps.Copy(a.dirty, staying)
		t.dropDeparted(table, after.Whole(), a.dirty, edited)
		for _, g := range c.Remove {
			t.exec("DELETE FROM groups WHERE region = ? AND type = ? AND low = ?", table, g.Range.Low)
		}
		for _, g := range c.Add {
			t.saveGroup(table, g)
		}
		for _, group := range c.Unstage {
			t.exec("DELETE FROM stages WHERE "+ofStage, table, group)
			t.exec("DELETE FROM staged WHERE "+ofStage, table, group)
		}
		if len(c.Apply) > 0 || len(c.Drop) > 0 && !c.Purge {
			t.noteDownload(table)
		}
		if c.Purge {
			t.purge(c, a.dirty)
		} else {
			t.refresh(table, a.dirty)
		}
		s.committed = func() {
			s.groups[table] = after
			if c.Purge {
				delete(s.groups, table)
			}
		}
	})
}

// applier changes one table's copy.
type applier struct {
	*tx
	table   record.Table
	dirty   ids // whose shown row must be worked out again
	removed ids // that may have left their group; nil if nobody asks
	models  wire.Models

	digestChange uint64 // by the log that is being replayed

	// replaced.go explains these.
	successors successions
	former     map[string]formerRow // by id
	filled     []record.Range
	stage      *device.Stage // that is being applied
	fresh      bool          // its snapshot is filling an empty range
}

func (a *applier) apply(stage *device.Stage) {
	data, keys := a.stagedBytes(a.table, stage, a.buffer), stage.Goal.Range
	var digest uint64
	var err error
	a.stage = stage
	if stage.HasSnapshot {
		a.noteSnapshot(keys)
		a.noteRemoved(keys, true)
		a.clear(keys)
		digest, err = a.load(keys, data[:stage.SnapshotSize])
		a.noteRemoved(keys, false)
	}
	defer func() { a.fresh = false }()
	if log := data[stage.SnapshotSize:]; err == nil && (len(log) > 0 || !stage.HasSnapshot) {
		a.digestChange = 0
		err = a.replay(keys, log)
		digest = a.digestAfter(stage, digest, a.digestChange)
	}
	if err == nil && digest != stage.Goal.Digest {
		err = fmt.Errorf("its digest is %016x, not %016x", digest, stage.Goal.Digest)
	}
	if err != nil {
		a.fail(fmt.Errorf("group %d at version %d: %w: %w", stage.Goal.ID, stage.Goal.Version, device.ErrMismatch, err))
	}
}

// noteRemoved adds the ids in a range to those that are removed, or takes them off.
func (a *applier) noteRemoved(keys record.Range, removed bool) {
	if a.removed == nil || !removed && len(a.removed) == 0 {
		return
	}
	for r := range a.rows("SELECT id FROM stored WHERE "+inRange+" AND layer = 0", a.table, keys) {
		if removed {
			a.removed[r.ColumnText(0)] = true
		} else {
			delete(a.removed, r.ColumnText(0))
		}
	}
}

// draft is a record on its way through a log.
type draft struct {
	record.Record
	rowid   int64 // 0 if the copy has no such record
	key     record.Key
	body    record.Body    // as the copy has it, if that names files
	patches record.Patches // still to be applied
}

// replay applies a log to the records in a range. A record that changes many times is read and written once.
func (a *applier) replay(keys record.Range, log []byte) error {
	const mostBytes = 8 << 20
	drafts, size := map[string]*draft{}, 0
	err := wire.ReadOwnBlocks(log, a.models, a.ownValue(a.table), func(updates []record.Update) error {
		for _, u := range updates {
			d := drafts[u.ID]
			if d == nil {
				d = a.read(keys, u.ID)
				drafts[u.ID] = d
				size += d.Size()
			}
			size += u.Size()
			if u.Op == record.Patch {
				d.patches.Add(u.Body)
			} else {
				d.Record, d.patches = u.Apply(d.Record), record.Patches{}
			}
		}
		if size > mostBytes {
			size = 0
			return a.save(keys, drafts)
		}
		return a.err
	})
	if err != nil {
		return err
	}
	return a.save(keys, drafts)
}

func (a *applier) read(keys record.Range, id string) *draft {
	d := new(draft)
	for r := range a.rows("SELECT rowid, key, body, tangled FROM stored INDEXED BY stored_by_id WHERE "+inRange+" AND id = ? AND layer = 0", a.table, keys, id) {
		*d = draft{Record: record.Record{Key: r.key(1), Body: r.body(2)}, rowid: r.ColumnInt64(0), key: r.key(1)}
		a.digestChange -= d.Hash()
		if record.MayNameFiles(d.Body) {
			d.body = r.body(2)
		}
		if r.ColumnBool(3) {
			a.dirty[id] = true
		}
	}
	if !a.fresh {
		a.noteFormer(id, d.Record)
	}
	return d
}

// save writes the drafts and forgets them.
func (a *applier) save(keys record.Range, drafts map[string]*draft) error {
	defer clear(drafts)
	for id, d := range drafts {
		a.touch(a.table)
		d.Body = d.patches.Apply(d.Body, nil)
		if d.Exists() {
			a.digestChange += d.Hash()
		}
		if d.body != nil && d.Key != d.key || !sameFiles(d.body, d.Body) {
			a.noteFiles(device.RecordName{Table: a.table, ID: id})
		}
		if d.rowid != 0 && d.Key == d.key {
			a.exec("UPDATE stored SET body = ?, with_files = ? WHERE rowid = ?", d.Body, record.MayNameFiles(d.Body), d.rowid)
			continue
		}
		if d.rowid != 0 {
			a.exec("DELETE FROM stored WHERE rowid = ?", d.rowid)
			if a.removed != nil {
				a.removed[d.key.ID()] = true
			}
		}
		if d.Exists() {
			if err := a.insert(keys, []record.Record{d.Record}); err != nil {
				return err
			}
		}
	}
	return a.err
}

func (a *applier) clear(keys record.Range) {
	maps.Copy(a.dirty, a.tangled(a.table, keys))
	a.noteFilesIn(a.table, keys)
	a.exec("DELETE FROM stored WHERE "+inRange+" AND layer = 0", a.table, keys)
	if a.conn.Changes() > 0 {
		a.touch(a.table)
	}
}

// Records visits the records of a table that has no edits, each once and in key order. visit must not call the store.
func (s *Store) Records(table record.Table, visit func(record.Record) error) error {
	return s.visit("shown", table, record.Range{}, visit)
}

// Copy visits the records that the device holds in a range, in key order, without the overlay and whether needed or not.
// visit must not call the store.
func (s *Store) Copy(table record.Table, keys record.Range, visit func(record.Record) error) error {
	return s.visit("layer = 0", table, keys, visit)
}

// Keys returns where the copy has a record.
func (s *Store) Keys(name device.RecordName) (keys []record.Key, err error) {
	err = s.read(func(t *tx) {
		for r := range t.rows("SELECT key FROM stored INDEXED BY stored_by_id WHERE "+ofRecord+" AND layer = 0", name) {
			keys = append(keys, r.key(0))
		}
	})
	return keys, err
}

func (s *Store) visit(condition string, table record.Table, keys record.Range, visit func(record.Record) error) error {
	return s.read(func(t *tx) {
		for r := range t.rows("SELECT key, body FROM stored WHERE "+inRange+" AND "+condition+" ORDER BY key", table, keys) {
			t.fail(visit(record.Record{Key: r.key(0), Body: r.body(1)}))
		}
	})
}
