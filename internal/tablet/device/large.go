package device

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/transfer"
	"github.com/grouplog/grouplog/proto/pb"
)

// A large call could not be sent again whole after every drop of the link, and would hold up its chain meanwhile.
// So its content travels ahead, beside the sync's requests, and only then does it take a place in the chain.
const (
	// LargeCall is the encoded size above which a call is large.
	LargeCall = 64 << 10
	// mostArrived bounds the content that a run keeps for uploads that it has transferred and not yet sent.
	mostArrived = 8 << 20
)

func (c Call) large() bool { return c.Size > LargeCall }

// largeUpload is a call, or an upload that was sealed earlier, whose content is to be transferred.
type largeUpload struct {
	call   Call
	sealed *Upload
}

// key tells transfers apart: a call by its first edit, and an upload by its ID, negated.
// Several uploads may have the same first edit, since a call that follows its record leaves one behind in each region.
func (l largeUpload) key() int64 {
	if l.sealed != nil {
		return -int64(l.sealed.ID)
	}
	return l.call.Edits[0]
}

// transfers is the state of a run's goroutine that transfers large content.
type transfers struct {
	// Only the run uses these.
	done    chan struct{} // set while it runs
	cancel  context.CancelCauseFunc
	failure error // of the last one. It holds up nothing else, and a live sync tries again at retryAt
	retryAt time.Time

	current atomic.Int64 // the key of what is on its way

	mu      sync.Mutex
	uploads map[int64]*Upload // whose content has arrived, by key
	err     error
}

// arrived returns the upload with this key, if its content has been transferred.
func (t *transfers) arrived(key int64, region string) *Upload {
	t.mu.Lock()
	defer t.mu.Unlock()
	if u := t.uploads[key]; u != nil && u.Region == region {
		return u
	}
	return nil
}

// full reports whether enough content has arrived to be sent first.
func (t *transfers) full() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	size := 0
	for _, u := range t.uploads {
		size += len(u.frame.Content)
	}
	return size >= mostArrived
}

func (t *transfers) known() []int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.uploads))
}

// keep forgets those of the known uploads that are not wanted: they have been sealed or withdrawn.
func (t *transfers) keep(known []int64, wanted map[int64]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, edit := range known {
		if !wanted[edit] {
			delete(t.uploads, edit)
		}
	}
}

func (t *transfers) wait() {
	if t.done != nil {
		<-t.done
	}
}

// poll reports whether a transfer is running, and notes how the last one has ended.
func (t *transfers) poll() (running bool) {
	if t.done == nil {
		return false
	}
	select {
	case <-t.done:
		t.cancel(nil)
		t.done, t.failure, t.err = nil, t.err, nil
		if t.failure != nil {
			t.retryAt = time.Now().Add(firstRetry)
		}
		return false
	default:
		return true
	}
}

// outboxAndTransfers looks through the queue, starts on its large uploads, and stops the transfer of one that has been withdrawn.
func (r *run) outboxAndTransfers(ctx context.Context) (*outbox, error) {
	t := &r.transfers
	running, current := t.poll(), t.current.Load()
	o, err := r.outbox()
	if err != nil {
		return nil, err
	}
	wanted := slices.ContainsFunc(o.large, func(l largeUpload) bool { return l.key() == current })
	switch {
	case running && !wanted && !o.arrived[current] && t.current.Load() == current:
		t.cancel(errOutdated)
	case !running && len(o.large) == 0:
		t.failure = nil
	case !running && !t.full() && (t.failure == nil || r.live && !time.Now().Before(t.retryAt)):
		r.transfer(ctx, o.large)
	}
	return o, nil
}

// transfer starts on the outbox's large uploads. No transfer may be running.
func (r *run) transfer(ctx context.Context, large []largeUpload) {
	t, done := &r.transfers, make(chan struct{})
	ctx, t.cancel = context.WithCancelCause(ctx)
	t.done, t.failure = done, nil
	t.current.Store(large[0].key())
	if t.uploads == nil {
		t.uploads = map[int64]*Upload{}
	}
	go func() {
		defer r.device.Edited()
		defer close(done)
		defer func() {
			if errors.Is(context.Cause(ctx), errOutdated) {
				t.err = nil
			}
		}()
		for size := 0; len(large) > 0 && size < mostArrived && t.err == nil; large = large[1:] {
			var u *Upload
			t.current.Store(large[0].key())
			u, t.err = r.transferOne(ctx, large[0])
			if u != nil {
				size += u.Size
				t.mu.Lock()
				t.uploads[large[0].key()] = u
				t.mu.Unlock()
				r.device.Edited()
			}
		}
	}()
}

func (r *run) transferOne(ctx context.Context, large largeUpload) (u *Upload, err error) {
	if f := large.sealed; f != nil && f.handIn != nil {
		u = &Upload{ChainID: f.ChainID, Size: len(f.frame.Content), frame: f.frame}
	} else if f != nil {
		u = &Upload{ChainID: f.ChainID, Edits: f.Edits, Size: f.Size}
		u.frame, err = r.device.content(f)
	} else {
		u, err = r.device.seal([]Call{large.call})
	}
	if err == nil {
		u.frame, err = r.stage(ctx, u.frame, LargeCall)
	}
	if err != nil {
		return nil, err
	}
	return u, nil
}

// stage sends a frame's content ahead of it if that is above a size, resuming at the byte, and returns a frame that names it.
func (r *run) stage(ctx context.Context, frame *pb.Upload, above int) (*pb.Upload, error) {
	if len(frame.Content) <= above { // once compressed
		return frame, context.Cause(ctx)
	}
	nodes := r.device.Connect()
	defer nodes.Close()
	moves := transfer.New(nodes)
	moves.Patience = r.device.config.Patience
	return moves.StageUpload(ctx, frame)
}
