package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func TestTheHeapLeavesRoomForWhatTheRuntimeDoesNotCount(t *testing.T) {
	const budget = 2000 << 20
	for uncounted, want := range map[int64]int64{-500 << 20: 1800 << 20, 300 << 20: 1500 << 20, 5000 << 20: 1000 << 20} {
		if got := heapLimit(budget, uncounted); got != want {
			t.Errorf("with %d bytes beside the heap, its limit is %d, not %d", uncounted, got, want)
		}
	}
	for live, want := range map[int64]int{0: 300, 128 << 20: 200, 8 << 30: 100} {
		if got := gcPercent(live); got != want {
			t.Errorf("a heap of %d bytes may grow by %d%%, not %d%%", live, got, want)
		}
	}
}

func TestASmallNodeLeavesAQuarterForBursts(t *testing.T) {
	const text = 68 << 20
	for _, budget := range []int64{256 << 20, 384 << 20, 512 << 20} {
		for _, uncounted := range []int64{-100 << 20, text, text + budget/10} {
			if resident := heapLimit(budget, uncounted) + max(uncounted, text); resident > budget*3/4 {
				t.Errorf("a node of %d MiB is steered to %d", budget>>20, resident>>20)
			}
		}
	}
}

func TestCachesGiveWayToRequestsAndComeBack(t *testing.T) {
	const limit, caches = 1000, 450
	share, governor := 1.0, cacheShare{share: 1}
	settle := func(requests int64) (live int64) {
		for range 100 {
			live = requests + int64(caches*share)
			share = governor.next(governor.collections+1, live, limit)
		}
		return live
	}
	if live := settle(400); live > limit*6/10 {
		t.Errorf("%d of %d bytes stayed in use", live, limit)
	}
	settle(0)
	if share != 1 {
		t.Errorf("without requests, the caches use %v of their sizes", share)
	}
}

func TestOneMeasureOfTheHeapShrinksTheCachesOnlyOnce(t *testing.T) {
	governor := cacheShare{share: 1}
	for range 20 {
		if share := governor.next(1, 620, 1000); share < 0.9 || share >= 1 {
			t.Fatalf("a heap that is a little too large leaves the caches %v of their sizes", share)
		}
	}
}

// The runtime takes its overhead out of the limit first, so a limit that only the live heap fits has it collect without end.
func TestTheLeastLimitLeavesTheCollectorRoom(t *testing.T) {
	var sparse [][]byte // one object in each span, as a cache that has shrunk leaves them
	all := make([][]byte, 1<<18)
	for i := range all {
		all[i] = make([]byte, 1<<10)
		if i%8 == 0 {
			sparse = append(sparse, all[i])
		}
	}
	clear(all)
	runtime.GC()
	heap := readHeap()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heap.leastLimit()))
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	if int64(goal[0].Value.Uint64()) < heap.live+heap.live/8 {
		t.Errorf("the next collection is due at %d bytes, with %d live", goal[0].Value.Uint64(), heap.live)
	}
	runtime.KeepAlive(sparse)
}
