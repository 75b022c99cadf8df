package decide_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

const firstCallMS = 1_800_000_000_000

// called returns a submission of these calls, made a second apart, by a token that may write everything.
func called(t testing.TB, region string, calls ...[]*pb.Edit) *pb.Submission {
	var edits []*pb.Edit
	var list []*pb.Call
	for _, call := range calls {
		edits, list = append(edits, call...), append(list, &pb.Call{Edits: uint32(len(call)), TimeMs: 1000})
	}
	list[0].TimeMs = firstCallMS
	upload, _, err := wire.SealUpload(region, 0, edits, list...)
	if err != nil {
		t.Fatal(err)
	}
	return &pb.Submission{Device: "tablet", Upload: upload, WriteScopes: []string{"*/*"}, ReadScopes: []string{"*/*"}}
}

func call(edits ...*pb.Edit) []*pb.Edit { return edits }

func requiring(e *pb.Edit, value string) *pb.Edit {
	e.Require = []*pb.Field{{Name: "n", Value: []byte(value)}}
	return e
}

func create(id, value string) *pb.Edit {
	e := edit(pb.Edit_PUT, id, value)
	e.RequireHash = new(uint64(0))
	return e
}

// outcomes prints each outcome's edit and code, or else the refusal's code.
func outcomes(r *pb.Receipt) string {
	var got []string
	for o := range wire.EachOutcome(r.Outcomes) {
		got = append(got, strings.TrimSpace(fmt.Sprint(o.Edit, " ", o.Rejection.GetCode(), o.Conflict.GetCode(), " ", o.Conflict.GetMovedTo())))
	}
	return r.Error.GetCode() + strings.Join(got, ", ")
}

func values(s *decidetest.Shard, ids ...string) string {
	for i, id := range ids {
		ids[i] = id + "=" + value(s, id)
	}
	return strings.Join(ids, " ")
}

func openConflicts(s *decidetest.Shard) (codes []string) {
	s.Check(s.Replicas[0].Conflicts("", store.ConflictID{}, false, func(_ string, c *pb.Conflict) error {
		codes = append(codes, c.Code)
		return nil
	}))
	return codes
}

func historyAfter(s *decidetest.Shard, position record.Position) (calls []store.Call) {
	r := s.Replicas[len(s.Replicas)-1]
	s.Check(r.History(position, r.Counters().Position, func(_ record.Position, h *pb.History) error {
		for c := range store.Calls(h) {
			calls = append(calls, c)
		}
		return nil
	}))
	return calls
}

func TestACallAppliesWhollyOrNotAtAll(t *testing.T) {
	unseen := func(id, value string) *pb.Edit {
		e := edit(pb.Edit_PATCH, id, value)
		e.Fields[0].Seen = new(uint64(7))
		return e
	}
	take, stale := edit(pb.Edit_ADD, "stock", "-1"), &pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "order", SeenHash: new(uint64(7))}
	const untouched = "order=1 stock=10 truck=0 new="
	for name, c := range map[string]struct {
		calls                       [][]*pb.Edit
		outcomes, values, conflicts string
	}{
		"a lost claim": {
			[][]*pb.Edit{call(take, unseen("truck", "5"), create("new", "1"), requiring(edit(pb.Edit_PATCH, "order", "2"), "0"), take)},
			"0 aborted, 1 aborted, 2 aborted, 3 precondition_failed, 4 aborted", untouched, "",
		},
		"a deleted record": {[][]*pb.Edit{call(take, edit(pb.Edit_PATCH, "never", "2"))}, "0 aborted, 1 deleted", untouched, "deleted"},
		"a stale delete":   {[][]*pb.Edit{call(take, stale)}, "0 aborted, 1 changed", untouched, "changed"},
		"a bad edit":       {[][]*pb.Edit{call(take, edit(pb.Edit_PATCH, "order", "{"))}, "0 aborted, 1 invalid_edit", untouched, ""},
		"moved records": {
			[][]*pb.Edit{call(take, requiring(edit(pb.Edit_PATCH, "gone", "2"), "1"), edit(pb.Edit_PUT, "gone", "3")), call(create("gone", "4"))},
			"0 aborted, 1 moved south, 2 moved south, 3 aborted", untouched, "",
		},
		"a call that can follow its record": {
			[][]*pb.Edit{call(requiring(edit(pb.Edit_PATCH, "gone", "2"), "1"), edit(pb.Edit_PUT, "gone", "3")), call(create("gone", "4"))},
			"0 moved south, 1 moved south, 2 moved south", untouched, "",
		},
		"a create beside a moved record": {
			[][]*pb.Edit{call(edit(pb.Edit_PATCH, "gone", "2"), create("order", "2")), call(edit(pb.Edit_PATCH, "order", "3"))},
			"0 moved south, 1 aborted, 2 aborted", untouched, "",
		},
		"a conflict on a field": {[][]*pb.Edit{call(take, unseen("truck", "5"))}, "1 overwrote", "order=1 stock=9 truck=5 new=", "overwrote"},
		"calls around a failed one": {
			[][]*pb.Edit{call(take), call(take, take, stale), call(take)}, "1 aborted, 2 aborted, 3 changed", "order=1 stock=8 truck=0 new=", "changed",
		},
		"dependents of a failed create": {
			[][]*pb.Edit{
				call(create("order", "2")), call(edit(pb.Edit_PATCH, "order", "3"), create("new", "1")), call(take),
				call(edit(pb.Edit_PUT, "new", "2")), call(&pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "order"}),
			},
			"0 precondition_failed, 1 aborted, 2 aborted, 4 aborted, 5 aborted", "order=1 stock=9 truck=0 new=", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := decidetest.New(t, 2, 32<<20)
			s.Edit(table.Region, edit(pb.Edit_PUT, "order", "1"), edit(pb.Edit_PUT, "stock", "10"), edit(pb.Edit_PUT, "truck", "0"))
			redirect(t, s, "gone", "south")
			got := outcomes(s.Submit(called(t, table.Region, c.calls...))[0])
			if left, open := values(s, "order", "stock", "truck", "new"), strings.Join(openConflicts(s), " "); got != c.outcomes || left != c.values || open != c.conflicts {
				t.Errorf("got %q, with %s and the conflicts %q", got, left, open)
			}
			digest(s)
		})
	}
}

