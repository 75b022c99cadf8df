// Package core presents the tablet library as methods on numbered handles, with JSON requests and replies.
// It is everything behind the C interface but the C. docs/c.md lists the methods.
package core

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/grouplog/grouplog/client"
)

// Handle names an object. Numbers are never used twice, so a stale one is an error and not another object.
type Handle uint64

// Library is the handle of the methods that need no object.
const Library Handle = 0

// Status says what a reply's data is. The numbers are those of grouplog.h.
type Status int32

// The statuses.
const (
	JSON Status = iota
	Bytes
	Failed
	End
)

// Reply is a method's result.
type Reply struct {
	Status Status
	Handle Handle // a new object, which the caller must release
	Data   []byte
}

// action is a method that is bound to its object and its request.
type action func(context.Context) Reply

type object interface {
	// bind runs on the caller's thread, so it sees calls in the order in which they were made. It must not block.
	bind(method string, request []byte) action
	release()
}

var (
	objects    sync.Map // Handle to object
	lastHandle atomic.Uint64
)

func register(o object) Handle {
	handle := Handle(lastHandle.Add(1))
	objects.Store(handle, o)
	return handle
}

// Release frees an object, and so cancels the methods that were given it as their canceller. It does not wait, and ignores a handle that is gone.
func Release(handle Handle) {
	o, ok := objects.LoadAndDelete(handle)
	if ok {
		o.(object).release()
	}
}

// Canceller returns a handle whose release cancels the methods that it was passed to.
func Canceller() Handle {
	ctx, cancel := context.WithCancel(context.Background())
	return register(canceller{ctx, cancel})
}

// Call runs a method on the caller's thread. cancel is a Canceller, or 0.
func Call(handle Handle, method string, request []byte, cancel Handle) Reply {
	return run(contextOf(cancel), bind(handle, method, request))
}

// Start runs a method in the background, and then calls done, once.
func Start(handle Handle, method string, request []byte, cancel Handle, done func(Reply)) {
	ctx, act := contextOf(cancel), bind(handle, method, request)
	job := func() { done(run(ctx, act)) }
	select {
	case idleWorker <- job:
	default:
		go work(job)
	}
}

// idleWorker reaches a goroutine whose stack has grown already. Growing a new one to SQLite's depth costs more than a small query.
var (
	idleWorker  = make(chan func())
	idleWorkers atomic.Int32
)

func work(job func()) {
	const mostIdle = 2
	defer idleWorkers.Add(-1)
	for job(); idleWorkers.Add(1) <= mostIdle; job() {
		job = <-idleWorker
		idleWorkers.Add(-1)
	}
}

func bind(handle Handle, method string, request []byte) action {
	if handle == Library {
		return bindLibrary(method, request)
	}
	o, ok := objects.Load(handle)
	if !ok {
		return refuse(client.ErrClosed)
	}
	return o.(object).bind(method, request)
}

// run turns a panic into an error, since the app could not catch it.
func run(ctx context.Context, act action) (reply Reply) {
	defer func() {
		if p := recover(); p != nil {
			reply = failure(coded{"internal", fmt.Errorf("%v\n%s", p, debug.Stack())})
		}
	}()
	return act(ctx)
}

func refuse(err error) action { return func(context.Context) Reply { return failure(err) } }

func noSuchMethod(method string) action {
	return refuse(invalid("this handle has no method %q", method))
}

type canceller struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (canceller) bind(method string, _ []byte) action { return noSuchMethod(method) }
func (c canceller) release()                          { c.cancel() }

func contextOf(cancel Handle) context.Context {
	if cancel == 0 {
		return context.Background()
	}
	found, _ := objects.Load(cancel)
	if c, ok := found.(canceller); ok {
		return c.ctx
	}
	ctx, released := context.WithCancel(context.Background())
	released()
	return ctx
}
