package admission

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const (
	// visitorBytes is the memory of a connection by itself: a stack, and the buffers of TLS and HTTP.
	visitorBytes = 56 << 10
	// headerFactor is the most memory that net/http makes of a byte of headers, which is with lines of a few bytes.
	headerFactor = 28
	// A connection is heavy once it has sent more than any but the largest tokens need. It is charged for mostHeaders at most.
	heavyHeaders, mostHeaders = 8 << 10, 64 << 10
)

// Lobby bounds the memory of the connections that have no request with a good credential: those that are shaking hands, sending
// headers, being refused, or idle. It makes room by closing the oldest, so that nobody keeps others out by standing in it.
type Lobby struct {
	size int64

	mu           sync.Mutex
	used         int64
	light, heavy list.List // of *Visitor, oldest first
}

// Visitor is a connection's place in the lobby.
type Visitor struct {
	lobby  *Lobby
	evict  func()
	inside atomic.Bool

	// The lobby's mutex guards the rest.
	in       *list.List
	place    *list.Element
	since    time.Time // it took that place
	received int64
	gone     bool
}

// Visitor returns the place of a new connection, which has yet to enter. evict must close it.
func (l *Lobby) Visitor(evict func()) *Visitor { return &Visitor{lobby: l, evict: evict} }

func (v *Visitor) bytes() int64 { return visitorBytes + headerFactor*v.received }

// Enter counts the connection, unless it is counted already.
func (v *Visitor) Enter() {
	v.change(func() {
		if v.in == nil && !v.gone {
			v.placeLocked(&v.lobby.light, 0)
		}
	})
}

// Received charges for bytes before they are parsed.
func (v *Visitor) Received(bytes int) {
	if bytes == 0 || !v.inside.Load() {
		return
	}
	v.change(func() {
		if received := min(v.received+int64(bytes), mostHeaders); v.in != nil && received > heavyHeaders {
			v.placeLocked(&v.lobby.heavy, received)
		} else if v.in != nil {
			v.placeLocked(v.in, received)
		}
	})
}

// Forget stops charging for the bytes so far, which were those of a handshake or a request that is over.
func (v *Visitor) Forget() {
	v.change(func() {
		if v.in != nil {
			v.placeLocked(&v.lobby.light, 0)
		}
	})
}

// Leave stops counting the connection, until it enters again.
func (v *Visitor) Leave() { v.change(func() { v.placeLocked(nil, 0) }) }

// Close is Leave for good.
func (v *Visitor) Close() { v.change(v.closeLocked) }

func (v *Visitor) closeLocked() {
	v.gone = true
	v.placeLocked(nil, 0)
}

// placeLocked puts the connection in a list, or in none. It keeps its place in one that it is in already.
func (v *Visitor) placeLocked(in *list.List, received int64) {
	if v.in != nil {
		v.lobby.used -= v.bytes()
	}
	if v.in != nil && in != v.in {
		v.in.Remove(v.place)
	}
	if in != nil && in != v.in {
		v.place, v.since = in.PushBack(v), clock.Now()
	}
	v.in, v.received = in, received
	v.inside.Store(in != nil)
	if in != nil {
		v.lobby.used += v.bytes()
	}
}

// change runs do under the lock, and then closes the connections that no longer fit.
func (v *Visitor) change(do func()) {
	var evicted []*Visitor
	l := v.lobby
	l.mu.Lock()
	do()
	for l.used > l.size {
		oldest := l.light.Front()
		// A few heavy ones are spared, or idle connections could keep out every device with a large token.
		if oldest == nil || int64(l.heavy.Len())*headerFactor*mostHeaders > l.size/2 {
			oldest = l.heavy.Front()
		}
		visitor := oldest.Value.(*Visitor)
		visitor.closeLocked()
		evicted = append(evicted, visitor)
	}
	l.mu.Unlock()
	for _, visitor := range evicted {
		visitor.evict()
	}
}

func (l *Lobby) count() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(l.light.Len() + l.heavy.Len())
}

// evictOlderThan closes one connection that has been in the lobby for so long, if there is any.
func (l *Lobby) evictOlderThan(age time.Duration) {
	l.mu.Lock()
	for _, oldest := range []*list.Element{l.heavy.Front(), l.light.Front()} {
		if oldest != nil && clock.Since(oldest.Value.(*Visitor).since) >= age {
			visitor := oldest.Value.(*Visitor)
			visitor.closeLocked()
			defer visitor.evict()
			break
		}
	}
	l.mu.Unlock()
}
