package sqlstore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
)

// tx is a transaction on the store's one writing connection. After its first failure it does nothing, so callers check once.
type tx struct {
	*Store
	err          error
	overlayState overlayState          // the needs and groups as the transaction leaves them
	changed      map[record.Table]bool // what the app can see of these has changed
	notedFiles   bool
	reached      versions.Moment // if it has events; see pasts.go
	queuedBefore backlog
	rowsBefore   map[int64]indexedRow // by rowid, the changed rows as the search indexes still have them
	redrawn      map[device.RecordName]bool
	spared       map[device.RecordName]bool // see sparing.go
	outlived     map[record.Sequence]bool   // see hasOutlived
	untold       []int64                    // see parkUntold
}

// overlayState is what the overlay must know of the engine's state.
type overlayState struct {
	needs  device.Coverage
	groups func(record.Table) device.Groups
}

func (v overlayState) needed(table record.Table, key record.Key) bool {
	_, needed := v.needs[table].Covering(key)
	return needed
}

// mode says what a transaction needs.
type mode int

const (
	lazy     mode = 0         // it is atomic and in order, and survives the process
	durable  mode = 1 << iota // it also survives a power cut
	grows                     // it adds the app's data, which must leave room for receipts
	download                  // it adds the server's, which must leave room for the app's
	readOnly
)

func (s *Store) read(work func(*tx)) error { return s.write(readOnly, work) }

func (s *Store) write(mode mode, work func(*tx)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil || s.erasing {
		return ErrClosed
	}
	t := &tx{Store: s, overlayState: overlayState{s.needs, func(table record.Table) device.Groups { return s.groups[table] }}}
	t.outlived = map[record.Sequence]bool{}
	user := s.user
	t.queuedBefore = s.queued
	if mode&durable != 0 {
		s.keepSpare()
	}
	if mode != readOnly {
		defer s.spare.Lend(mode&(grows|download) == 0)()
		defer s.restamp()() // a commit may end with a checkpoint
	}
	short, err := t.run(mode, work)
	committed := s.committed
	s.committed = nil
	if errors.Is(err, dbfile.ErrPanicked) {
		_ = s.disconnect() // that undoes the transaction
		err = errors.Join(err, s.connectWriter())
	}
	err = s.explain(err)
	if err != nil {
		s.queued = t.queuedBefore
	}
	if short || errors.Is(err, device.ErrDiskFull) {
		s.emptyLog()
	}
	if s.queued.refusalRoom() > t.queuedBefore.refusalRoom() {
		s.keepSpare()
	}
	if err != nil {
		s.user, s.filling = user, nil
		clear(s.openBases)
		return err
	}
	if t.reached != 0 {
		s.reads.Reach(t.reached)
	}
	if committed != nil {
		committed()
	}
	for table := range t.changed {
		s.options.Changed(table)
	}
	return nil
}

// run reports whether the disk is short of space.
func (t *tx) run(mode mode, work func(*tx)) (short bool, err error) {
	defer dbfile.Catch(&err)
	if sync := mode&durable != 0; sync != t.syncing && mode != readOnly {
		level := map[bool]string{true: "FULL", false: "NORMAL"}[sync]
		if err := t.conn.Exec("PRAGMA synchronous = " + level); err != nil {
			return false, err
		}
		t.syncing = sync
	}
	if mode == readOnly {
		t.exec("BEGIN")
	} else {
		// A query's connection can hold the write lock for a moment, and so can a killed app. SQLite waits for it only before the first read.
		t.exec("BEGIN IMMEDIATE")
		t.followRows()
	}
	if t.err == nil {
		work(t)
		t.finishRedrawing()
	}
	if mode != readOnly {
		t.checkInvariant()
		t.updateSearchIndexes()
		t.saveFileMark()
		short = t.checkRoom(mode)
	}
	committing := t.err == nil && mode != readOnly
	t.exec("COMMIT")
	if t.err != nil && !t.conn.GetAutocommit() {
		_ = t.conn.Exec("ROLLBACK") // the first failure is the one to report
	}
	if t.err != nil && committing {
		return short, errors.Join(t.err, dbfile.Disown(t.conn))
	}
	return short, t.err
}

func (t *tx) fail(err error) { t.err = cmp.Or(t.err, err) }

func (t *tx) touch(table record.Table) {
	if t.changed == nil {
		t.changed = map[record.Table]bool{}
	}
	t.changed[table] = true
}

// rows runs a statement. A record.Table fills two parameters, and so does a record.Range. A device.RecordName fills three.
func (t *tx) rows(query string, args ...any) iter.Seq[row] {
	return func(yield func(row) bool) {
		stmt := t.prepare(query, args)
		if t.err != nil {
			return
		}
		for t.err == nil && stmt.Step() && yield(row{stmt, t}) {
		}
		t.fail(cmp.Or(stmt.Err(), stmt.Reset(), stmt.ClearBindings()))
	}
}

