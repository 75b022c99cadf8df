package decide_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestBothConflictsOfAnAddAreKept(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Leader.KeepServer = func(record.Table) record.KeepServer { return func(string) bool { return true } }
	s.Edit(table.Region, &pb.Edit{Op: pb.Edit_PUT, Type: table.Type, Id: "a", Place: new("rival")})
	add := edit(pb.Edit_ADD, "a", "2")
	add.Fields[0].Existed, add.Place, add.SeenPlace = true, new("mine"), new("old")
	submission := called(t, table.Region, call(add))
	submission.Upload.Sequence = 1
	for range 2 {
		if got := outcomes(s.Submit(submission)[0]); got != "0 removed, 0 kept_server" {
			t.Errorf("the receipt has %s", got)
		}
	}
	if got := openConflicts(s); len(got) != 2 {
		t.Errorf("the office has %q", got)
	}
}

func TestDependentCallsAreListedAcrossEntries(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "taken", "0"))
	calls := [][]*pb.Edit{call(create("taken", "1")), call(create("new", "-1")), call(edit(pb.Edit_ADD, "new", "1"), create("child", "1"))}
	for i := range 12 {
		s.Edit(table.Region, large(fmt.Sprint(i), 1<<20))
		calls = append(calls, call(edit(pb.Edit_ADD, fmt.Sprint(i), "1")))
	}
	for _, id := range []string{"taken", "new", "child"} {
		calls = append(calls, call(edit(pb.Edit_ADD, id, "5")))
	}
	setRule(s, "new.n >= 0")
	s.Commit(called(t, table.Region, calls...))
	if got := strings.Join(listed(s), "; "); got != "rule new; rule new child; rule new; rule child" {
		t.Errorf("the office sees %s", got)
	}
}

func TestACallWithinItsLimitsAppliesDespiteRulesAndComparisons(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	var clears, creates []*pb.Edit
	for i := range 70 {
		text := record.Field{Value: []byte(`"` + strings.Repeat("x", 100_000) + `"`)}
		s.Edit(table.Region, edit(pb.Edit_PUT, fmt.Sprint(i), string(text.Value)))
		e := edit(pb.Edit_PATCH, fmt.Sprint(i), "0")
		e.Fields[0].Seen = new(text.Fingerprint())
		clears = append(clears, e)
	}
	if got := s.Commit(called(t, table.Region, clears)); got.Changed != 70 {
		t.Errorf("patches of 7 MB: %.200v", got.Outcomes)
	}
	setRule(s, "[1, 2, 3, 4, 5, 6, 7, 8].all(i, new.n >= i)")
	for i := range 6000 {
		creates = append(creates, create(fmt.Sprint("new", i), "9"))
	}
	if got := s.Commit(called(t, table.Region, creates)); got.Changed != 6000 {
		t.Errorf("creates under a rule: %.200v", got.Outcomes)
	}
	// Work still has its bound.
	s.Leader.Rules = nil
	s.Edit(table.Region, edit(pb.Edit_PUT, "long", `"`+strings.Repeat("x", 1<<20)+`"`))
	again := edit(pb.Edit_PATCH, "long", "0")
	again.Fields[0].Seen = new(uint64(7))
	s.Leader.KeepServer = func(record.Table) record.KeepServer { return func(string) bool { return true } }
	if got := outcomes(s.Commit(called(t, table.Region, slices.Repeat(call(again), 300)))); !strings.Contains(got, "too_large") {
		t.Errorf("300 comparisons of 1 MiB: %.200s", got)
	}
}

func TestADeleteOfAGoneRecordStopsItsCall(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "ticket", "1"), edit(pb.Edit_PUT, "stock", "10"))
	take, remove := edit(pb.Edit_ADD, "stock", "-1"), &pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "ticket"}
	sawNone := &pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "ticket", SeenHash: new(uint64)}
	got := outcomes(s.Submit(called(t, table.Region, call(remove, remove, take), call(remove, take), call(remove), call(sawNone, take)))[0])
	if got != "3 deleted, 4 aborted" || value(s, "stock") != "8" {
		t.Errorf("got %q, with a stock of %s", got, value(s, "stock"))
	}
}

func TestTheHistorySaysWhereASeriesOfAppendsBegin(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	long := `"` + strings.Repeat("x", 20_000) + `"`
	start := s.Edit(table.Region, edit(pb.Edit_PUT, "a", "["+long+",1]")).Position
	add := call(edit(pb.Edit_APPEND, "a", "[1,2]"))
	s.Submit(called(t, table.Region, add, add, add, call(edit(pb.Edit_PATCH, "a", "["+long+"]")), add, add))
	var got []string
	for _, c := range historyAfter(s, record.Position(start)) {
		for _, note := range c.Records {
			if at, appended := note.AppendedAt["n"]; appended {
				got = append(got, fmt.Sprint(uint64(c.Position)-start, ":", at))
			}
		}
	}
	if fmt.Sprint(got) != "[1:2 2:3 3:4 5:1 6:2]" {
		t.Errorf("got %v", got)
	}
}
