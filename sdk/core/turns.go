package core

import (
	"cmp"
	"sync"
)

// turns keeps calls in the order in which they were made.
type turns struct {
	mu   sync.Mutex
	last <-chan struct{} // closed when every turn that has been taken has ended; nil if none has been taken
}

var noWait = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// taken returns a channel that is closed when the turns that have been taken so far have ended.
func (t *turns) taken() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	return cmp.Or(t.last, noWait)
}

// take returns a channel that is closed when the turn begins. The caller must end it after that, and may do so more than once.
func (t *turns) take() (begun <-chan struct{}, end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ended := make(chan struct{})
	begun, t.last = cmp.Or(t.last, noWait), ended
	return begun, sync.OnceFunc(func() { close(ended) })
}
