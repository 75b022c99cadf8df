package decide_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

var customers = record.Table{Region: "north", Type: "customer"}

// erasing is a shard with a model of its customers. Each value says whose it is, so that any copy can be told.
type erasing struct {
	*decidetest.Shard
	t       *testing.T
	random  *rand.Rand
	live    map[string]map[string]string
	written int
	orders  []*pb.Erasure
	// gone has, by id and field, the count of writes up to which values have been erased.
	gone map[[2]string]int
}

func newErasing(t *testing.T, seed uint64) *erasing {
	e := &erasing{Shard: decidetest.New(t, 2, 16<<20), t: t, random: rand.New(rand.NewPCG(seed, 1)), live: map[string]map[string]string{}, gone: map[[2]string]int{}}
	e.Leader.Erasures = func() *erasure.Set { return erasure.NewSet(e.orders...) }
	e.Leader.KeepPrevious = func(record.Table) bool { return true }
	return e
}

func (e *erasing) value(id, field string) string {
	e.written++
	return fmt.Sprintf(`"%s %s %d"`, id, field, e.written)
}

// write makes some edits as a tablet that knows of every erasure.
func (e *erasing) write(count int) {
	var edits []*pb.Edit
	for range count {
		id := fmt.Sprint("c", e.random.IntN(40))
		edit := &pb.Edit{Op: pb.Edit_PATCH, Type: customers.Type, Id: id}
		fields := [][]string{{"name"}, {"phone"}, {"name", "phone"}}[e.random.IntN(3)]
		switch {
		case e.live[id] == nil:
			edit.Op, e.live[id] = pb.Edit_PUT, map[string]string{}
		case e.random.IntN(8) == 0:
			edit.Op, fields = pb.Edit_DELETE, nil
			delete(e.live, id)
		}
		if edit.Op == pb.Edit_PUT || edit.Op == pb.Edit_PATCH && e.random.IntN(4) == 0 {
			edit.Place = new(fmt.Sprint(e.random.IntN(10)))
		}
		for _, field := range fields {
			e.live[id][field] = e.value(id, field)
			edit.Fields = append(edit.Fields, &pb.Field{Name: field, Value: []byte(e.live[id][field])})
		}
		edits = append(edits, edit)
	}
	upload, _ := e.Seal(customers.Region, edits...)
	upload.ErasedThrough = uint64(len(e.orders))
	if receipt := e.Commit(&pb.Submission{Device: "test", Upload: upload}); len(receipt.Outcomes) > 0 {
		e.t.Fatal(receipt)
	}
}

func (e *erasing) erase(id string, fields ...string) *pb.Erasure {
	order := &pb.Erasure{Name: fmt.Sprint(len(e.orders)), Type: customers.Type, Id: id, Fields: fields, Positions: map[string]uint64{customers.Region: 0}}
	e.orders = append(e.orders, order)
	done, err := e.Erase(e.t.Context(), []*pb.Erasure{order}, func(string) bool { return true })
	e.Check(err)
	order.Number, order.Epoch, order.Positions[customers.Region] = uint64(len(e.orders)), done[0].Epoch, done[0].Position
	if len(fields) == 0 {
		fields = []string{"name", "phone"}
		delete(e.live, id)
	}
	for _, field := range fields {
		e.gone[[2]string{id, field}] = e.written
		delete(e.live[id], field)
	}
	return order
}

func (e *erasing) isErased(value []byte) bool {
	var id, field string
	var n int
	_, _ = fmt.Sscanf(strings.Trim(string(value), `"`), "%s %s %d", &id, &field, &n)
	return n > 0 && n <= e.gone[[2]string{id, field}]
}

