package planner_test

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

var (
	table = record.Table{Region: "north", Type: "asset"}
	seeds = flag.Int("seeds", defaultSeeds, "histories for the model test to play")
	steps = flag.Int("steps", defaultSteps, "the length of each")
)

func reply(s *decidetest.Shard, replica int, d *device) []byte {
	return replyTo(s, replica, d.request(), d.encoding)
}

func replyTo(s *decidetest.Shard, replica int, request *pb.TableRequest, encoding *pb.Encoding) []byte {
	plan, err := planner.New(context.Background(), s.Replicas[replica].Shard, request, planner.Options{
		Encoding: encoding,
		Build:    func(_ context.Context, compact func() error) error { return compact() },
	})
	s.Check(err)
	var out bytes.Buffer
	w := bufio.NewWriter(&out)
	s.Check(plan.Write(w, 0))
	s.Check(w.Flush())
	return out.Bytes()
}

func text(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte('a' + rng.IntN(26))
	}
	return fmt.Appendf(nil, `"%s, as found on site"`, b)
}

func place(n int) string { return fmt.Sprintf("%02d", n) }

func randomEdit(rng *rand.Rand, ids, size int) *pb.Edit {
	e := &pb.Edit{Type: table.Type, Id: fmt.Sprint("r", rng.IntN(ids)), Op: pb.Edit_Op([]int{0, 0, 0, 1, 1, 1, 2, 3, 4}[rng.IntN(9)])}
	if rng.IntN(4) == 0 || e.Op == pb.Edit_PUT && rng.IntN(4) > 0 {
		e.Place = new(place(rng.IntN(10)))
	}
	if rng.IntN(3) == 0 {
		e.SeenPlace = new(place(rng.IntN(10)))
	}
	switch e.Op {
	case pb.Edit_PUT:
		if rng.IntN(60) == 0 {
			size = 300_000 // such a block is left on disk
		}
		e.Fields = []*pb.Field{{Name: "note", Value: text(rng, rng.IntN(size))}, {Name: "kind", Value: []byte(`"pole"`)}}
	case pb.Edit_PATCH:
		e.Fields = []*pb.Field{{Name: fmt.Sprint("f", rng.IntN(3)), Value: text(rng, 5), Kind: pb.Field_Kind(rng.IntN(3))}}
	case pb.Edit_ADD:
		e.Fields = []*pb.Field{{Name: "count", Value: []byte("1")}}
	case pb.Edit_APPEND:
		e.Fields = []*pb.Field{{Name: "visits", Value: text(rng, []int{3, 600}[rng.IntN(2)])}}
	}
	return e
}

// edited is what an edit makes of a record in an upload without calls, where the place that its writer saw must change nothing.
func edited(current record.Record, e *pb.Edit) record.Record {
	e = proto.CloneOf(e)
	e.SeenPlace = nil
	return record.Evaluate(current, e, nil).Record
}

func randomNeeds(rng *rand.Rand) (needs []record.Range) {
	for range rng.IntN(3) {
		first := rng.IntN(10)
		needs = append(needs, record.Places(place(first), place(first+rng.IntN(4))))
	}
	return needs
}

// Random uploads, moves, splits, merges, trims, new models, erasures, an upgrade, elections, power losses, rebuilt replicas and interrupted syncs, against a map.
// After every reply, whole or not, each group on the device is exactly what the map held at that group's position.
func TestEverySyncEndsInAStateThatTheTableHad(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playHistory(t, rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2)))
		})
	}
}

