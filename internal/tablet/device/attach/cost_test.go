package attach

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func hashOf(number int) string { return fmt.Sprintf("%064d", number) }

// fullCache has the rows of so many files of ten bytes, and room for no more. The device has sent as many others, long ago.
func fullCache(t testing.TB, files int) *Cache {
	c := New(filepath.Join(t.TempDir(), "tablet.db"), Config{
		Limit: 10 * int64(files), Retain: time.Hour, Epoch: func() uint64 { return 1 }, Uses: func() ([]sqlstore.FileUse, error) { return nil, nil },
	})
	t.Cleanup(func() { must(t, c.Close()) })
	must(t, c.transact(lazy, func(d *db) {
		for i := range files {
			d.exec("INSERT INTO files (hash, size, held, whole, used, record) VALUES (?1, 10, 10, 1, ?2, ?2)", hashOf(i), int64(i))
			d.exec("INSERT INTO uploads VALUES (?, 'ana', ?, 1)", hashOf(-1-i), time.Now().Add(-2*time.Hour).UnixMilli())
		}
	}))
	return c
}

func wantedFiles(first, end int) (wanted []Wanted) {
	for i := first; i < end; i++ {
		wanted = append(wanted, Wanted{transfer.Source{Hash: hashOf(i)}, 10, 10})
	}
	return wanted
}

func none(string) bool { return false }

// tasks each prepare a full cache, and return work that can be repeated.
var tasks = map[string]func(t testing.TB, c *Cache, files int) func(){
	"prefetch with as many left out": func(t testing.TB, c *Cache, files int) func() {
		s := &Session{cache: c}
		last, err := s.Prefetch(t.Context(), nil, wantedFiles(0, 2*files), false, none)
		must(t, err)
		return func() {
			last, err = s.Prefetch(t.Context(), &last, nil, false, none)
			must(t, err)
		}
	},
	"sweep after one change": func(t testing.TB, c *Cache, _ int) func() {
		var swept Swept
		return func() {
			var err error
			_, swept, err = c.Evictable(swept, []device.RecordName{{ID: "1"}})
			must(t, err)
		}
	},
	"nothing to send": func(t testing.TB, c *Cache, _ int) func() {
		return func() { must(t, errors.Join(c.Renew("ana"), (&Session{cache: c}).Send(t.Context()))) }
	},
	"add a file that evicts one": func(t testing.TB, c *Cache, _ int) func() {
		n := 0
		return func() {
			n++
			_, err := c.Add(strings.NewReader(fmt.Sprintf("%10d", n)), "ana")
			must(t, err)
		}
	},
}

// steps counts the instructions that SQLite runs for some work.
func steps(c *Cache, work func()) (n int) {
	for stmt := range c.conn.Stmts() {
		stmt.Status(sqlite3.STMTSTATUS_VM_STEP, true)
	}
	work()
	for stmt := range c.conn.Stmts() {
		n += stmt.Status(sqlite3.STMTSTATUS_VM_STEP, true)
	}
	return n
}

func TestWorkDoesNotGrowWithTheCache(t *testing.T) {
	for name, task := range tasks {
		cost := func(files int) int {
			c := fullCache(t, files)
			work := task(t, c, files)
			work()
			return steps(c, work)
		}
		if few, many := cost(10), cost(1000); many > few+100 {
			t.Errorf("%s: %d steps with 10 files, and %d with 1,000", name, few, many)
		}
	}
}

func TestFirstPrefetchWorksOutTheRoomOnce(t *testing.T) {
	cost := func(files int) int {
		c := fullCache(t, files)
		return steps(c, func() { tasks["prefetch with as many left out"](t, c, files) })
	}
	if few, many := cost(50), cost(500); many > 11*few {
		t.Errorf("%d steps with 50 files, and %d with 500", few, many)
	}
}

func TestFileThatWasLeftOutGetsTheRoomOfOneThatIsClosed(t *testing.T) {
	c := fullCache(t, 3)
	open, err := c.open(hashOf(0))
	must(t, err)
	s := &Session{cache: c}
	last, err := s.Prefetch(t.Context(), nil, wantedFiles(1, 4), false, none)
	must(t, err)
	last, err = s.Prefetch(t.Context(), &last, nil, false, none)
	must(t, errors.Join(err, open.Close()))
	if _, err := s.Prefetch(t.Context(), &last, nil, false, none); !errors.Is(err, ErrListAll) {
		t.Errorf("the prefetch does not look again: %v", err)
	}
}

func BenchmarkFullCache(b *testing.B) {
	for name, task := range tasks {
		b.Run(name, func(b *testing.B) {
			const files = 10_000
			work := task(b, fullCache(b, files), files)
			work()
			for b.Loop() {
				work()
			}
		})
	}
}
