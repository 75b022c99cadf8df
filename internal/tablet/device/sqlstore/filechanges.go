package sqlstore

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// A sync has to know which attachments the records name, without reading the records. So an index has those that name any,
// and each write that changes what a record names notes that record.

const (
	// The column is record.MayNameFiles of the body. An index that called a function would make SQLite keep a journal for each statement.
	filesIndex = `ALTER TABLE stored ADD with_files INTEGER NOT NULL DEFAULT 0;
		CREATE INDEX stored_with_files ON stored (region, type, key) WHERE with_files;`
	// unflaggedSetting is there while rows of an earlier format may lack their with_files.
	unflaggedSetting = "unflagged"

	// keptFileChanges bounds the notes. A caller that is further behind goes through the index.
	keptFileChanges = 8192
)

// flagFiles ends a migration. It may rewrite most rows, so it takes small transactions, which fit a full disk.
func (s *Store) flagFiles() error {
	var more bool
	err := s.read(func(t *tx) { t.setting(unflaggedSetting, &more) })
	for last := int64(0); more && err == nil; {
		room := s.batch()
		err = s.write(lazy, func(t *tx) {
			var rowids []int64
			for r := range t.rows("SELECT rowid, body FROM stored WHERE rowid > ? AND NOT with_files ORDER BY rowid", last) {
				if body := r.ColumnRawBlob(1); record.MayNameFiles(body) {
					last, room = r.ColumnInt64(0), room-int64(len(body))-pageSize
					rowids = append(rowids, last)
				}
				if room <= 0 {
					break
				}
			}
			for _, rowid := range rowids {
				t.exec("UPDATE stored SET with_files = 1 WHERE rowid = ?", rowid)
			}
			more = room <= 0
			if !more {
				t.exec("DELETE FROM settings WHERE name = ?", unflaggedSetting)
			}
		})
	}
	return err
}

// A FileMark is a point in the sequence of notes. The zero mark is before all that are kept.
// Only the last one outlives an opening. Each opening counts from a random number, so that no mark fits another history of the store.
type FileMark uint64

const fileMarkSetting = "file_mark"

type fileChanges struct {
	inherited     FileMark // stands for opened
	opened, first FileMark // the marks before this opening's notes, and before names
	names         []device.RecordName
}

func (c *fileChanges) mark() FileMark {
	if len(c.names) == 0 {
		return c.inherited
	}
	return c.first + FileMark(len(c.names))
}

func (t *tx) loadFileMark() {
	start := FileMark(rand.Uint64N(1<<62) + 1)
	t.fileChanges = fileChanges{inherited: start, opened: start, first: start}
	t.setting(fileMarkSetting, &t.fileChanges.inherited)
	t.notedFiles = true
}

// saveFileMark ends a transaction. One that comes before loadFileMark, such as a repair, leaves the store without a mark.
func (t *tx) saveFileMark() {
	if t.fileChanges.opened == 0 {
		t.exec("DELETE FROM settings WHERE name = ?", fileMarkSetting)
	} else if t.notedFiles {
		t.saveSetting(fileMarkSetting, t.fileChanges.mark())
	}
}

func (t *tx) noteFiles(name device.RecordName) {
	c := &t.fileChanges
	if len(c.names) == 2*keptFileChanges {
		c.first, c.names = c.first+keptFileChanges, slices.Delete(c.names, 0, keptFileChanges)
	}
	name.ID = strings.Clone(name.ID) // it may be part of a whole chunk
	c.names, t.notedFiles = append(c.names, name), true
}

// noteFilesOf notes those of some rows that name files.
func (t *tx) noteFilesOf(rows string, args ...any) {
	for r := range t.rows("SELECT region, type, key FROM stored "+rows+" AND with_files", args...) {
		t.noteFiles(device.RecordName{Table: r.table(0), ID: r.key(2).ID()})
	}
}

func (t *tx) noteFilesIn(table record.Table, keys record.Range) {
	t.noteFilesOf("INDEXED BY stored_with_files WHERE "+inRange, table, keys)
}

// noteShownFiles notes a record if it is about to be shown with other files, or at another place.
func (t *tx) noteShownFiles(name device.RecordName, copies []copied, next record.Record, layer int) {
	if layer == layerCopy {
		next = record.Record{}
		if len(copies) > 0 {
			next = copies[0].Record
		}
	}
	names, named, differs := record.MayNameFiles(next.Body), false, false
	for r := range t.rows("SELECT key, body FROM stored INDEXED BY stored_by_id WHERE "+ofRecord+" AND shown AND with_files", name) {
		named, differs = true, differs || r.key(0) != next.Key || !sameFiles(r.ColumnRawBlob(1), next.Body)
	}
	// Outside the needs, a record leaves the view when its edits are saved.
	if differs || names && (!named || !t.overlayState.needed(name.Table, next.Key)) {
		t.noteFiles(name)
	}
}

func sameFiles(a, b record.Body) bool {
	references := func(body record.Body) (values [][]byte) {
		if !record.MayNameFiles(body) {
			return nil
		}
		for f := range body.Fields() {
			if record.MayNameFiles(f.Value) {
				values = append(values, []byte{byte(f.Kind)}, f.Value)
			}
		}
		return values
	}
	return slices.EqualFunc(references(a), references(b), bytes.Equal)
}

// FileChanges returns the records that may name other files than they did at a mark, each once, and the present mark.
// If the mark is too old, known is false, and any record may have changed.
func (s *Store) FileChanges(since FileMark) (names []device.RecordName, now FileMark, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.fileChanges
	now = c.mark()
	if since == c.inherited {
		since = c.opened
	}
	if since < c.first || since > c.first+FileMark(len(c.names)) {
		return nil, now, false
	}
	seen := map[device.RecordName]bool{}
	for _, name := range c.names[since-c.first:] {
		if !seen[name] {
			seen[name], names = true, append(names, name)
		}
	}
	return names, now, true
}

// RecordsNamed visits those of these records that the app sees. visit must not call the store, or keep the body.
func (s *Store) RecordsNamed(names []device.RecordName, visit func(record.Table, record.Record)) error {
	for some := range slices.Chunk(names, rowsAtOnce) { // an edit may be waiting
		err := s.read(func(t *tx) {
			for _, name := range some {
				for r := range t.rows("SELECT key, fields FROM records WHERE "+ofRecord, name) {
					visit(name.Table, record.Record{Key: r.key(0), Body: r.ColumnRawBlob(1)})
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RecordsWithFiles visits the records that the app sees and that may name files, by table and key, as of one moment.
// It reads no others, and holds up no edit. visit must not keep the body.
func (s *Store) RecordsWithFiles(ctx context.Context, visit func(record.Table, record.Record)) error {
	const query = `SELECT region, type, key, fields FROM (SELECT region, type, key FROM stored INDEXED BY stored_with_files WHERE with_files)
		CROSS JOIN records USING (region, type, key)`
	r, err := s.newReader()
	if err != nil {
		return err
	}
	defer r.Close()
	ctx, release := s.untilClose(ctx)
	defer release()
	return r.call(ctx, func() error {
		stmt, _, err := r.conn.Prepare(query)
		if err != nil {
			return err
		}
		defer stmt.Close()
		for found := (row{Stmt: stmt}); stmt.Step(); {
			visit(found.table(0), record.Record{Key: found.key(2), Body: found.ColumnRawBlob(3)})
		}
		return stmt.Err()
	})
}
