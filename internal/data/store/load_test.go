package store_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// sixteenGroups stores a table as the simulator's are, without a model.
func sixteenGroups(b *testing.B) *store.Shard {
	s := decidetest.New(b, 1, 32<<20)
	var edits []*pb.Edit
	var cuts []record.Key
	for i := range 3200 {
		place := fmt.Sprintf("cell%02d", i%16)
		edits = append(edits, &pb.Edit{Type: assets.Type, Id: fmt.Sprint("record", i), Place: &place, Fields: []*pb.Field{{Name: "v", Value: fmt.Appendf(nil, "%x", i*i*i*7919)}}})
		if i > 0 && i < 16 {
			cuts = append(cuts, record.MakeKey(place, ""))
		}
	}
	s.Edit(assets.Region, edits...)
	s.Regroup(assets, cuts, nil)
	s.Check(s.Replicas[0].Store.Maintain(b.Context()))
	s.Check(s.Replicas[0].Flush())
	return s.Replicas[0].Shard
}

func BenchmarkLoadTable(b *testing.B) {
	shard := sixteenGroups(b)
	b.ReportAllocs()
	for b.Loop() {
		shard.Reload(assets)
	}
}

// BenchmarkCollectTables times a collection with the full fleet's tables in memory.
func BenchmarkCollectTables(b *testing.B) {
	shard, tables := sixteenGroups(b), make([]*store.Table, 20_000)
	for i := range tables {
		tables[i] = shard.Reload(assets)
	}
	for b.Loop() {
		runtime.GC()
	}
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	b.ReportMetric(float64(heap.HeapObjects)/float64(len(tables)), "objects/table")
	b.ReportMetric(float64(heap.HeapAlloc)/float64(len(tables)), "B/table")
	runtime.KeepAlive(tables)
}
