package office

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
)

// budget bounds the memory that JSON requests have in hand on one node, so that the office cannot crowd out the tablets.
type budget struct {
	bytes *semaphore.Weighted
	most  int64 // that one request is charged: two of the largest do not fit, and small ones fit beside one
	large *largeReplies
}

// largeReplies is what a budget knows of them.
type largeReplies struct {
	bytes  atomic.Int64 // since the last collection that they caused
	lastMS atomic.Int64 // the Unix time of the latest
}

// newBudget returns an eighth of a node's memory, up to 128 MiB.
func newBudget(memory int64) budget {
	size := min(max(memory/8, 32<<20), 128<<20)
	return budget{semaphore.NewWeighted(size), size * 3 / 4, new(largeReplies)}
}

// take waits a second for room. release may be called more than once.
func (b budget) take(ctx context.Context, bytes int64) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	bytes = min(bytes, b.most)
	if b.bytes.Acquire(ctx, bytes) != nil {
		return func() {}, &wire.Refusal{Code: wire.CodeOverloaded, Message: "this node has too many JSON requests in hand", RetryAfterMS: 500}
	}
	// A page's size is known only once it has been read. Most are far from full, so each counts double only while some are large.
	if bytes == readBytes && clock.Since(time.UnixMilli(b.large.lastMS.Load())).Abs() < 10*time.Second {
		b.bytes.Release(bytes)
		return b.take(ctx, 2*bytes)
	}
	return sync.OnceFunc(func() { b.bytes.Release(bytes) }), nil
}

// largeReply is the size from which a reply's garbage counts.
const largeReply = 1 << 20

// collectAfter is called with a reply's size before its request's share is released. Building a reply copies it several times,
// and large ones do that faster than the collector runs. So near the heap's limit, their requests wait for a collection now and then.
func (b budget) collectAfter(reply int) {
	if reply < largeReply {
		return
	}
	b.large.lastMS.Store(clock.Now().UnixMilli())
	if b.large.bytes.Add(int64(reply)) < b.most/4 {
		return
	}
	makeRoom(8 * b.most)
	b.large.bytes.Store(0)
}

// makeRoom waits for a collection unless so many more bytes fit within the heap's limit. The runtime would allocate them first.
func makeRoom(bytes int64) {
	if bytes < largeReply {
		return
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(heap)
	if heap[0].Value.Uint64()+uint64(bytes) > heap[1].Value.Uint64() {
		runtime.GC()
	}
}

// turns bounds the values that are encoded or decoded at once. A request is charged for what it keeps, but while it does either it
// holds two more copies, whose size shows only afterwards. A turn waits for nothing but a core.
type turns chan struct{}

func newTurns(memory int64) turns { return make(turns, max(memory/(256<<20), 1)) }

func (t turns) marshal(marshal func(any) ([]byte, error), v any) ([]byte, error) {
	t <- struct{}{}
	defer func() { <-t }()
	return marshal(v)
}

// over returns a codec that takes turns.
func (t turns) over(codec rpc.Codec) rpc.Codec {
	return rpc.Codec{
		Marshal: func(v any) ([]byte, error) { return t.marshal(codec.Marshal, v) },
		Unmarshal: func(data []byte, v any) error {
			if len(data) >= largeReply {
				t <- struct{}{}
				defer func() { <-t }()
			}
			return codec.Unmarshal(data, v)
		},
	}
}