func TestEveryCallIsInTheHistoryWithItsAuthorAndTime(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	start := record.Position(s.Edit(table.Region, edit(pb.Edit_PUT, "a", `"open"`)).Position)
	other := &pb.Edit{Type: "note", Id: "b"}
	submission := called(t, table.Region,
		call(edit(pb.Edit_PATCH, "a", `"cancelled"`)), call(edit(pb.Edit_PATCH, "never", "1")), call(other, edit(pb.Edit_PATCH, "a", `"open"`)))
	submission.Device, submission.Machine = "ann", "tablet-7"
	if receipt := s.Submit(submission)[0]; record.Position(receipt.Position) != start+3 {
		t.Errorf("got %v after position %d", receipt, start)
	}
	var got []string
	for _, c := range historyAfter(s, start) {
		text := fmt.Sprint(c.Position-start, " ", c.Author, " ", c.Device, " ", c.Made.UnixMilli()-firstCallMS)
		for _, listed := range c.Tables {
			text += fmt.Sprint(" ", listed.Type, listed.Versions)
		}
		got = append(got, text)
	}
	if want := "1 ann tablet-7 0 meter[2]; 3 ann tablet-7 2000 meter[3] note[1]"; strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAPlaceConflictsOnlyInACall(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "1"))
	shift := func(to string) *pb.Edit {
		return &pb.Edit{Op: pb.Edit_PATCH, Type: table.Type, Id: "a", Place: &to, SeenPlace: new("elsewhere")}
	}
	if got := outcomes(s.Edit(table.Region, shift("p"))); got != "" {
		t.Errorf("a released tablet got %s", got)
	}
	if got := s.Submit(called(t, table.Region, call(shift("q"))))[0]; outcomes(got) != "0 overwrote" || got.Outcomes[0].Conflict.GetLostPlace() != "p" {
		t.Errorf("got %v", got)
	}
}

func TestAPutDoesNotDuplicateAMovedRecord(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	redirect(t, s, "a", "south")
	got := s.Edit(table.Region, edit(pb.Edit_PUT, "a", "2"))
	if outcomes(got) != "0 moved south" || string(got.Outcomes[0].Conflict.Lost[0].Value) != "2" || value(s, "a") != "" {
		t.Errorf("got %v", got)
	}
	back := create("a", "3")
	back.RequireHash, back.Place = new(uint64(0)), new("")
	if got := outcomes(s.Edit(table.Region, back)); got != "0 moved south" {
		t.Errorf("a create got %q", got)
	}
}

// redirect leaves under an id what a move to another region does.
func redirect(t *testing.T, s *decidetest.Shard, id, to string) {
	s.Check(s.Do(t.Context(), decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
		b.Entry.SetLocation(table, id, store.Location{MovedTo: to})
		return nil
	}}))
}

func large(id string, size int) *pb.Edit {
	e := edit(pb.Edit_PUT, id, "0")
	e.Fields = append(e.Fields, &pb.Field{Name: "list", Value: fmt.Appendf(nil, `["%s"]`, strings.Repeat("x", size))})
	return e
}

