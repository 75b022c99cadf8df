//go:build race

package heavypool

import (
	"sync"
	"weak"
)

// Pool is used as sync.Pool is. New is required.
type Pool struct {
	New func() any

	mu   sync.Mutex
	free weak.Pointer[[]any]
}

// Get takes an object, or makes one.
func (p *Pool) Get() any {
	p.mu.Lock()
	defer p.mu.Unlock()
	free := p.free.Value()
	if free == nil || len(*free) == 0 {
		return p.New()
	}
	object := (*free)[len(*free)-1]
	*free = (*free)[:len(*free)-1]
	return object
}

// Put gives an object back.
func (p *Pool) Put(object any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	free := p.free.Value()
	if free == nil {
		free = new([]any)
		p.free = weak.Make(free)
	}
	*free = append(*free, object)
}
