package gateway

import (
	"context"
	"runtime"
	"sync"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// sendsPerTurn take about a millisecond, after which all other work that is ready goes first.
const sendsPerTurn = 96

// senders write to the live replies, one goroutine for each core, and never wait for a link. Go has no priorities, so with a
// goroutine for each reply Raft's messages would stand behind the whole crowd.
type senders struct {
	work chan struct{}

	mu    sync.Mutex
	queue []*liveReply
}

// wake has the replies send what they have.
func (s *senders) wake(replies ...*liveReply) {
	if len(replies) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range replies {
		if !l.woken {
			l.woken, s.queue = true, append(s.queue, l)
		}
	}
	loops.Signal(s.work)
}

func (s *senders) take(into []*liveReply) []*liveReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := copy(into, s.queue)
	for _, l := range into[:n] {
		l.woken = false
	}
	clear(s.queue[:n])
	s.queue = s.queue[n:]
	if len(s.queue) > 0 {
		loops.Signal(s.work)
	}
	return into[:n]
}

func (s *senders) run(ctx context.Context) {
	turn, scratch := make([]*liveReply, sendsPerTurn), make([]byte, 0, maxWrite)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.work:
		}
		for _, l := range s.take(turn) {
			l.sendWithoutWaiting(scratch)
		}
		clear(turn)
		runtime.Gosched()
	}
}