// countEntries makes the shard count its entries from now on.
func countEntries(s *decidetest.Shard) func() uint64 {
	start := s.Replicas[0].Applied()
	return func() uint64 { return s.Replicas[0].Applied() - start }
}

func TestSmallEditsOfManyLargeRecordsAllApply(t *testing.T) {
	const records = 200
	s := decidetest.New(t, 2, 64<<20)
	var adds []*pb.Edit
	var calls [][]*pb.Edit
	for n := range records {
		s.Edit(table.Region, large(fmt.Sprint(n), 200_000))
		adds, calls = append(adds, edit(pb.Edit_ADD, fmt.Sprint(n), "1")), append(calls, call(edit(pb.Edit_ADD, fmt.Sprint(n), "1")))
	}
	released, _ := s.Seal(table.Region, adds...)
	for i, submission := range []*pb.Submission{called(t, table.Region, calls...), {Upload: released}} {
		if got := s.Commit(submission); outcomes(got) != "" || got.Changed != records || values(s, "0", "199") != fmt.Sprintf("0=%d 199=%[1]d", i+1) {
			t.Errorf("upload %d: got %.200q, %d changed, %s", i, outcomes(got), got.Changed, values(s, "0", "199"))
		}
	}
	if got := outcomes(s.Commit(called(t, table.Region, adds))); !strings.Contains(got, "too_large") || value(s, "0") != "2" {
		t.Errorf("one call past the limit gave %.200q and left %s", got, value(s, "0"))
	}
	digest(s)
}

// Each Submit is one entry, and the leader changes between them.
func TestAnUploadOfSeveralEntriesAppliesOnce(t *testing.T) {
	s := decidetest.New(t, 2, 64<<20)
	s.Edit(table.Region, large("big", 3<<20), edit(pb.Edit_PUT, "taken", "0"), edit(pb.Edit_PUT, "contested", "0"))
	contested := edit(pb.Edit_PATCH, "contested", "1")
	contested.Fields[0].Seen = new(uint64(7))
	calls := [][]*pb.Edit{call(create("taken", "1")), call(contested)}
	for range 12 {
		calls = append(calls, call(edit(pb.Edit_ADD, "big", "1"), edit(pb.Edit_ADD, "big", "0")))
	}
	submission := called(t, table.Region, append(calls, call(edit(pb.Edit_PATCH, "taken", "2")))...)
	submission.Upload.Sequence = 1
	other := called(t, table.Region, call(edit(pb.Edit_ADD, "big", "100")))
	other.Upload.Sequence = 1

	receipt, entries := s.Submit(submission)[0], 1
	for ; receipt.Error.GetCode() == wire.CodeUnavailable && entries < 20; entries++ {
		if got := outcomes(s.Submit(other)[0]); got != wire.CodeSequenceReused {
			t.Fatalf("other content under the same number got %q", got)
		}
		s.Elect(1)
		receipt = s.Submit(submission)[0]
	}
	if got := outcomes(receipt); entries < 3 || got != "0 precondition_failed, 1 overwrote, 26 aborted" || values(s, "big", "taken") != "big=12 taken=0" {
		t.Fatalf("after %d entries: %s, %s", entries, got, values(s, "big", "taken"))
	}
	if again := s.Submit(submission)[0]; !proto.Equal(again, receipt) || len(receipt.Outcomes[1].Conflict.Lost) != 1 {
		t.Errorf("got %v, and then %v", receipt, again)
	}
}

func TestManyEditsOfOneLargeRecordCostWhatTheyChange(t *testing.T) {
	s := decidetest.New(t, 2, 64<<20)
	s.Edit(table.Region, large("big", 3<<20))
	edits := make([]*pb.Edit, wire.MaxUploadEdits)
	for i := range edits {
		edits[i] = edit(pb.Edit_ADD, "big", "1")
		if i%2 == 1 {
			edits[i].Op, edits[i].Fields[0].Name = pb.Edit_APPEND, "list"
		}
	}
	released, _ := s.Seal(table.Region, edits...)
	for i, submission := range []*pb.Submission{called(t, table.Region, edits), {Upload: released}} {
		entries := countEntries(s)
		got := s.Commit(submission)
		r, _, err := s.Replicas[1].Get(table, "big")
		s.Check(err)
		want := (i + 1) * len(edits) / 2
		// Copying the record for each edit would pass the limit on an entry's work a thousand times.
		if items := strings.Count(string(r.Body.Get("list").Value), ",1"); outcomes(got) != "" || entries() != 1 || value(s, "big") != fmt.Sprint(want) || items != want {
			t.Errorf("upload %d: %d entries gave %.100q, a sum of %s and %d items", i, entries(), outcomes(got), value(s, "big"), items)
		}
	}
	digest(s)
}