// feed lists the values in a replica's history, as the feed would give them.
func (e *erasing) feed(r decidetest.Replica) (values []string) {
	t, _, err := r.Table(customers)
	e.Check(err)
	add := func(body record.Body) {
		for f := range body.Fields() {
			if len(f.Value) > 0 {
				values = append(values, string(f.Value))
			}
		}
	}
	e.Check(r.History(r.Counters().Horizon, math.MaxInt64, func(_ record.Position, h *pb.History) error {
		for call := range store.Calls(h) {
			for _, note := range call.Records {
				add(note.Previous)
			}
			for i, group := range call.Tables[0].Groups {
				version := record.Version(call.Tables[0].Versions[i])
				e.Check(r.Versions(t, t.Group(record.GroupID(group)), version-1, version, func(updates []record.Update) error {
					for _, u := range updates {
						add(u.Body)
					}
					return nil
				}))
			}
		}
		return nil
	}))
	return values
}

// check requires a replica to have the model's records, and to offer no log or snapshot with an erased value.
func (e *erasing) check(r decidetest.Replica) {
	e.t.Helper()
	e.Check(r.Store.Maintain(e.t.Context()))
	t, _, err := r.Table(customers)
	e.Check(err)
	search := func(where string, body record.Body) {
		for f := range body.Fields() {
			if e.isErased(f.Value) {
				e.t.Fatalf("%s has %s", where, f.Value)
			}
		}
	}
	live := map[string]map[string]string{}
	for g := range t.Groups() {
		for from := g.Start; from <= g.Version; from++ {
			if log, err := r.Log(t, g, from, g.Version, math.MaxUint64); err == nil && from < g.Version {
				e.Check(log.Versions(func(updates []record.Update) error {
					for _, u := range updates {
						search("the log", u.Body)
					}
					return nil
				}))
			} else if from >= g.Trimmed() {
				e.Check(err)
			}
			// A tablet that resumes may ask for a snapshot at any version.
			if snapshot, err := r.Compact(t, g, from, 0); err == nil {
				for _, held := range e.recordsOf(r, g.ID, snapshot) {
					search(fmt.Sprintf("group %d's snapshot at %d", g.ID, from), held.Body)
				}
			}
		}
	}
	t, _, err = r.Table(customers)
	e.Check(err)
	for _, g := range t.Live(record.Range{}) {
		e.Check(r.Scan(t, g, g.Range, func(held record.Record) error {
			live[held.Key.ID()] = map[string]string{}
			for f := range held.Body.Fields() {
				live[held.Key.ID()][string(f.Name)] = string(f.Value)
			}
			return nil
		}))
	}
	if !maps.EqualFunc(live, e.live, maps.Equal) {
		e.t.Fatalf("the replica has %v, and should have %v", live, e.live)
	}
}

func (e *erasing) recordsOf(r decidetest.Replica, group record.GroupID, snapshot *store.Snapshot) (records []record.Record) {
	t, _, err := r.Table(customers)
	e.Check(err)
	outgoing, err := r.Offer(t, t.Group(group), snapshot)
	if errors.Is(err, store.ErrGone) { // a closed group's is dropped as it is built
		return nil
	}
	e.Check(err)
	var sent []byte
	e.Check(outgoing.Send(0, func(piece []byte) error {
		sent = append(sent, piece...)
		return nil
	}))
	for rest := record.NewScanner(sent); rest.More(); {
		some, err := wire.Chunk(rest.Bytes()).Decode(r.Models(t))
		e.Check(err)
		records = append(records, some...)
	}
	return records
}

