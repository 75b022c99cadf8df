//go:build unix

package main

import (
	"context"
	"crypto/sha512"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
)

// link is a piece of a heap that the collector has to follow.
type link struct {
	next *link
	_    [7]uint64
}

// crowd saturates the process as requests do a server. Its shares of the ways to wait are those in a trace of one.
type crowd struct {
	turns   atomic.Int64
	heap    []*link
	garbage atomic.Pointer[[]byte]
}

func (c *crowd) start() {
	go cores.Govern(context.Background(), cores.Used, func(time.Time) {})
	c.heap = make([]*link, 1<<14)
	for range *heap << 20 / 64 {
		chain := &c.heap[rand.N(len(c.heap))]
		*chain = &link{next: *chain}
	}
	for range *crowded {
		go c.work()
	}
}

func (c *crowd) work() {
	for {
		request := make([]byte, 8<<10)
		c.garbage.Store(&request)
		for range 8 {
			sha512.Sum512(request)
		}
		c.turns.Add(1)
		switch rand.N(5) {
		case 0:
			time.Sleep(rand.N(20 * time.Millisecond))
		case 1, 2: // to the end of the queue that all cores share, as after a read from the network
			runtime.Gosched()
		default: // to the end of this core's own, as when one event wakes several
			go c.work()
			go func() {}()
			return
		}
	}
}