// The devices that name goals draw from aims, and leave the rest of a seed's history as it is without them.
func playHistory(t *testing.T, rng, aims *rand.Rand) {
	// Neither the caches' size nor the records' may change an answer.
	memory, ids, size := []int64{1 << 10, 32 << 20}[rng.IntN(2)], []int{20, 300}[rng.IntN(2)], []int{20, 4000}[rng.IntN(2)]
	s := decidetest.New(t, 3, memory)
	model := map[string]record.Record{}
	past := map[record.Position]map[string]record.Record{0: {}}
	devices := []*device{newDevice(t), newDevice(t, randomNeeds(rng)...), newDevice(t, randomNeeds(rng)...), newDevice(t, randomNeeds(rng)...)}
	for _, d := range devices {
		d.encoding = []*pb.Encoding{d.encoding, d.encoding, {}, {Plain: true}}[rng.IntN(4)]
	}
	aimers := []*aiming{newAiming(t), newAiming(t, randomNeeds(aims)...)}
	aimers[1].encoding = []*pb.Encoding{aimers[1].encoding, {}, {Plain: true}}[aims.IntN(3)]
	for step := 0; step < *steps; step++ {
		position := s.Replicas[0].Counters().Position
		past[position] = maps.Clone(model)
		if aims.IntN(6) == 0 {
			aimers[aims.IntN(len(aimers))].resume(s, aims, past)
		}
		switch n := rng.IntN(106); {
		case n < 40:
			var submissions []*pb.Submission
			for range 1 + rng.IntN(3) {
				var edits []*pb.Edit
				for range 1 + rng.IntN([]int{3, 3, 60}[rng.IntN(3)]) {
					e := randomEdit(rng, ids, size)
					edits, model[e.Id] = append(edits, e), edited(model[e.Id], e)
				}
				upload, _ := s.Seal(table.Region, edits...)
				submissions = append(submissions, &pb.Submission{Upload: upload})
			}
			s.Submit(submissions...)
		case n < 50:
			var cuts, joins []record.Key
			for i := range 10 {
				if k := rng.IntN(12); k == 0 {
					cuts = append(cuts, record.Key(place(i)))
				} else if k <= 2 {
					joins = append(joins, record.Key(place(i)))
				}
			}
			s.Regroup(table, cuts, joins)
		case n < 52:
			s.SetHorizon(position - min(position, record.Position(rng.Uint64N(20))))
		case n < 57:
			s.Check(s.Replicas[rng.IntN(3)].Store.Maintain(context.Background()))
		case n < 59:
			s.Elect(rng.IntN(3))
		case n < 60:
			copyReplica(s, 0, 1+rng.IntN(2))
		case n < 61:
			s.Crash(1 + rng.IntN(2))
		case n < 62:
			s.Check(s.Replicas[rng.IntN(3)].Flush())
		case n < 64:
			d := devices[rng.IntN(len(devices))]
			d.needs, d.target = randomNeeds(rng), 0
		case n < 68:
			id := fmt.Sprint("r", rng.IntN(ids))
			got, _, err := s.Replicas[rng.IntN(3)].Get(table, id)
			s.Check(err)
			if got.Hash() != model[id].Hash() {
				t.Fatalf("record %s is %q, not %q", id, got, model[id])
			}
		case n < 71:
			s.Check(s.ReviewModels(context.Background(), nil))
		case n < 72:
			s.Check(s.Replicas[rng.IntN(3)].Store.Erase(context.Background()))
		default:
			d := devices[rng.IntN(1+rng.IntN(len(devices)))] // some are away for long
			bytes, fresh := reply(s, rng.IntN(3), d), d.target == 0
			if rng.IntN(2) == 0 {
				bytes = bytes[:rng.IntN(len(bytes))]
			}
			whole := d.read(bytes)
			for _, g := range d.groups {
				d.expect(g.Range, past[g.position])
				if whole && fresh {
					d.expect(g.Range, model)
				}
			}
			for _, r := range model {
				if _, ok := d.records[r.Key]; whole && fresh && r.Exists() && !ok && d.needsAny(record.Range{Low: r.Key, High: r.Key + "\x00"}) {
					t.Fatalf("the device lacks %q", r.Key)
				}
			}
		}
	}
}

func (d *device) expect(within record.Range, model map[string]record.Record) {
	d.t.Helper()
	want := map[record.Key]record.Body{}
	for _, r := range model {
		if r.Exists() && within.Contains(r.Key) {
			want[r.Key] = r.Body
		}
	}
	got := maps.Clone(d.records)
	maps.DeleteFunc(got, func(k record.Key, _ record.Body) bool { return !within.Contains(k) })
	if !maps.EqualFunc(got, want, func(a, b record.Body) bool { return bytes.Equal(a, b) }) {
		d.t.Fatalf("in %q the device has %d records that differ from the model's %d", within, len(got), len(want))
	}
}

