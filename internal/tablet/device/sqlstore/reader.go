package sqlstore

import (
	"bytes"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/base/eventloop"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/sqltext"
)

// The app's queries go through database/sql, over the small driver in this file. The SQLite library's own driver would let a query
// that runs out of memory panic the app, and would turn text that looks like a time into one.

// Each open query has a connection, which reserves address space for all the memory that it may use. 32-bit processors have little.
const (
	wide         = bits.UintSize / 64
	readerMemory = 48<<20 + wide*(1<<30-48<<20)
	maxReaders   = 16 + wide*(256-16)
)

// queries tracks the connections that read, so that closing the store can end them.
type queries struct {
	admission
	open context.Context
	end  context.CancelCauseFunc

	holdDeleted atomic.Bool // see forgetDeleted

	mu      sync.Mutex
	readers map[*reader]bool
}

// Query runs read-only SQL over the view "records". It sees one moment, and holds up no edit or sync. Closing the store ends it.
func (s *Store) Query(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	rows, err := s.admitQuery(ctx, query, args)
	if err != nil && s.queries.open.Err() != nil { // database/sql has an error of its own for that
		return nil, ErrClosed
	}
	return rows, err
}

// admitQuery returns rows that hold a place until they are closed.
func (s *Store) admitQuery(ctx context.Context, query string, args []any) (*sql.Rows, error) {
	if err := s.queries.enter(ctx, s.queries.open.Done()); err != nil {
		return nil, err
	}
	s.queries.beginWork() // it may have to open a connection
	defer s.queries.endWork()
	rows, err := s.readers.QueryContext(ctx, query, args...)
	if err != nil {
		s.queries.leave()
	}
	return rows, err
}

// endQueries closes every connection that reads, also beneath rows that the app has left open, so that none keeps a lock.
func (s *Store) endQueries() {
	s.queries.end(ErrClosed)
	s.queries.mu.Lock()
	open := slices.Collect(maps.Keys(s.queries.readers))
	s.queries.mu.Unlock()
	for _, r := range open {
		_ = r.Close() // it has written nothing
	}
	if s.readers != nil {
		_ = s.readers.Close()
	}
}

// connector opens the connections that read.
type connector struct{ *Store }

func (c connector) Driver() driver.Driver { return c }

func (c connector) Open(string) (driver.Conn, error) { return c.Connect(context.Background()) }

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	r, err := c.newReader()
	if err != nil {
		return nil, err
	}
	if err := r.call(ctx, r.restrict); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (s *Store) newReader() (*reader, error) {
	q := &s.queries
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.open.Err() != nil {
		return nil, ErrClosed
	}
	conn, err := s.file.ConnectReader(readerMemory)
	if err != nil {
		return nil, s.explain(err)
	}
	r := &reader{store: s, conn: conn, statements: map[string]*sqlite3.Stmt{}}
	q.readers[r] = true
	return r, nil
}

// reader is one connection that reads.
type reader struct {
	store        *Store
	broken       bool
	unrestricted bool                     // it runs the store's own statements
	statements   map[string]*sqlite3.Stmt // those that it has run
	hinted       bool                     // its query may read the view "unsynced"
	tables       []string                 // the file's, and its views, while there is a sight
	sight        *Sight                   // of its query

	mu   sync.Mutex
	conn *sqlite3.Conn // nil once it is closed
}

var errReadOnly = errors.New("only single queries are possible here")

func (r *reader) Prepare(string) (driver.Stmt, error) { return nil, errReadOnly }
func (r *reader) Begin() (driver.Tx, error)           { return nil, errReadOnly }
func (r *reader) IsValid() bool                       { return !r.broken }

func (r *reader) Close() error {
	q := &r.store.queries
	q.mu.Lock()
	delete(q.readers, r)
	q.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	conn := r.conn
	r.conn = nil
	return dbfile.Disconnect(conn)
}

// untilClose returns a context that also ends when the store is closed, and the function that releases it.
func (s *Store) untilClose(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.queries.open, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// call runs work that uses the connection, until ctx ends.
func (r *reader) call(ctx context.Context, work func() error) error {
	r.store.queries.beginWork()
	defer r.store.queries.endWork()
	err := func() (err error) {
		defer dbfile.Catch(&err)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.conn == nil {
			return ErrClosed
		}
		r.conn.SetInterrupt(eventloop.Yielding(ctx))
		return work()
	}()
	switch {
	case errors.Is(err, dbfile.ErrPanicked):
		r.broken = true
		return fmt.Errorf("the query needs more than %d MiB of memory; sort or group fewer and smaller columns: %w", readerMemory>>20, err)
	case errors.Is(err, sqlite3.INTERRUPT):
		return context.Cause(ctx)
	}
	return r.store.explain(err)
}

func (r *reader) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	result := &rows{reader: r}
	result.ctx, result.release = r.store.untilClose(ctx)
	r.store.noteRead(ctx)
	err := result.start(query, args)
	if err != nil {
		result.finish()
		return nil, err
	}
	return result, nil
}

