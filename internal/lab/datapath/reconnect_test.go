package datapath

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/proto/pb"
)

var folder = flag.String("records", "", "a folder of files to draw records from, in place of the built-in samples")

// The shapes of shift-change's regions, with fewer assets.
const regions, cells, perCell, history, editsEach, cellsEach = 16, 16, 112, 24, 30, 5

var specs = []records.Spec{{Name: "asset", Bytes: 400}, {Name: "inspection", Bytes: 600}, {Name: "map_note", Bytes: 250}, {Name: "work_order", Bytes: 1000}}

type fleet struct {
	*decidetest.Shard
	*rand.Rand
	types    []*records.Type
	versions map[name]records.Version
	created  uint64
	devices  uint64
}

type name struct{ region, typ, number uint64 }

func table(region, typ uint64) record.Table {
	return record.Table{Region: fmt.Sprint("r", region), Type: specs[typ].Name}
}

func place(number uint64) string { return fmt.Sprintf("c%02d", number%cells) }

// write returns a record's put, or if it has had one, a patch.
func (f *fleet) write(n name) *pb.Edit {
	t, ref := f.types[n.typ], records.Ref{Region: n.region, Number: n.number, Created: -time.Duration(n.number) * time.Hour}
	old, exists := f.versions[n]
	next := records.Version{Seed: f.Uint64(), Made: time.Duration(f.Int64N(int64(12 * time.Hour))), Writer: f.Uint32N(records.Crews)}
	f.versions[n] = next
	e := &pb.Edit{Type: specs[n.typ].Name, Id: t.ID(ref)}
	if !exists {
		e.Place = new(place(n.number))
		for _, field := range t.Record(ref, next) {
			e.Fields = append(e.Fields, &pb.Field{Name: field.Name, Value: field.Value})
		}
		return e
	}
	e.Op, e.SeenPlace = pb.Edit_PATCH, new(place(n.number))
	seen := t.Patch(ref, old)
	for i, field := range t.Patch(ref, next) {
		e.Fields = append(e.Fields, &pb.Field{Name: field.Name, Value: field.Value, Seen: new(record.Field{Value: seen[i].Value}.Fingerprint())})
	}
	return e
}

// shift returns a new device's upload: patches, mostly of a few records, and one new record in ten.
func (f *fleet) shift(region uint64) *pb.Submission {
	var edits []*pb.Edit
	var calls []*pb.Call
	first := f.Uint64N(cells - cellsEach)
	for i := range editsEach {
		n := name{region, []uint64{0, 1, 1, 2, 3, 3, 3}[f.IntN(7)], uint64(perCell*math.Pow(f.Float64(), 3))*cells + first + f.Uint64N(cellsEach)}
		if i%10 == 9 {
			f.created++
			n.number = cells*perCell + f.created
		}
		edits, calls = append(edits, f.write(n)), append(calls, &pb.Call{Edits: 1, TimeMs: 1000})
	}
	upload, _, err := wire.SealUpload(table(region, 0).Region, 0, edits, calls...)
	f.Check(err)
	f.devices++
	upload.Writer, upload.Sequence, upload.After = 1<<40+f.devices, 1, &pb.Upload_Predecessor{}
	return &pb.Submission{Device: fmt.Sprint("tablet-", f.devices), Upload: upload, WriteScopes: []string{"*/*"}}
}

// needs returns the requests of a tablet that holds half of a region, and lacks the last fifteen versions of each group.
func (f *fleet) needs(region uint64) (requests []*pb.TableRequest) {
	first := f.Uint64N(cells / 2)
	for typ := range uint64(len(specs)) {
		t, _, err := f.Replicas[0].Table(table(region, typ))
		f.Check(err)
		request := &pb.TableRequest{Region: t.Name.Region, Type: t.Name.Type, Models: []uint32{1, 2, 3, 4}}
		request.Needs = []*pb.Range{record.Places(place(first), place(first+cells/2-1)).Proto()}
		for _, g := range t.Live(record.RangeOf(request.Needs[0])) {
			request.Cursors = append(request.Cursors, &pb.Cursor{Group: uint64(g.ID), Version: uint64(max(g.Version, g.Start+15) - 15)})
		}
		requests = append(requests, request)
	}
	return requests
}