func copyReplica(s *decidetest.Shard, from, to int) {
	snapshot, err := s.Replicas[from].RaftSnapshot()
	s.Check(err)
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	s.Check(err)
	s.Check(snapshot.Close())
	if err := s.Replicas[to].Restore(snapshot.Index(), io.LimitReader(bytes.NewReader(stream.Bytes()), int64(stream.Len()-1))); err == nil {
		s.Check(fmt.Errorf("a Raft snapshot that was cut short was accepted"))
	}
	s.Check(s.Replicas[to].Restore(snapshot.Index(), &stream))
}

func fill(s *decidetest.Shard, rng *rand.Rand, records int) {
	var edits []*pb.Edit
	for i := range records {
		edits = append(edits, &pb.Edit{Type: table.Type, Id: fmt.Sprint("r", i), Place: new(place(i % 10)), Fields: []*pb.Field{{Name: "note", Value: text(rng, 300)}}})
	}
	s.Edit(table.Region, edits...)
}

func TestRegroupingCostsASubscriberNoBytes(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	fill(s, rand.New(rand.NewPCG(1, 1)), 500)
	d := newDevice(t)
	d.read(reply(s, 0, d))
	d.received = 0
	s.Regroup(table, []record.Key{"03", "06"}, nil)
	s.Regroup(table, []record.Key{"04"}, []record.Key{"06"})
	s.SetHorizon(s.Replicas[0].Counters().Position)
	s.Check(s.Replicas[0].Store.Maintain(context.Background()))
	if !d.read(reply(s, 0, d)) || d.received != 0 || len(d.groups) != 3 || len(d.records) != 500 {
		t.Fatalf("received %d bytes, and has %d groups and %d records", d.received, len(d.groups), len(d.records))
	}
}

func TestTheCheaperOfLogAndSnapshotIsSent(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 200)
	d := newDevice(t)
	cost := func() int {
		d.received = 0
		d.read(reply(s, 0, d))
		return d.received
	}
	whole := cost()
	fill(s, rng, 10)
	if got := cost(); got > whole/10 {
		t.Errorf("10 changes of 200 cost %d bytes, and the whole group %d", got, whole)
	}
	for range 5 {
		fill(s, rng, 200)
	}
	if got := cost(); got > whole*9/8 {
		t.Errorf("five rewrites cost %d bytes, and the whole group %d", got, whole)
	}
}

func TestADownloadOutlivesWritesAndTrims(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 2000)
	d := newDevice(t)
	whole := len(reply(s, 0, d))
	fill(s, rng, 20)
	for attempt := 0; ; attempt++ {
		bytes := reply(s, 0, d)
		if d.read(bytes[:min(len(bytes), whole/10)]) {
			break
		}
		if attempt == 11 {
			t.Fatalf("not done after %d bytes of %d", d.received, whole)
		}
		fill(s, rng, 2000)
		s.SetHorizon(s.Replicas[0].Counters().Position)
		s.Check(s.Replicas[0].Store.Maintain(context.Background()))
	}
}

func TestADownloadOutlivesASplitThatHasNoSnapshotsYet(t *testing.T) {
	s, noise := decidetest.New(t, 1, 32<<20), rand.NewChaCha8([32]byte{})
	var edits []*pb.Edit
	for i := range 500 {
		scan := &pb.Field{Name: "scan", Kind: pb.Field_BYTES, Value: make([]byte, 300)}
		_, _ = noise.Read(scan.Value) // it cannot fail
		edits = append(edits, &pb.Edit{Type: table.Type, Id: fmt.Sprint("r", i), Place: new(place(i % 10)), Fields: []*pb.Field{scan}})
	}
	s.Edit(table.Region, edits...)
	trimAll(s)
	d := newDevice(t)
	whole := reply(s, 0, d)
	d.read(whole[:len(whole)/2])
	s.Regroup(table, []record.Key{"03", "06"}, nil)
	if rest := reply(s, 0, d); !d.read(rest) || len(d.records) != 500 || len(rest) > len(whole)*6/10 {
		t.Fatalf("the second half of %d bytes took %d, and left %d records", len(whole), len(rest), len(d.records))
	}
}
