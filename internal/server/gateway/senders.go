package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	// sendsAtOnce take about a millisecond. After a turn of one such batch or more, all other work that is ready goes first.
	sendsAtOnce = 96
	// A turn may last a third as long as that work then took. With turns of one length, the senders' share of a core would shrink as the
	// run queue grows, heartbeats would come late, and the devices that left for that would come back as handshakes.
	othersPerTurn = 3
)

// senders write to the live replies, one goroutine for each core, and never wait for a link. Go has no priorities, so with a
// goroutine for each reply Raft's messages would stand behind the whole crowd.
type senders struct {
	work chan struct{}

	mu    sync.Mutex
	queue []*liveReply
	beats []*liveReply // go first. A late update is only late, but a device leaves a node whose heartbeat is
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

// wakeFirst is wake for a reply whose heartbeat is due. If it is in the queue too, its turn there finds nothing to send.
func (s *senders) wakeFirst(l *liveReply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beats = append(s.beats, l)
	loops.Signal(s.work)
}

func (s *senders) take(into []*liveReply) []*liveReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	beats := copy(into, s.beats)
	others := copy(into[beats:], s.queue)
	for _, l := range s.queue[:others] {
		l.woken = false
	}
	clear(s.beats[:beats])
	clear(s.queue[:others])
	s.beats, s.queue = s.beats[beats:], s.queue[others:]
	if len(s.beats)+len(s.queue) > 0 {
		loops.Signal(s.work)
	}
	return into[:beats+others]
}

func (s *senders) run(ctx context.Context) {
	batch, scratch := make([]*liveReply, sendsAtOnce), make([]byte, 0, maxWrite)
	for waited := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.work:
		}
		for began, more := clock.Now(), true; more; {
			taken := s.take(batch)
			for _, l := range taken {
				l.sendWithoutWaiting(scratch)
			}
			more = len(taken) == len(batch) && clock.Since(began) < waited/othersPerTurn
		}
		clear(batch)
		yielded := clock.Now()
		runtime.Gosched()
		waited = clock.Since(yielded)
	}
}
