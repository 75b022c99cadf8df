package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/client"
)

func TestEditsShowAtOnceAndSurviveARestart(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{}, north)
	a.apply(client.Put(seventeen, client.Fields{"status": "open", "hours": 0.1, "gone": 1}).At("p1"))
	a.apply(
		client.Patch(seventeen, client.Fields{"status": "done", "gone": client.Absent}).At("p2").If(client.Fields{"status": "open", "signed": client.Absent}),
		client.Add(seventeen, client.Fields{"hours": 0.2}),
		client.Append(seventeen, client.Fields{"notes": "a"}),
	)
	must(t, a.Close())
	a = reopen(t, a.path, client.Config{})
	a.want(seventeen, `pending p2 {"hours":0.3,"notes":["a"],"status":"done"}`)
	if s := a.status(); s.Unsaved != 4 || !s.LastSync.IsZero() || len(s.Needs) != 1 || s.Needs[0].Ready {
		t.Errorf("%+v", s)
	}
	a.apply(client.Delete(seventeen)).want(seventeen, "none")
	if err := a.Apply(client.Patch(seventeen, nil)); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a patch of a deleted record: %v", err)
	}
}

func TestValuesKeepTheirBytes(t *testing.T) {
	t.Parallel()
	fields := client.Fields{"big": json.RawMessage(`12345678901234567890.10`), "spaced": json.RawMessage(`{"a": "<b>"}`), "photo": []byte{0, 0xff}, "empty": []byte{}}
	a := newApp(t, client.Config{}).apply(client.Put(seventeen, fields))
	if r, err := a.Get(t.Context(), seventeen); err != nil || !reflect.DeepEqual(r.Fields, fields) {
		t.Errorf("%q, %v", r.Fields, err)
	}
}

func TestBadEditsAreRefusedWithTheirBatch(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{}).apply(client.Put(seventeen, client.Fields{"status": "open"}))
	var photos []client.Edit
	for i := range 6 {
		photos = append(photos, client.Put(client.Ref{Region: "north", Type: "photo", ID: fmt.Sprint(i)}, client.Fields{"jpeg": make([]byte, 3<<20)}))
	}
	for name, c := range map[string]struct {
		code  string
		edits []client.Edit
	}{
		"record too large":  {"too_large", []client.Edit{client.Put(seventeen, client.Fields{"jpeg": make([]byte, 5<<20)})}},
		"batch too large":   {"too_large", photos},
		"not JSON":          {"invalid_edit", []client.Edit{client.Patch(seventeen, client.Fields{"n": json.RawMessage("{")})}},
		"not a number":      {"invalid_edit", []client.Edit{client.Patch(seventeen, client.Fields{"n": math.NaN()})}},
		"no region":         {"invalid_edit", []client.Edit{client.Put(client.Ref{Type: "order", ID: "1"}, client.Fields{})}},
		"id not UTF-8":      {"invalid_edit", []client.Edit{client.Put(client.Ref{Region: "north", Type: "order", ID: "\xff"}, client.Fields{})}},
		"no operation":      {"invalid_edit", []client.Edit{{Ref: seventeen}}},
		"adding to text":    {"wrong_kind", []client.Edit{client.Add(seventeen, client.Fields{"status": 1})}},
		"precondition":      {"precondition_failed", []client.Edit{client.Delete(seventeen).If(client.Fields{"status": "done"})}},
		"no fields":         {"invalid_edit", []client.Edit{client.Put(seventeen, nil)}},
		"no condition":      {"invalid_edit", []client.Edit{client.Delete(seventeen).If(nil)}},
		"empty condition":   {"invalid_edit", []client.Edit{client.Patch(seventeen, client.Fields{"n": 1}).If(client.Fields{})}},
		"text not UTF-8":    {"invalid_edit", []client.Edit{client.Patch(seventeen, client.Fields{"name": "Jos\xe9"})}},
		"a move in company": {"invalid_edit", []client.Edit{client.Move(seventeen, "south")}},
		"not new":           {"precondition_failed", []client.Edit{client.Put(seventeen, client.Fields{}).IfNew()}},
	} {
		if err := a.Apply(append([]client.Edit{client.Patch(seventeen, client.Fields{"first": 1})}, c.edits...)...); client.Code(err) != c.code {
			t.Errorf("%s: %v", name, err)
		}
	}
	a.want(seventeen, `pending  {"status":"open"}`)
	if a.status().Unsaved != 1 {
		t.Errorf("%+v", a.status())
	}
}