func TestPreviousValuesAreKeptForTypesThatAsk(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	s.Leader.KeepPrevious = func(name record.Table) bool { return name == table }
	shifted := edit(pb.Edit_PATCH, "a", "2")
	shifted.Place, shifted.Fields = new("p"), append(shifted.Fields, &pb.Field{Name: "x", Value: []byte("3")})
	for _, e := range []*pb.Edit{edit(pb.Edit_PUT, "a", "1"), shifted, edit(pb.Edit_PUT, "a", "4"), {Op: pb.Edit_DELETE, Type: table.Type, Id: "a"}, {Type: "other", Id: "b"}} {
		s.Edit(table.Region, e)
		s.Elect(0)
	}
	var got []string
	for _, c := range historyAfter(s, 0) {
		for _, r := range c.Records {
			text := fmt.Sprint(r.Created, r.PreviousPlace != nil, " @", r.GetPreviousPlace())
			for f := range record.Body(r.Previous).Fields() {
				text += fmt.Sprintf(" %s=%s", f.Name, f.Value)
			}
			got = append(got, text)
		}
	}
	if want := "true false @; false true @ n=1 x=; false false @ n=2 x=3; false true @p n=4"; strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestASeriesOfCallsOnALargeRecordCostsWhatTheyChange(t *testing.T) {
	s, random := decidetest.New(t, 2, 64<<20), rand.New(rand.NewPCG(1, 1))
	model := map[string]record.Record{}
	for _, e := range []*pb.Edit{large("big", 1<<20), large("other", 100_000), large("small", 10)} {
		model[e.Id] = record.Evaluate(record.Record{}, e, nil).Record
		s.Edit(table.Region, e)
	}
	start, changes := s.Replicas[0].Counters().Position, 0
	var calls [][]*pb.Edit
	for n := range 10_000 {
		e := edit(pb.Edit_ADD, []string{"big", "other", "small"}[random.IntN(3)], fmt.Sprint(random.IntN(3)))
		switch kind := random.IntN(100); {
		case n%2500 == 2499:
			e.Place = new(fmt.Sprint(n))
		case kind == 0:
			e.Fields[0].Value = []byte(`"text"`)
		case kind < 10 && e.Id == "other":
			e.Op, e.Fields[0].Name = pb.Edit_APPEND, "list"
		}
		calls = append(calls, call(e))
	}
	editors := map[string]*record.Editor{}
	for _, c := range calls {
		e := c[0]
		if editors[e.Id] == nil {
			editors[e.Id] = record.NewEditor(model[e.Id])
		}
		if failed := editors[e.Id].Apply(e, record.Policy{}).Failed(); !failed && (e.Op == pb.Edit_APPEND || e.Place != nil || string(e.Fields[0].Value) != "0") {
			changes++
		}
	}
	entries := countEntries(s)
	got := s.Commit(called(t, table.Region, calls...))
	var want uint64
	for _, editor := range editors {
		want += editor.Record().Hash()
	}
	// Copying the largest record for each of its calls would take 140 entries.
	if listed := len(historyAfter(s, start)); entries() > 6 || int(got.Changed) != changes || listed != changes || digest(s) != want {
		t.Errorf("%d entries changed %d records in %d calls, want %d; the digest is %x, want %x", entries(), got.Changed, listed, changes, digest(s), want)
	}
}

// Past 100,000 fields, edits are decoded only when they are used.
func TestAnUploadOfVeryManyFieldsIsDecidedAlike(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"), large("big", 20_000))
	excess := &pb.Edit{Op: pb.Edit_PATCH, Type: table.Type, Id: "a", Fields: slices.Repeat([]*pb.Field{{}}, 100_001)}
	second := edit(pb.Edit_PUT, "a", "9")
	second.Require = []*pb.Field{{Name: "n", Value: []byte("2")}, {Name: "m", Value: []byte("1")}}
	got := s.Commit(called(t, table.Region,
		call(excess), call(requiring(edit(pb.Edit_PUT, "a", "1"), "0"), edit(pb.Edit_ADD, "a", "1"), edit(pb.Edit_PUT, "b", "3")),
		call(edit(pb.Edit_ADD, "big", "1"), edit(pb.Edit_ADD, "big", "1")), call(second), call(edit(pb.Edit_PATCH, "never", "4"))))
	if outcomes(got) != "0 too_large, 6 precondition_failed, 7 deleted" || len(got.Outcomes[2].Conflict.Lost) != 1 || values(s, "a", "b", "big") != "a=2 b=3 big=2" {
		t.Errorf("got %s, with %s", outcomes(got), values(s, "a", "b", "big"))
	}
}
