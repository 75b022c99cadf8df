package eventloop

import (
	"context"
	"errors"
	"syscall/js"
	"time"
)

// Await waits for a promise.
func Await(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	fulfil := js.FuncOf(func(_ js.Value, args []js.Value) any {
		value = args[0]
		close(settled)
		return nil
	})
	defer fulfil.Release()
	reject := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = errors.New(js.Global().Call("String", args[0]).String())
		close(settled)
		return nil
	})
	defer reject.Release()
	promise.Call("then", fulfil, reject)
	<-settled
	return value, err
}

// Yielding returns a context for long work that polls Err, which now and then lets events in. One of them may cancel the work.
func Yielding(ctx context.Context) context.Context { return yielding{ctx, time.Now()} }

const turn = 30 * time.Millisecond

// pausedUntil is shared, since all such work has to wait at the same time.
var pausedUntil time.Time

type yielding struct {
	context.Context
	began time.Time
}

func (y yielding) Err() error {
	now := time.Now()
	if now.Sub(y.began) > turn && now.Sub(pausedUntil) > turn {
		pausedUntil = now.Add(2 * time.Millisecond)
	}
	time.Sleep(pausedUntil.Sub(now))
	return y.Context.Err()
}