// Writes, regroupings, trims, new models and crashes come between the erasures. One replica carries each out at once, and the other late.
func TestAnErasureTakesItsValuesOutOfThePastAndLeavesTheRest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		e := newErasing(t, seed)
		e.write(30)
		for range 60 {
			switch n := e.random.IntN(20); {
			case n < 10:
				e.write(1 + e.random.IntN(4))
			case n < 13:
				keys := []record.Key{record.Key(fmt.Sprint(1 + e.random.IntN(9)))}
				if n == 12 {
					e.Regroup(customers, nil, keys)
				} else {
					e.Regroup(customers, keys, nil)
				}
			case n == 13:
				e.SetHorizon(e.Replicas[0].Counters().Position / 2)
			case n == 14:
				e.Check(e.ReviewModels(t.Context(), nil))
			case n == 15:
				e.Crash(1)
			case n == 16:
				e.check(e.Replicas[1])
			default:
				e.check(e.Replicas[0])
				before := e.feed(e.Replicas[0])
				e.erase(fmt.Sprint("c", e.random.IntN(40)), [][]string{nil, {"phone"}}[e.random.IntN(2)]...)
				e.check(e.Replicas[0])
				before = slices.DeleteFunc(before, func(value string) bool { return e.isErased([]byte(value)) })
				if after := e.feed(e.Replicas[0]); !slices.Equal(after, before) {
					t.Fatalf("seed %d: the feed has %q, and should have %q", seed, after, before)
				}
			}
		}
		e.check(e.Replicas[0])
		e.check(e.Replicas[1])
		if one, other := e.feed(e.Replicas[0]), e.feed(e.Replicas[1]); !slices.Equal(one, other) {
			t.Fatalf("seed %d: the replicas' feeds differ: %q and %q", seed, one, other)
		}
	}
}

func TestARedactionSurvivesACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	e := newErasing(t, 1)
	e.write(60)
	e.Regroup(customers, []record.Key{"5"}, nil)
	e.write(20)
	e.erase("c1")
	e.erase("c2", "phone")
	e.write(20)
	stop := e.RecordCrashes(1)
	e.check(e.Replicas[1])
	e.Check(e.Replicas[1].Flush())
	want := e.feed(e.Replicas[1])
	for _, disk := range stop() {
		e.Recover(1, disk)
		e.check(e.Replicas[1])
		if got := e.feed(e.Replicas[1]); !slices.Equal(got, want) {
			t.Fatalf("the feed has %q, and should have %q", got, want)
		}
	}
}

func TestAnErasureReplacesAModelThatHasLearntItsText(t *testing.T) {
	t.Parallel()
	e := newErasing(t, 1)
	var puts []*pb.Edit
	for i := range 60 {
		owner := &pb.Field{Name: "owner", Value: []byte([]string{`"Quillfeather"`, `"Northgate"`}[i%2])}
		puts = append(puts, &pb.Edit{Op: pb.Edit_PUT, Type: customers.Type, Id: fmt.Sprint(i), Fields: []*pb.Field{owner}})
	}
	e.Edit(customers.Region, puts...)
	t0, _, err := e.Replicas[1].Table(customers)
	e.Check(err)
	learnt := t0.StoredModel(1).GetContent()
	for i := 0; i < 60; i += 2 {
		e.erase(fmt.Sprint(i))
	}
	e.Check(e.Replicas[1].Store.Maintain(t.Context()))
	now, _, err := e.Replicas[1].Table(customers)
	e.Check(err)
	if len(learnt) == 0 || now.StoredModel(1) != nil || bytes.Equal(now.StoredModel(now.NewestModel()).GetContent(), learnt) {
		t.Errorf("the first model had %d bytes, and the newest is %d", len(learnt), now.NewestModel())
	}
	if feed := e.feed(e.Replicas[1]); !slices.Equal(feed, slices.Repeat([]string{`"Northgate"`}, 30)) {
		t.Errorf("the feed has %q", feed)
	}
}

func TestAReplicaThatHasMissedAnErasureHandsOutNoLog(t *testing.T) {
	t.Parallel()
	e := newErasing(t, 1)
	e.write(60)
	erased := erasure.NewSet(e.erase("c1"))
	e.Check(e.Replicas[1].CheckTrims())
	e.Check(e.Do(t.Context(), decide.Job{Alone: true, Decide: func(b *decide.Batch) error { return b.EndErasures(erased) }}))
	if err := e.Replicas[1].CheckTrims(); !errors.Is(err, store.ErrGone) {
		t.Errorf("before it has carried it out: %v", err)
	}
	e.Check(e.Replicas[1].Store.Maintain(t.Context()))
	e.Check(e.Replicas[1].CheckTrims())
}

