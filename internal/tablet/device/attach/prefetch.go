package attach

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

var (
	errUnwanted = errors.New("the file is too large to prefetch")
	// ErrUploadsWait ends a live prefetch when there is something new to send.
	ErrUploadsWait = errors.New("uploads go first")
	// ErrListAll ends a prefetch that cannot go on from the last one, and needs the list of all wanted files.
	ErrListAll = errors.New("the prefetch needs all wanted files")
)

// Wanted is a file that a policy asks for.
type Wanted struct {
	transfer.Source
	Size    int64 // as the reference says
	MaxSize int64
}

// Prefetched is what a prefetch leaves for the next, which then need not look again at the files that it has fetched or passed over.
type Prefetched struct {
	Missed []transfer.Source // could not be had for now, or were skipped

	leftOut
	revision int64           // the cache's, as the prefetch began
	keep     map[string]bool // all wanted files, if one was left out for lack of room. A start forgets them
}

// leftOut describes the files that a prefetch has passed over. Each size is that of the smallest, or 0.
type leftOut struct {
	Deferred, OverLimit, NoRoom int64
	KeptBytes                   int64 // what the cache holds of wanted files, at least
}

func noteSmallest(smallest *int64, size int64) {
	*smallest = max(min(cmp.Or(*smallest, size), size), 1)
}

// stands reports whether what a prefetch has fetched is still there, and what it has passed over still cannot be fetched.
func (c *Cache) stands(last *Prefetched) (bool, error) {
	switch {
	case last.revision != c.revision.Load(), last.Deferred > 0 && !c.deferred(last.Deferred), last.OverLimit > 0 && last.OverLimit <= c.config.Limit:
		return false, nil
	case !last.Crowded():
		return true, nil
	}
	excess, overLimit, err := c.excess(last.NoRoom, forPrefetch)
	if others := c.config.Limit + overLimit - last.KeptBytes; err != nil || excess > others {
		return true, err
	}
	_, spare, err := c.victims(excess, last.keep)
	return spare < excess, err
}

type savedPrefetch struct {
	Prefetched
	Caller any
}

// SavePrefetched keeps what a prefetch has left for the next start, with a value of the caller's.
func (c *Cache) SavePrefetched(p Prefetched, caller any) {
	c.saveNoteIf(prefetchNote, savedPrefetch{p, caller}, func() bool { return p.revision == c.revision.Load() })
}

// LoadPrefetched returns what SavePrefetched has kept, if that still counts.
func (c *Cache) LoadPrefetched(caller any) (_ Prefetched, found bool) {
	saved := savedPrefetch{Prefetched{revision: c.revision.Load()}, caller}
	found = c.LoadNote(prefetchNote, &saved)
	return saved.Prefetched, found
}

