package sqlstore

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/proto/pb"
)

const indexedRows = 3 * stepEntries

// churn adds, changes, hides or deletes a row.
func churn(t *tx, random *rand.Rand, kind int) {
	values := []string{"null", "1", "1.0", "-2.5", `"two words"`, "[1]", fmt.Sprintf(`"word%d"`, random.IntN(1000))}
	value := func() []byte { return []byte(values[random.IntN(len(values))]) }
	body := record.MakeBody([]*pb.Field{{Name: "a", Value: value()}, {Name: "it's", Value: value()}}[:random.IntN(3)])
	switch rowid := random.IntN(indexedRows); kind {
	case 0:
		id := fmt.Sprint(random.Uint64())
		t.exec("INSERT INTO stored (region, type, id, key, layer, shown, tangled, body) VALUES ('north', 'note', ?, ?, 2, 1, 0, ?)", id, record.Key("\x00"+id), body)
	case 1:
		t.exec("UPDATE stored SET body = ? WHERE rowid = ?", body, rowid)
	case 2:
		t.exec("UPDATE stored SET shown = NOT shown WHERE rowid = ?", rowid)
	default:
		t.exec("DELETE FROM stored WHERE rowid IN (?, (SELECT max(rowid) FROM stored))", rowid) // the last rowid is used again
	}
}

func filled(t *testing.T, random *rand.Rand) *Store {
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	must(t, s.write(lazy, func(t *tx) {
		for range indexedRows {
			churn(t, random, 0)
		}
	}))
	return s
}

func dump(t *testing.T, s *Store, query string) (lines []string) {
	must(t, s.read(func(t *tx) {
		for r := range t.rows(query) {
			lines = append(lines, r.ColumnText(0))
		}
	}))
	return lines
}

// amidWrites has transactions commit, and others fail, between all steps of a build.
func amidWrites(t *testing.T, build func(*Store) error) *Store {
	random := rand.New(rand.NewPCG(1, 2))
	s, built := filled(t, random), make(chan error, 1)
	go func() { built <- build(s) }()
	steps := 0
	for ; len(built) == 0; steps++ {
		synctest.Wait()
		for _, failure := range []error{ErrNotFound, nil} {
			err := s.write(lazy, func(t *tx) {
				for i := range 1000 {
					churn(t, random, i%4)
				}
				t.fail(failure)
			})
			if err != failure {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Millisecond)
	}
	must(t, <-built)
	if steps < indexedRows/stepEntries {
		t.Errorf("the build let others write only %d times", steps)
	}
	return s
}

func TestIndexOnFieldsIsBuiltAmidWrites(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		x := fieldIndex("it's", "a")
		s := amidWrites(t, func(s *Store) error { return s.Index(x.fields...) })
		order := " WHERE shown ORDER BY " + x.columns() + ", rowid"
		indexed, scanned := dump(t, s, "SELECT rowid FROM stored INDEXED BY "+x.name+order), dump(t, s, "SELECT rowid FROM stored NOT INDEXED"+order)
		if faults := dump(t, s, "PRAGMA integrity_check"); faults[0] != "ok" || !slices.Equal(indexed, scanned) {
			t.Errorf("%d entries for %d rows: %v", len(indexed), len(scanned), faults)
		}
	})
}

const allTerms = "SELECT block || ' ' || hex(term) || ' ' || hex(postings) FROM search_terms"

func TestSearchIndexIsBuiltAmidWrites(t *testing.T) {
	t.Parallel()
	for _, kind := range []SearchKind{Text, Location} {
		bubble.Test(t, func(t *testing.T) {
			build := func(s *Store) error { return s.SetSearchIndex(kind, "note", []string{"it's", "a"}) }
			s := amidWrites(t, build)
			got := dump(t, s, allTerms)
			must(t, s.SetSearchIndex(kind, "note", nil))
			left := dump(t, s, allTerms)
			must(t, build(s))
			if want := dump(t, s, allTerms); len(left) > 0 || len(want) == 0 || !slices.Equal(got, want) {
				t.Errorf("%s: %d terms, %d after a drop, and %d after a quiet build", kind, len(got), len(left), len(want))
			}
		})
	}
}

func TestBuildsThatAreCutShort(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s, ended := filled(t, rand.New(rand.NewPCG(1, 2))), make(chan error)
		go func() { ended <- s.Index("a") }()
		go func() { ended <- s.SetSearchIndex(Text, "note", []string{"a"}) }()
		synctest.Wait()
		must(t, s.Close())
		if first, second := <-ended, <-ended; first != ErrClosed || second != ErrClosed {
			t.Fatal(first, second)
		}
		for range 2 {
			s = open(t, Options{}, s.Path())
			found, err := s.Search(t.Context(), Search{Text: "two"})
			want := dump(t, s, "SELECT id FROM records WHERE field(fields, 'a') = 'two words'")
			if left := dump(t, s, "SELECT name FROM sqlite_schema WHERE name GLOB 'field_*'"); err != nil || len(found) != len(want) || left != nil {
				t.Errorf("%d of %d found, with %v left: %v", len(found), len(want), left, err)
			}
			must(t, s.write(lazy, func(t *tx) {
				t.script("UPDATE search_indexes SET version = 'another release'; UPDATE search_terms SET term = unhex('00' || hex(term))")
			}))
			must(t, s.Close())
		}
	})
}