// start prepares the app's own SQL first, for its errors and the names of its columns, and then again if it gets hints.
func (r *rows) start(query string, args []driver.NamedValue) error {
	h := &hinter{sql: query, args: args}
	var missing []sqlIndex
	err := r.call(r.ctx, func() (err error) {
		r.hinted = false
		if err := r.followSight(); err != nil {
			return err
		}
		r.stmt, err = r.prepare(query, args, 0)
		if err != nil {
			return err
		}
		for i := range r.stmt.ColumnCount() {
			r.columns = append(r.columns, r.stmt.ColumnName(i))
		}
		h.Query = sqltext.Parse(query)
		return r.forStore(func(t *tx) { missing = h.missingIndexes(t) })
	})
	if err != nil {
		return err
	}
	for _, x := range missing {
		r.store.awaitIndex(r.ctx, x)
	}
	return r.call(r.ctx, func() error {
		var hinted string
		err := r.forStore(func(t *tx) { hinted = h.hinted(t) })
		if err != nil || hinted == query {
			return err
		}
		r.hinted = true
		stmt, err := r.prepare(hinted, args, 0)
		if err == nil { // hints may take a query past one of SQLite's limits
			stmt, r.stmt = r.stmt, stmt
		}
		return stmt.Close()
	})
}

// forStore runs the store's own statements, within a call.
func (r *reader) forStore(work func(*tx)) error {
	t := &tx{Store: &Store{conn: r.conn, statements: r.statements}} // it has nothing of the writer's
	r.unrestricted = true
	defer func() { r.unrestricted = false }()
	work(t)
	return t.err
}

// prepare takes the app's SQL, which ends with some parameters of the store's own. The caller closes the statement, also after an error.
func (r *reader) prepare(query string, args []driver.NamedValue, own int) (*sqlite3.Stmt, error) {
	stmt, rest, err := r.conn.Prepare(query)
	if err != nil {
		return nil, err
	}
	if stmt == nil || strings.Trim(rest, "; \t\r\n") != "" {
		return stmt, errReadOnly
	}
	if r.sight != nil && !r.hinted {
		if err := r.checkTables(query); err != nil {
			return stmt, err
		}
	}
	if wanted := stmt.BindCount() - own; wanted != len(args) {
		return stmt, fmt.Errorf("the query has %d parameters, and %d values are given", wanted, len(args))
	}
	return stmt, bindArguments(stmt, args)
}

// rows is one open query.
type rows struct {
	*reader
	ctx     context.Context
	release func()
	stmt    *sqlite3.Stmt
	columns []string
	begun   bool // it has its snapshot
}

func bindArguments(stmt *sqlite3.Stmt, args []driver.NamedValue) (err error) {
	for i := 0; i < len(args) && err == nil; i++ {
		n := args[i].Ordinal
		if name := args[i].Name; name != "" {
			n = max(stmt.BindIndex(":"+name), stmt.BindIndex("@"+name), stmt.BindIndex("$"+name))
		}
		switch v := args[i].Value.(type) {
		case float64:
			err = stmt.BindFloat(n, v)
		case time.Time:
			err = stmt.BindText(n, v.Format(time.RFC3339Nano))
		default:
			err = bind(stmt, n, v)
		}
	}
	return err
}

func (r *rows) Columns() []string { return r.columns }

// ErrErased ends the rows of a store that has been erased.
var ErrErased = errors.New("the operator has ordered this device erased: its unsent edits have gone to the office, and its store is empty")

func (r *rows) Next(into []driver.Value) error {
	err := r.step(into)
	if !r.begun {
		r.begun = true
		r.store.noteRead(r.ctx)
	}
	if errors.Is(err, ErrClosed) {
		r.store.mu.Lock()
		defer r.store.mu.Unlock()
		if r.store.erasing {
			return ErrErased
		}
	}
	return err
}

func (r *rows) step(into []driver.Value) error {
	return r.call(r.ctx, func() error {
		if !r.stmt.Step() {
			if err := r.stmt.Err(); err != nil {
				return err
			}
			return io.EOF
		}
		for i := range into {
			switch r.stmt.ColumnType(i) {
			case sqlite3.INTEGER:
				into[i] = r.stmt.ColumnInt64(i)
			case sqlite3.FLOAT:
				into[i] = r.stmt.ColumnFloat(i)
			case sqlite3.TEXT:
				into[i] = r.stmt.ColumnText(i)
			case sqlite3.BLOB:
				into[i] = bytes.Clone(blob(r.stmt.ColumnRawBlob(i)))
			default:
				into[i] = nil
			}
		}
		return nil
	})
}

func (r *rows) Close() error {
	r.finish()
	r.store.queries.leave()
	r.store.afterReading()
	return nil
}

func (r *rows) finish() {
	r.release()
	if !r.broken {
		_ = r.call(context.Background(), r.stmt.Close) // any failure has been reported
	}
}
