package versions

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Moment counts the changes that have reached a store's reads from outside: downloads, for the most part. The first is 1.
type Moment int64

// Span is the moments of an app's first and last read of something. The zero Span has no read.
type Span struct{ First, Last Moment }

// Onward is the span of an app that may learn of a record from now on by other means than reads.
func Onward(from Moment) Span { return Span{from, math.MaxInt64} }

// With returns the span of both.
func (s Span) With(other Span) Span {
	if s.First == 0 || other.First == 0 {
		return Span{max(s.First, other.First), max(s.Last, other.Last)}
	}
	return Span{min(s.First, other.First), max(s.Last, other.Last)}
}

// meets reports whether a read may have returned what was shown from one moment until another replaced it.
func (s Span) meets(from, until Moment) bool {
	return s.First != 0 && s.First < until && from <= s.Last
}

// Scope is what a read may have shown, or found missing: a record, a table if it has no ID, and everything if it is zero.
type Scope struct {
	record.Table
	ID string
}

// Hash identifies the scope without naming it. It is 0 for everything.
func (s Scope) Hash() uint64 {
	if s == (Scope{}) {
		return 0
	}
	return xxhash.Sum64String(s.Region + "\x00" + s.Type + "\x00" + s.ID)
}

func (s Scope) wider() Scope {
	if s.ID == "" {
		return Scope{}
	}
	return Scope{Table: s.Table}
}

// MostScopes bounds the records whose reads are kept apart, and again the tables. A further one's read counts for its table, or for everything.
const MostScopes = 4096

// Reads is when an app has read what. It is kept in memory, so that a read never waits for the disk. It is safe for concurrent use.
type Reads struct {
	mu         sync.Mutex
	now, ahead Moment // reads see the first, and may see the second, which is being committed
	spans      map[uint64]Span
	grown      bool // a scope has been added since Encode
}

// Approach comes before the commit that leads to a moment.
func (r *Reads) Approach(next Moment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ahead = next
}

// Reach comes after it.
func (r *Reads) Reach(now Moment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.now, r.ahead = now, now
}

// Now returns the moment that reads have reached.
func (r *Reads) Now() Moment {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now
}

// Note comes both before a read and after it, since a commit may fall between.
func (r *Reads) Note(scope Scope) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(scope, Span{r.now, r.ahead})
}

// Add counts a span as read.
func (r *Reads) Add(scope Scope, span Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(scope, span)
}

func (r *Reads) add(scope Scope, span Span) {
	hash, room := scope.Hash(), MostScopes
	if scope.ID == "" {
		room *= 2
	}
	switch old, known := r.spans[hash]; {
	case span.First == 0:
	case known || hash == 0 || len(r.spans) < room:
		r.spans[hash], r.grown = old.With(span), r.grown || old.First == 0 || span.First < old.First
	default:
		r.add(scope.wider(), span)
	}
}

// Of returns the span of all reads that may have shown a record.
func (r *Reads) Of(name Scope) Span {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spans[name.Hash()].With(r.spans[name.wider().Hash()]).With(r.spans[0])
}

// Encode returns the reads so far. Unless all are wanted, it returns nil if no first read has been added since its last call.
func (r *Reads) Encode(all bool) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !all && !r.grown {
		return nil
	}
	r.grown = false
	data := binary.AppendUvarint(nil, uint64(len(r.spans)))
	for hash, span := range r.spans {
		data = binary.LittleEndian.AppendUint64(data, hash)
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(span.First)), uint64(span.Last))
	}
	return data
}

// NotSaved is for when the result of Encode may not have been stored.
func (r *Reads) NotSaved() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grown = true
}

// Load goes on from what Encode has returned. Without that, the app may have read anything at any time.
func (r *Reads) Load(data []byte, now Moment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.now, r.ahead, r.spans = now, now, map[uint64]Span{}
	s := record.NewScanner(data)
	for n := s.Uvarint(); n > 0 && s.Err() == nil; n-- {
		hash := s.Uint64()
		r.spans[hash] = Span{Moment(s.Uvarint()), Moment(s.Uvarint())}
	}
	if s.Err() != nil {
		r.add(Scope{}, Span{1, now})
	}
}
