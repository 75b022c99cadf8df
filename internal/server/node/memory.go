package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// governMemory keeps the process within its budget until ctx ends. It tunes the garbage collector, unless Go's own variables do,
// and takes from the caches what requests need.
func (n *Node) governMemory(ctx context.Context) {
	returnLargeBlocks()
	self := process.Process{Pid: int32(os.Getpid())}
	ticker := loops.NewTicker(time.Second / 2)
	caches := cacheShare{share: 1}
	for limit, percent, before := int64(0), 0, readHeap(); ; {
		heap := readHeap()
		var uncounted int64
		if memory, err := self.MemoryInfo(); err == nil {
			uncounted = int64(memory.RSS) - heap.mapped
		}
		allowed := heapLimit(n.Memory, uncounted)
		if scale := n.scaleCaches.Load(); scale != nil {
			(*scale)(caches.next(heap.collections, heap.live, allowed))
		}
		// Either setting stops the world, so each moves in steps. A collection counts as live all that was allocated while it ran,
		// so one high figure may be a burst's garbage, and must not raise the limit for the rest of that burst.
		if next := max(allowed, min(heap.leastLimit(), before.leastLimit())); max(next-limit, limit-next) > n.Memory/64 && os.Getenv("GOMEMLIMIT") == "" {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if next := gcPercent(heap.live); next != percent && os.Getenv("GOGC") == "" {
			percent = next
			debug.SetGCPercent(percent)
		}
		before = heap
		if !ticker.Wait(ctx, nil) {
			return
		}
	}
}

// heapState is the runtime's account of its memory.
type heapState struct {
	mapped      int64 // all that its limit counts
	overhead    int64 // of that, what can hold no object: stacks, its own tables, and the gaps in spans
	live        int64 // as of the last collection
	collections int64
}

func readHeap() heapState {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	mapped := value(0) - value(1)
	return heapState{mapped: mapped, overhead: mapped - value(2) - value(3), live: value(4), collections: value(5)}
}

// leastLimit leaves room for garbage. With none the collector would never stop, and requests would pile up and need still more.
func (h heapState) leastLimit() int64 { return h.overhead + h.live + h.live/3 }

// heapLimit keeps the resident memory within budget. The runtime counts neither the program's text nor, in a build with cgo, the
// database's cache and what malloc wastes on it. A tenth is left for bursts, which outrun the collector.
func heapLimit(budget, uncounted int64) int64 {
	// A small node needs more than a tenth: its largest requests allocate up to 100 MB during one collection.
	// The text counts before uncounted shows it, since at the start the heap has mapped pages that are not resident.
	const text = 70 << 20
	leastLeft := min(budget*5/16, 128<<20) + max(uncounted, text)
	leastHeap := budget / 2
	if budget < 512<<20 { // the text alone is a quarter of 256 MiB
		leastHeap = min(leastHeap, 96<<20)
	}
	return max(budget-max(budget/10+max(uncounted, 0), leastLeft), leastHeap)
}

// cacheShare is how much of their sizes the caches may use.
type cacheShare struct {
	share       float64
	collections int64
}

// next moves the share so that the live heap takes at most three fifths of the limit. Only a collection measures that heap, so it
// moves once for each: a second step on the same figure would empty the caches just when a storm is at its height.
func (c *cacheShare) next(collections, live, limit int64) float64 {
	const (
		liveShare   = 0.6
		cachesShare = 0.4  // of the limit, roughly, when they are full
		least       = 0.25 // any less, and their misses would slow the requests into needing more
	)
	if collections != c.collections {
		c.collections, c.share = collections, min(max(c.share+(liveShare-float64(live)/float64(limit))/cachesShare, least), 1)
	}
	return c.share
}

// gcPercent lets a small heap grow fourfold between collections, and a large one double. What makes a heap large is cached bytes,
// which cost the collector little, while touching new memory costs a page fault just when a storm is at its height.
func gcPercent(live int64) int {
	const room, step = 256 << 20, 50
	return int(min(max(100*room/max(live, 1)/step*step, 100), 300))
}
