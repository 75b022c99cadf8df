package sqlstore

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// rowsAtOnce is how many records one statement inserts. Within a statement SQLite keeps its place in each index.
const rowsAtOnce = 64

func insertRows(n int) string {
	const row = "(?1, ?2, ?, ?, 0, 1, 0, ?, ?)"
	// OR FAIL spares a journal for undoing the statement alone: the whole transaction is undone anyway.
	return "INSERT OR FAIL INTO stored VALUES " + row + strings.Repeat(", "+row, n-1)
}

var insertOne, insertMany = insertRows(1), insertRows(rowsAtOnce)

// filling holds the hashed ids of a table that had no copy when this opening began to download it.
// An id that is not among them is new, which spares a look-up for each record of a first sync.
type filling struct {
	table record.Table
	ids   map[uint64]struct{}
}

// note reports whether the table may have had the id before.
func (f *filling) note(table record.Table, id string) bool {
	if f == nil || f.table != table {
		return true
	}
	before := len(f.ids)
	f.ids[xxhash.Sum64String(id)] = struct{}{}
	return len(f.ids) == before
}

func (a *applier) beginFilling() {
	if a.filling != nil && a.filling.table == a.table || a.number("SELECT 1 FROM stored WHERE region = ? AND type = ? AND layer = 0", a.table) == 1 {
		return
	}
	a.filling = &filling{a.table, map[uint64]struct{}{}}
	for id := range a.tangled(a.table, record.Range{}) {
		a.filling.note(a.table, id)
	}
}

// load inserts a snapshot's records and returns their digest. Its chunks are decoded on another core meanwhile.
func (a *applier) load(keys record.Range, snapshot []byte) (digest uint64, err error) {
	a.beginFilling()
	chunks, stop := make(chan []record.Record, 4), make(chan struct{})
	var decodeErr error
	go func() {
		defer close(chunks)
		var batch []record.Record // a chunk alone may not fill a statement
		size := 0
		decodeErr = wire.ReadChunks(snapshot, a.models, func(records []record.Record) error {
			for _, r := range records {
				digest, batch, size = digest+r.Hash(), append(batch, r), size+r.Size()
				if size < batchBytes || len(batch)%rowsAtOnce != 0 && size < 8*batchBytes {
					continue
				}
				select {
				case chunks <- batch:
					batch, size = make([]record.Record, 0, len(batch)), 0
				case <-stop:
					return errors.New("stopped")
				}
			}
			return nil
		})
		chunks <- batch
	}()
	func() {
		defer func() {
			close(stop)
			for range chunks { //nolint:revive // waits for the decoder
			}
		}()
		for records := range chunks {
			err = a.insert(keys, records)
			if err != nil {
				return
			}
		}
	}()
	return digest, cmp.Or(err, decodeErr)
}

func (a *applier) insert(keys record.Range, records []record.Record) error {
	const known = `SELECT 1 FROM stored WHERE region = ?1 AND type = ?2 AND id = ?3
		UNION ALL SELECT 1 FROM edits WHERE region = ?1 AND type = ?2 AND id = ?3 AND settled = 0
		UNION ALL SELECT 1 FROM ` + shownFromAfar + " AND id = ?3"
	a.touch(a.table)
	// An app's index calls a function, which may fail. SQLite would then journal the pages of each statement that has several rows.
	together := len(records) >= rowsAtOnce && a.number("SELECT 1 FROM sqlite_schema WHERE name GLOB '"+indexPrefix+"*'") == 0
	for len(records) > 0 && a.err == nil {
		query, n := insertOne, 1
		if together && len(records) >= rowsAtOnce {
			query, n = insertMany, rowsAtOnce
		}
		args := append(make([]any, 0, 1+4*n), a.table)
		for _, r := range records[:n] {
			id := r.Key.ID()
			if !keys.Contains(r.Key) {
				return fmt.Errorf("record %q lies outside the group", id)
			}
			if a.filling.note(a.table, id) && a.number(known, a.table, id) == 1 {
				a.dirty[id] = true
			}
			a.noteInserted(id, r)
			withFiles := record.MayNameFiles(r.Body)
			if withFiles {
				a.noteFiles(device.RecordName{Table: a.table, ID: id})
			}
			args = append(args, id, r.Key, r.Body, withFiles)
		}
		a.exec(query, args...)
		records = records[n:]
	}
	return a.err
}
