package datapath

import (
	"math"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/proto/pb"
)

// BenchmarkHotFeed times reading ahead for the office's patches to a few regions, which have had several for each record.
func BenchmarkHotFeed(b *testing.B) {
	const hotRegions, writesEach, before = 4, 40, 2500
	f, other := newFleet(b), make([]byte, 16<<20)
	f.Check(f.ReviewModels(b.Context(), nil))
	next := func() *pb.Submission {
		region, edits := f.Uint64N(hotRegions), make([]*pb.Edit, writesEach)
		for i := range edits {
			edits[i] = f.write(name{region, []uint64{0, 1, 1, 2, 3, 3, 3}[f.IntN(7)], uint64(perCell*math.Pow(f.Float64(), 3))*cells + f.Uint64N(cells)})
		}
		upload, _ := f.Seal(table(region, 0).Region, edits...)
		return &pb.Submission{Device: "office", Upload: upload}
	}
	for range before {
		f.Commit(next())
	}
	var took time.Duration
	for b.Loop() {
		submission := next()
		uploads := []*decide.Upload{decide.Decode(submission)}
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		began := time.Now()
		f.Prefetch(uploads)
		took += time.Since(began)
		f.Commit(submission)
	}
	b.ReportMetric(float64(took)/float64(b.N*writesEach), "ns/write")
	b.ReportMetric(0, "ns/op")
}