func (t *tx) exec(query string, args ...any) {
	if stmt := t.prepare(query, args); t.err == nil {
		// A kept statement would hold on to a copy of its last values.
		t.fail(cmp.Or(stmt.Exec(), stmt.ClearBindings()))
	}
}

// number returns a query's first value, or 0.
func (t *tx) number(query string, args ...any) int64 {
	for r := range t.rows(query, args...) {
		return r.ColumnInt64(0)
	}
	return 0
}

func (t *tx) prepare(query string, args []any) *sqlite3.Stmt {
	stmt := t.statements[query]
	if stmt == nil && t.err == nil {
		stmt, _, t.err = t.conn.PrepareFlags(query, sqlite3.PREPARE_PERSISTENT)
		if t.err == nil {
			t.statements[query] = stmt
		}
	}
	for i, n := 0, 1; i < len(args) && t.err == nil; i, n = i+1, n+1 {
		switch v := args[i].(type) {
		case record.Table:
			t.err = cmp.Or(stmt.BindText(n, v.Region), stmt.BindText(n+1, v.Type))
			n++
		case device.RecordName:
			t.err = cmp.Or(stmt.BindText(n, v.Region), stmt.BindText(n+1, v.Type), stmt.BindText(n+2, v.ID))
			n += 2
		case record.Range:
			t.err = cmp.Or(stmt.BindBlob(n, blob(v.Low)), stmt.BindBlob(n+1, blob(cmp.Or(v.High, aboveAll))))
			n++
		default:
			t.err = bind(stmt, n, v)
		}
	}
	return stmt
}

// aboveAll stands for no upper bound: keys are UTF-8, which has no such byte.
const aboveAll record.Key = "\xff"

// blob is never nil, which would bind NULL.
func blob[S ~string | ~[]byte](s S) []byte {
	if len(s) == 0 {
		return []byte{}
	}
	return []byte(s)
}

// asJSON marks a value to be stored as JSON text.
type asJSON struct{ value any }

func bind(stmt *sqlite3.Stmt, n int, value any) error {
	switch v := value.(type) {
	case nil:
		return stmt.BindNull(n)
	case string:
		return stmt.BindText(n, v)
	case bool:
		return stmt.BindBool(n, v)
	case int:
		return stmt.BindInt(n, v)
	case int64:
		return stmt.BindInt64(n, v)
	case uint64:
		return stmt.BindInt64(n, int64(v))
	case record.GroupID:
		return stmt.BindInt64(n, int64(v))
	case record.Version:
		return stmt.BindInt64(n, int64(v))
	case record.Position:
		return stmt.BindInt64(n, int64(v))
	case record.Sequence:
		return stmt.BindInt64(n, int64(v))
	case record.Key:
		return stmt.BindBlob(n, blob(v))
	case record.Body:
		return stmt.BindBlob(n, blob(v))
	case []byte:
		return stmt.BindBlob(n, blob(v))
	case asJSON:
		return stmt.BindJSON(n, v.value)
	case proto.Message:
		data, err := proto.Marshal(v)
		return cmp.Or(err, stmt.BindBlob(n, blob(data)))
	}
	return fmt.Errorf("cannot store a %T", value)
}

// row is a statement's current row.
type row struct {
	*sqlite3.Stmt
	tx *tx
}

func (r row) table(i int) record.Table {
	return record.Table{Region: r.ColumnText(i), Type: r.ColumnText(i + 1)}
}

func (r row) name(i int) device.RecordName {
	return device.RecordName{Table: r.table(i), ID: r.ColumnText(i + 2)}
}

func (r row) key(i int) record.Key  { return record.Key(r.ColumnRawBlob(i)) }
func (r row) null(i int) bool       { return r.ColumnType(i) == sqlite3.NULL }
func (r row) unsigned(i int) uint64 { return uint64(r.ColumnInt64(i)) }
func (r row) json(i int, into any)  { r.tx.fail(json.Unmarshal(r.ColumnRawText(i), into)) }

// message takes a value that does not decode for damage. A page of zeros passes its checksum.
func (r row) message(i int, into proto.Message) {
	if err := decode(r.ColumnRawBlob(i), into); err != nil {
		r.tx.fail(errors.Join(sqlite3.CORRUPT, err))
	}
}

// body is nil only for NULL.
func (r row) body(i int) record.Body {
	if r.null(i) {
		return nil
	}
	return r.ColumnBlob(i, []byte{})
}

func (r row) keys(i int) record.Range {
	keys := record.Range{Low: r.key(i), High: r.key(i + 1)}
	if keys.High == aboveAll {
		keys.High = ""
	}
	return keys
}
