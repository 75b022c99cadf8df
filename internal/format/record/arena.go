package record

// An Arena gives short-lived bodies their memory from a few allocations. Bodies come in many sizes, and the runtime keeps separate
// memory for each size, which is slow to reach when it has left the processor's caches. A body keeps its whole block alive.
//
// A nil Arena allocates each body by itself. An Arena is for one goroutine.
type Arena struct {
	free     []byte
	last     []byte // from the start of the last body on
	expected int
}

// arenaBlock is the largest allocation that the runtime makes without a lock.
const arenaBlock = 32<<10 - 8

// A body that is larger than this gets memory of its own.
const largestInArena = arenaBlock / 8

// NewArena returns an arena for about this many bytes.
func NewArena(expected int) *Arena { return &Arena{expected: expected} }

// make returns an empty body with room for size bytes.
func (a *Arena) make(size int) Body {
	if a == nil || size > largestInArena {
		return make(Body, 0, size)
	}
	if size > len(a.free) {
		a.free = make([]byte, min(max(a.expected, 2*size), arenaBlock))
		a.expected = max(a.expected-len(a.free), len(a.free)/4)
	}
	body := a.free[:0:size]
	a.last, a.free = a.free, a.free[size:]
	return body
}

// trim takes back the room that the last body has not used.
func (a *Arena) trim(b Body) Body {
	if a == nil || len(b) == 0 || len(a.last) == 0 || &b[0] != &a.last[0] {
		return b
	}
	a.free = a.last[len(b):]
	return b[:len(b):len(b)]
}

// Clone copies a body.
func (a *Arena) Clone(b Body) Body { return append(a.make(len(b)), b...) }