// absent leaves out the files that are whole in the cache, or that the device has yet to upload. It also returns the bytes that it holds of all.
func (c *Cache) absent(wanted []Wanted) (absent []Wanted, held map[string]int64, _ error) {
	held = map[string]int64{}
	for some := range slices.Chunk(wanted, 256) { // a reader may be waiting
		err := c.transact(lazy, func(d *db) {
			for _, w := range some {
				e := d.entry(w.Hash)
				if e.held > 0 {
					held[w.Hash] = e.held
				}
				if !e.whole && d.number("SELECT 1 FROM uploads WHERE hash = ? AND acknowledged_ms IS NULL", w.Hash) == 0 {
					w.Size = max(w.Size, e.size)
					absent = append(absent, w)
				}
			}
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return absent, held, nil
}

// prefetch is one run of Prefetch.
type prefetch struct {
	Prefetched
	cache   *Cache
	partial bool  // it does not know all wanted files, and so may evict none
	room    int64 // no more bytes than this fit
}

func (p *prefetch) admit(w Wanted, size, missing int64) error {
	c := p.cache
	switch {
	case size > w.MaxSize:
		return errUnwanted
	case size > c.config.Limit:
		noteSmallest(&p.OverLimit, size)
		return errUnwanted
	case c.deferred(size):
		noteSmallest(&p.Deferred, size)
		return errUnwanted
	case p.partial:
		excess, _, err := c.excess(missing, forPrefetch)
		if excess > 0 {
			return cmp.Or(err, ErrListAll)
		}
		return err
	}
	if missing <= p.room {
		short, err := c.evictFor(missing, forPrefetch, p.keep)
		if short <= 0 || err != nil {
			return err
		}
		p.room = missing - short
	}
	noteSmallest(&p.NoRoom, missing)
	return errUnwanted
}

// Prefetch downloads the files that the link allows, and that fit in the cache beside the others of them.
// With what the last one left, it needs only the files that are newly wanted or were missed, and may return ErrListAll. With nil it needs all.
// A live one is repeated by its caller, so it waits for no file that is unavailable, and stops for uploads. After a failure, only Missed counts.
func (s *Session) Prefetch(ctx context.Context, last *Prefetched, wanted []Wanted, live bool, skip func(hash string) bool) (Prefetched, error) {
	defer s.cache.settleLog()
	c := s.cache
	p := &prefetch{cache: c, partial: last != nil, room: math.MaxInt64}
	if p.partial {
		if stands, err := c.stands(last); !stands || err != nil {
			return Prefetched{}, cmp.Or(err, ErrListAll)
		}
		p.Prefetched = *last
		p.Missed = nil
	} else {
		p.Prefetched = Prefetched{revision: c.revision.Load(), keep: map[string]bool{}}
		for _, w := range wanted {
			p.keep[w.Hash] = true
		}
	}
	wanted, held, err := c.absent(wanted)
	if err == nil {
		err = s.prefetch(ctx, p, wanted, held, live, skip)
	}
	if !p.Crowded() {
		p.keep = nil
	} else if !p.partial {
		for _, bytes := range held {
			p.KeptBytes += bytes
		}
	}
	return p.Prefetched, err
}

// Crowded reports whether files were left out for lack of room. One that is no longer wanted may then give way to them.
func (p *Prefetched) Crowded() bool { return p.NoRoom > 0 }

// prefetch keeps held up to date.
func (s *Session) prefetch(ctx context.Context, p *prefetch, wanted []Wanted, held map[string]int64, live bool, skip func(hash string) bool) error {
	preempted := func() bool { return live && s.uploadsWait() }
	fetched, missed := map[string]bool{}, map[string]bool{} // several records may name one file
	ended := func(w Wanted, err error) {
		if err == nil {
			fetched[w.Hash], held[w.Hash] = true, w.Size
		} else if aboutTheFile(err) {
			missed[w.Hash] = true
		}
	}
	settled := func(hash string) bool { return fetched[hash] || missed[hash] || skip(hash) }
	laned := 0 // the files before this one have had their chance in lanes
	for i := 0; i < len(wanted); i++ {
		w := wanted[i]
		if fetched[w.Hash] {
			continue
		}
		if settled(w.Hash) {
			p.Missed = append(p.Missed, w.Source)
			continue
		}
		var trueSize atomic.Int64 // the reference may give none, or a wrong one
		admit := func(size, missing int64) error {
			trueSize.Store(size)
			return p.admit(w, size, missing)
		}
		if err := admit(w.Size, w.Size-held[w.Hash]); errors.Is(err, errUnwanted) {
			continue
		} else if err != nil {
			return err
		}
		if preempted() {
			return ErrUploadsWait
		}
		err := s.takeTurn(ctx, w.Hash, func() bool { return live || i+1 < len(wanted) }, func(ctx context.Context) error {
			stopped := func() bool { return preempted() || s.cache.deferred(trueSize.Load()) }
			return s.cache.background(ctx, w.Size, stopped, func(ctx context.Context) error {
				content, err := s.fetch(ctx, w.Source, admit)
				if err == nil {
					fetched[w.Hash], held[w.Hash] = true, content.Size()
					content.release()
				}
				return err
			})
		})
		switch {
		case errors.Is(err, errInterrupted):
			wanted[i].Size = trueSize.Load()
			i--
		case errors.Is(err, errGaveWay) && !live:
			wanted = append(wanted, w)
		case aboutTheFile(err) || errors.Is(err, errUnwanted) || errors.Is(err, errGaveWay):
			p.Missed = append(p.Missed, w.Source)
		case err != nil:
			return err
		case i+1 >= laned:
			laned = i + 1 + s.fetchSmall(ctx, p, wanted[i+1:], preempted, settled, ended)
		}
	}
	return nil
}