func TestSQL(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{}, north)
	for i := range 30 {
		ref := client.Ref{Region: "north", Type: "order", ID: fmt.Sprint(i)}
		a.apply(client.Put(ref, client.Fields{"n": i, "it's": fmt.Sprint("é\"", i%3), "urgent": i < 4, "tags": []int{i, 100}, "half": float64(i) / 2}).At(fmt.Sprint("p", i%2)))
	}
	for _, indexed := range []bool{false, true, true} {
		if indexed {
			must(t, errors.Join(a.Index("n"), a.Index("it's")))
		}
		for where, want := range map[string]int{
			"true": 30, "field(fields, 'n') >= 20": 10, `field(fields, 'it''s') = 'é"1'`: 10, "field(fields, 'urgent')": 4, "field(fields, 'half') = 2.5": 1,
			"field(fields, 'none') IS NULL": 30, "place = 'p1' AND state = 'pending'": 15, "field(fields, 'tags') ->> 0 = 7": 1,
			"EXISTS (SELECT 1 FROM json_each(field(fields, 'tags')) WHERE value = 100)": 30,
		} {
			if got := a.count("SELECT count(*) FROM records WHERE " + where); got != want {
				t.Errorf("%s: %d rows, not %d", where, got, want)
			}
		}
	}
	rows, err := a.Query(t.Context(), "EXPLAIN QUERY PLAN SELECT id FROM records WHERE region = 'north' AND type = 'order' AND field(fields, 'n') = 3")
	must(t, err)
	var plan string
	rows.Next()
	if rows.Scan(new(int), new(int), new(int), &plan) != nil || !strings.Contains(plan, "field_") {
		t.Errorf("the index is not used: %s", plan)
	}
	must(t, errors.Join(rows.Close(), a.DropIndex("n")))

	for _, query := range []string{"DELETE FROM stored", "SELECT body FROM stored", "PRAGMA user_version = 2", "BEGIN", "CREATE TEMP TABLE t (a)", "SELECT 1; DELETE FROM edits"} {
		if rows, err := a.Query(t.Context(), query); err == nil {
			t.Errorf("%s was allowed", query)
			must(t, rows.Close())
		}
	}
}

func TestNeedsAreRemembered(t *testing.T) {
	t.Parallel()
	needs := []client.Need{
		{Region: "north", Type: "order", Under: "é"}, {Region: "north", Type: "order", From: "a", To: "c"}, {Region: "north", Type: "order", From: "x"},
		{Region: "north", Type: "note", To: "m"}, south,
	}
	a := newApp(t, client.Config{}, needs...)
	for _, bad := range []client.Need{{Region: "north"}, {Region: "a", Type: "b", From: "z", To: "a"}, {Region: "a", Type: "b", Under: "a", To: "b"}} {
		if a.SetNeeds(bad) == nil {
			t.Errorf("%+v was accepted", bad)
		}
	}
	must(t, a.Close())
	if got := reopen(t, a.path, client.Config{}).Needs(); !reflect.DeepEqual(got, needs) {
		t.Errorf("%+v", got)
	}
}

func TestOpenRefusesWhatItMustNotTouch(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{})
	if _, err := client.Open(a.path, client.Config{}); !errors.Is(err, client.ErrInUse) {
		t.Errorf("a second open: %v", err)
	}
	must(t, a.Close())
	_, getErr := a.Get(t.Context(), seventeen)
	for _, err := range []error{getErr, a.Apply(client.Delete(seventeen)), a.Sync(t.Context())} {
		if !errors.Is(err, client.ErrClosed) {
			t.Errorf("after Close: %v", err)
		}
	}

	dir := t.TempDir()
	newer, other, text := filepath.Join(dir, "newer.db"), filepath.Join(dir, "other.db"), filepath.Join(dir, "text")
	must(t, errors.Join(reopen(t, newer, client.Config{}).Close(), os.WriteFile(text, bytes.Repeat([]byte("text"), 100), 0o600)))
	for path, statement := range map[string]string{newer: "PRAGMA user_version = 7", other: "CREATE TABLE theirs (a)"} {
		conn, err := sqlite3.Open(path)
		must(t, err)
		must(t, errors.Join(conn.Exec(statement), conn.Close()))
	}
	for path, reason := range map[string]string{newer: "format 7", other: "another program", text: "not a database"} {
		before, _ := os.ReadFile(path)
		_, err := client.Open(path, client.Config{})
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), reason) || !bytes.Equal(before, after) {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestConcurrentUse(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{}).apply(client.Put(seventeen, client.Fields{}))
	changes := a.Watch(t.Context())
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for range 10 {
				for _, err := range a.List(t.Context(), "north", "order") {
					if err := errors.Join(err, a.Apply(client.Add(seventeen, client.Fields{"n": 1}))); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	users.Wait()
	a.want(seventeen, `pending  {"n":40}`)
	if tables := <-changes; len(tables) != 1 || tables[0] != (client.Table{Region: "north", Type: "order"}) {
		t.Errorf("%v", tables)
	}
	must(t, a.Close())
	if _, open := <-changes; open {
		t.Error("the watch outlived the client")
	}
}

// A query's connection takes the write lock for a moment now and then, and an edit must wait for it.
func TestEditsDoNotFailWhileTheAppReads(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{}).apply(client.Put(seventeen, client.Fields{}))
	other, err := sqlite3.Open(a.path)
	must(t, err)
	must(t, other.Exec("BEGIN IMMEDIATE"))
	released := make(chan error, 1)
	time.AfterFunc(200*time.Millisecond, func() { released <- other.Close() })
	a.apply(client.Add(seventeen, client.Fields{"n": 1}))
	must(t, <-released)
}