func TestAnEditIsLateUnlessItsWriterKnewOfTheErasure(t *testing.T) {
	t.Parallel()
	phone, status := &pb.Field{Name: "phone", Value: []byte(`"555"`)}, &pb.Field{Name: "status", Value: []byte(`"done"`)}
	for name, c := range map[string]struct {
		edit    *pb.Edit
		seenAt  int // before or after the erasure
		through uint64
		whole   bool
		want    string // the record's fields, the other edit's, and the outcomes
	}{
		"a late patch":                 {edit: &pb.Edit{Op: pb.Edit_PATCH}, seenAt: -1, want: "status; applied; erased"},
		"a form that was left open":    {edit: &pb.Edit{Op: pb.Edit_PUT}, seenAt: -1, through: 1, want: "status; applied; erased"},
		"a patch of the erased record": {edit: &pb.Edit{Op: pb.Edit_PATCH}, seenAt: -1, whole: true, want: "; applied; erased"},
		"a late create":                {edit: &pb.Edit{Op: pb.Edit_PUT}, whole: true, want: "; applied; erased"},
		"one that is sent again":       {edit: &pb.Edit{Op: pb.Edit_PUT, Sent: []*pb.Sending{{Epoch: 1}}}, through: 1, whole: true, want: "; applied; erased"},
		"a condition on the record":    {edit: &pb.Edit{Op: pb.Edit_PATCH, Require: []*pb.Field{status}}, seenAt: -1, whole: true, want: "; ; erased,aborted"},
		"a condition on the field":     {edit: &pb.Edit{Op: pb.Edit_PATCH, Require: []*pb.Field{phone}}, seenAt: -1, want: "; ; precondition_failed,aborted"},
		"a new value":                  {edit: &pb.Edit{Op: pb.Edit_PATCH}, seenAt: 1, want: "phone,status; applied; "},
		"a new record":                 {edit: &pb.Edit{Op: pb.Edit_PUT}, through: 1, whole: true, want: "phone,status; applied; "},
	} {
		e := newErasing(t, 1)
		e.Edit(customers.Region, &pb.Edit{Op: pb.Edit_PUT, Type: customers.Type, Id: "1", Fields: []*pb.Field{phone}})
		order := e.erase("1", map[bool][]string{false: {"phone"}}[c.whole]...)
		c.edit.Type, c.edit.Id, c.edit.Fields = customers.Type, "1", []*pb.Field{phone, status}
		if c.seenAt != 0 {
			c.edit.SeenAt = order.Positions[customers.Region] - uint64(max(-c.seenAt, 0))
		}
		other := &pb.Edit{Op: pb.Edit_PUT, Type: customers.Type, Id: "2", Fields: []*pb.Field{{Name: "applied", Value: []byte("1")}}}
		upload, _, err := wire.SealUpload(customers.Region, 0, []*pb.Edit{c.edit, other}, &pb.Call{Edits: 2})
		e.Check(err)
		upload.ErasedThrough = c.through
		var codes, got []string
		for o := range wire.EachOutcome(e.Commit(&pb.Submission{Device: "tablet", Upload: upload}).Outcomes) {
			codes = append(codes, o.Rejection.GetCode()+o.Conflict.GetCode())
		}
		for _, id := range []string{"1", "2"} {
			held, _, err := e.Replicas[1].Get(customers, id)
			e.Check(err)
			var names []string
			for f := range held.Body.Fields() {
				names = append(names, string(f.Name))
			}
			got = append(got, strings.Join(names, ","))
		}
		if got := strings.Join(append(got, strings.Join(codes, ",")), "; "); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
		e.Check(e.Replicas[1].Conflicts("", store.ConflictID{}, false, func(_ string, c *pb.Conflict) error { return fmt.Errorf("%s: the office has %v", name, c) }))
	}
}