func newFleet(b *testing.B) *fleet {
	f := &fleet{Shard: decidetest.New(b, 2, 1<<30), Rand: rand.New(rand.NewPCG(1, 2)), versions: map[name]records.Version{}}
	samples := records.BuiltIn()
	if *folder != "" {
		var err error
		samples, err = records.Load(*folder)
		f.Check(err)
	}
	f.types = samples.Types(specs...)
	var cuts []record.Key
	for cell := range uint64(cells - 1) {
		cuts = append(cuts, record.Key(place(cell+1)))
	}
	for region := range uint64(regions) {
		for typ := range uint64(len(specs)) {
			var puts []*pb.Edit
			for number := range uint64(cells * perCell) {
				puts = append(puts, f.write(name{region, typ, number}))
			}
			f.Edit(table(region, typ).Region, puts...)
			f.Regroup(table(region, typ), cuts, nil)
		}
	}
	for _, r := range f.Replicas {
		f.Check(r.Store.Maintain(b.Context()))
	}
	for i := range uint64(regions * history) {
		f.Commit(f.shift(i % regions))
	}
	return f
}

// BenchmarkReconnect gives the median microseconds of each step, with two copies. In a storm, each region's data has left the
// processor's caches before its next tablet comes, so "cold" empties them first.
func BenchmarkReconnect(b *testing.B) {
	for _, cold := range []bool{true, false} {
		b.Run(map[bool]string{true: "cold", false: "warm"}[cold], func(b *testing.B) {
			f := newFleet(b)
			f.Check(f.ReviewModels(b.Context(), nil))
			for _, r := range f.Replicas {
				f.Check(r.Flush())
			}
			took, out, other := map[string][]time.Duration{}, bufio.NewWriter(io.Discard), make([]byte, 64<<20)
			var applying time.Duration
			decider := f.Leader.Decider(f.Replicas[0].Shard, func(entry []byte) (bool, error) {
				defer func(began time.Time) { applying = time.Since(began) }(time.Now())
				return f.Apply(entry)
			})
			var before, after runtime.MemStats
			var bytes, objects uint64
			for b.Loop() {
				region := f.Uint64N(regions)
				submission, needs := f.shift(region), append(f.needs(region), f.needs(f.Uint64N(regions))...)
				runtime.ReadMemStats(&before)
				for i := 0; cold && i < len(other); i += 64 {
					other[i]++
				}
				began := time.Now()
				upload := decide.Decode(submission)
				decoded := time.Now()
				receipts, err := decider.Commit(b.Context(), []*decide.Upload{upload}, (*decide.Batch).Upload)
				committed := time.Now()
				if err != nil || receipts[0].Error != nil || len(receipts[0].Outcomes) > 0 {
					b.Fatal(receipts, err)
				}
				for _, request := range needs {
					plan, err := planner.New(b.Context(), f.Replicas[0].Shard, request, planner.Options{Encoding: &pb.Encoding{Model: true, Appends: true}})
					f.Check(err)
					f.Check(plan.Write(out, 0))
				}
				steps := map[string]time.Duration{
					"plan": time.Since(committed), "total": time.Since(began), "decode": decoded.Sub(began), "decide": committed.Sub(decoded) - applying, "apply": applying,
				}
				runtime.ReadMemStats(&after)
				bytes, objects = bytes+after.TotalAlloc-before.TotalAlloc, objects+after.Mallocs-before.Mallocs
				for step, d := range steps {
					took[step] = append(took[step], d)
				}
			}
			for _, step := range slices.Sorted(maps.Keys(took)) {
				slices.Sort(took[step])
				b.ReportMetric(float64(took[step][b.N/2].Microseconds()), step+"-µs")
			}
			b.ReportMetric(float64(bytes/uint64(b.N)), "B/op")
			b.ReportMetric(float64(objects/uint64(b.N)), "allocs/op")
			b.ReportMetric(0, "ns/op")
			b.ReportAllocs()
		})
	}
}

// BenchmarkReview is the first review of a table's model after it has been patched.
func BenchmarkReview(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		f := newFleet(b)
		b.StartTimer()
		f.Check(f.ReviewModels(b.Context(), nil))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*regions*len(specs)), "µs/table")
}
