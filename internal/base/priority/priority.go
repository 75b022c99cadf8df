// Package priority orders a node's work for its cores, which Go's scheduler does not. journal/priority.md has the reasons.
//
// A request's context carries its class. Interactive work runs as soon as it is ready. The lower classes run in slices of a few
// milliseconds, and call Yield before each. That returns once a core has nothing else to do, or once the class has had less than
// its share of the cores, so they take what is left and never starve.
//
// Raft's goroutines come before all three: they wait nowhere, while interactive requests pass a cores.Gate.
package priority

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// Class is how urgent some work is. The numbers pass between nodes.
type Class uint32

const (
	// Interactive is an ordinary reconnect, a live change or a call. It is the class of a context that has been given none.
	Interactive Class = iota
	// Backlog is a long queue of edits. Other devices are waiting for them, so it comes before downloads.
	Backlog
	// Bulk is the download of a device that has to start over.
	Bulk
)

// work is what a context carries.
type work struct {
	scheduler *Scheduler
	class     Class
	since     time.Time
}

type workKey struct{}

// With returns a context whose work has a class, and starts now. Within a class the oldest work goes first, so that it ends and frees its memory.
func (s *Scheduler) With(ctx context.Context, class Class) context.Context {
	return s.WithAge(ctx, class, 0)
}

// WithAge is With for work that has already waited for so long, here or on another node.
func (s *Scheduler) WithAge(ctx context.Context, class Class, age time.Duration) context.Context {
	return context.WithValue(ctx, workKey{}, work{s, min(class, Bulk), clock.Now().Add(-age)})
}

func workOf(ctx context.Context) work {
	w, _ := ctx.Value(workKey{}).(work)
	return w
}

// Of returns the class of a context's work.
func Of(ctx context.Context) Class { return workOf(ctx).class }

// Age returns how long ago a context's work began. It must have a class.
func Age(ctx context.Context) time.Duration { return clock.Since(workOf(ctx).since) }

// Yield returns when the next slice of a context's work may run, or with the context's error. cost is about how much CPU time the
// slice takes. Only the class's share is counted by it, so a rough figure will do. The caller must hold nothing that more urgent work waits for.
func Yield(ctx context.Context, cost time.Duration) error {
	w := workOf(ctx)
	if w.class == Interactive {
		return nil
	}
	return w.scheduler.await(ctx, w, cost)
}

// YieldWithin is Yield for a caller that others do wait for. It reports whether the turn has come in time.
func YieldWithin(ctx context.Context, cost, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return Yield(ctx, cost) == nil
}
