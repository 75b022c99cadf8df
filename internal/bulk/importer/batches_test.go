package importer

import (
	"runtime"
	"testing"
)

func TestBatchesCountTheMemoryOfShortRows(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	b, tables, p := newBatches(nil, nil, nil), make([]table, 50), &put{encoded: make([]byte, 40)}
	before := heap()
	for row := range 500_000 {
		b.add(&tables[row%len(tables)], p, origin{number: row}, int64(row))
	}
	if taken := heap() - before; b.held < taken*9/10 || b.held > taken*11/10 {
		t.Errorf("%d bytes are counted, and %d are taken", b.held, taken)
	}
}
