package planner_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/proto/pb"
)

func closing(rng *rand.Rand, records int) *pb.Edit {
	return &pb.Edit{Type: table.Type, Id: fmt.Sprint("r", rng.IntN(records)), Op: pb.Edit_PATCH, Fields: []*pb.Field{
		{Name: "closed", Value: fmt.Appendf(nil, `"2027-%02d-%02d %02d:%02d:%02d"`, 1+rng.IntN(12), 1+rng.IntN(28), rng.IntN(24), rng.IntN(60), rng.IntN(60))},
		{Name: "crew", Value: fmt.Appendf(nil, `"north-%d"`, rng.IntN(20))},
		{Name: "status", Value: []byte([]string{`"closed"`, `"deferred"`, `"needs parts"`}[rng.IntN(3)])},
	}}
}

// textStorm has devices catch up on one group of text patches, at one node. Their cursors lie in the first third of its
// versions, and it grows by a quarter meanwhile. It returns the bytes that the node prepared and sent, and its time planning.
func textStorm(t testing.TB, seed uint64, versions, devices int) (prepared, sent float64, planning time.Duration) {
	const records = 2000
	s, rng, cursors := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	fill(s, rng, records)
	s.Check(s.Replicas[0].Store.Maintain(t.Context()))
	plan := func(cursors ...*pb.Cursor) *planner.Plan {
		p, err := planner.New(t.Context(), s.Replicas[0].Shard, &pb.TableRequest{Region: table.Region, Type: table.Type, Cursors: cursors, Models: []uint32{1}},
			planner.Options{Encoding: &pb.Encoding{Model: true}, Build: func(_ context.Context, compact func() error) error { return compact() }})
		s.Check(err)
		return p
	}
	preparedBytes := func() float64 {
		var metric dto.Metric
		s.Check(s.Replicas[0].Shard.Metrics().PreparedBytes.Write(&metric))
		return metric.Counter.GetValue()
	}
	first := plan().Next().Cursors[0]
	before, written, total := preparedBytes(), 0, versions+rng.IntN(versions/4)
	for device := range devices {
		for ; written < total+total*(device+1)/devices/4; written++ {
			s.Edit(table.Region, closing(rng, records))
		}
		start := time.Now()
		snapshots, log := plan(&pb.Cursor{Group: first.Group, Version: first.Version + cursors.Uint64N(uint64(total/3))}).Size()
		sent, planning = sent+float64(snapshots+log), planning+time.Since(start)
	}
	return preparedBytes() - before, sent, planning
}

func TestMoreReadersPrepareNothingMore(t *testing.T) {
	for _, versions := range []int{40, 600} {
		few, _, _ := textStorm(t, 1, versions, 24)
		if many, _, _ := textStorm(t, 1, versions, 240); many > 1.01*few {
			t.Errorf("%d versions: %v bytes were prepared for 24 devices, and %v for 240", versions, few, many)
		}
	}
}

func BenchmarkTextStorm(b *testing.B) {
	for _, versions := range []int{40, 600, 6000} {
		for _, devices := range []int{2, 24, 240} {
			b.Run(fmt.Sprintf("%d versions, %d devices", versions, devices), func(b *testing.B) {
				var prepared, sent, micros, runs float64
				for ; b.Loop(); runs++ {
					p, s, planning := textStorm(b, uint64(runs), versions, devices)
					prepared, sent, micros = prepared+p, sent+s, micros+float64(planning.Microseconds())
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(prepared/runs, "prepared-B")
				b.ReportMetric(sent/runs/float64(devices), "sent-B/device")
				b.ReportMetric(micros/runs/float64(devices), "µs/device")
			})
		}
	}
}
