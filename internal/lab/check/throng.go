package check

import (
	"context"
	"sync"
)

// SentOn counts the live replies for which a node had no room, and that it referred to another, which then answered.
const SentOn = "live replies sent on by a full node"

// A throng is more watchers than one node has room for.
type throng struct {
	mu      sync.Mutex
	address string // where they last gathered
	replies context.Context
	disband context.CancelFunc
}

// Gather has every watcher of the throng drop its reply, and dial one node.
func (w *Workload) Gather(address string) {
	t := &w.throng
	t.mu.Lock()
	defer t.mu.Unlock()
	t.disband()
	t.address = address
	t.replies, t.disband = context.WithCancel(context.Background())
}

// join watches like any other watcher, and starts again at the node of each gathering.
func (t *throng) join(ctx context.Context, p *probe) {
	for ctx.Err() == nil {
		t.mu.Lock()
		address, replies := t.address, t.replies
		t.mu.Unlock()
		watching, stop := context.WithCancel(ctx)
		forget := context.AfterFunc(replies, stop)
		p.watch(watching, address)
		forget()
		stop()
	}
}
