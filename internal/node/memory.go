package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// governMemory keeps the process within its budget until ctx ends. It tunes the garbage collector, unless Go's own variables do,
// and takes from the caches what requests need.
func (n *Node) governMemory(ctx context.Context) {
	self := process.Process{Pid: int32(os.Getpid())}
	heap := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}
	ticker := time.NewTicker(time.Second / 2)
	defer ticker.Stop()
	caches := cacheShare{share: 1}
	for limit, percent := int64(0), 0; ; {
		metrics.Read(heap)
		var uncounted int64
		if memory, err := self.MemoryInfo(); err == nil {
			uncounted = int64(memory.RSS) - int64(heap[0].Value.Uint64()-heap[1].Value.Uint64())
		}
		live, allowed := int64(heap[2].Value.Uint64()), heapLimit(n.Memory, uncounted)
		if scale := n.scaleCaches.Load(); scale != nil {
			(*scale)(caches.next(heap[3].Value.Uint64(), live, allowed))
		}
		// A limit that leaves no room has the collector take the cores, so that requests pile up and need still more.
		// Either setting stops the world, so each moves in steps.
		if next := max(allowed, live+live/2); max(next-limit, limit-next) > n.Memory/64 && os.Getenv("GOMEMLIMIT") == "" {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if next := gcPercent(live); next != percent && os.Getenv("GOGC") == "" {
			percent = next
			debug.SetGCPercent(percent)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// heapLimit keeps the resident memory within budget. The runtime counts neither the program's text nor, in a build with cgo, the
// database's cache and what malloc wastes on it. A tenth is left for bursts, which outrun the collector.
func heapLimit(budget, uncounted int64) int64 {
	return max(budget-budget/10-max(uncounted, 0), budget/2)
}

// cacheShare is how much of their sizes the caches may use.
type cacheShare struct {
	share       float64
	collections uint64
}

// next moves the share so that the live heap takes at most three fifths of the limit. Only a collection measures that heap, so it
// moves once for each: a second step on the same figure would empty the caches just when a storm is at its height.
func (c *cacheShare) next(collections uint64, live, limit int64) float64 {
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
