package files

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// idleAfter is how long an upload that nothing writes to keeps its room, and its bytes when the disk is short.
const idleAfter = time.Minute

var errNoRoom = wire.Refuse(wire.CodeUnavailable, "this node's disk is too full to take a file")

// room shares a disk's free space among the uploads under way, so that files are refused before records would be.
type room struct {
	space func() cluster.Disk

	mu       sync.Mutex
	reserved map[string]*reservation // by the partial's name
	lacking  int64                   // what the latest upload to be refused was short of
}

type reservation struct {
	size, length int64
	writers      int
	left         time.Time // by the last writer
}

// bytes is the room that an upload holds. Between two steps of a copy, it holds room in proportion to what has come,
// so that a size which is only claimed costs nothing.
func (r *reservation) bytes() int64 {
	if r.writers > 0 {
		return r.size - r.length
	}
	return min(r.size-r.length, shareSteps*r.length)
}

func (r *reservation) idle() bool { return r.writers == 0 && clock.Since(r.left) > idleAfter }

// reserve holds room for the rest of an upload. The caller must release it.
// A client's new upload also leaves as much as the others take, for the copies that those of other nodes need here.
// Or else all nodes could fill with whole uploads of which none can be stored.
func (r *room) reserve(name string, size, length int64, isCopy bool) (*reservation, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.reserved[name]
	if own == nil {
		own = &reservation{size: size}
	}
	own.length = length
	admitted := r.reserved[name] != nil && !own.idle() && own.bytes() == size-length
	if space := r.space(); space.Total > 0 && !admitted {
		lacking := size - length + 2*int64(space.Reserve) - int64(space.Free)
		for _, other := range r.reserved {
			if other == own || other.idle() {
				continue
			}
			lacking += other.bytes()
			if !isCopy && length == 0 {
				lacking += other.bytes() + other.length
			}
		}
		if lacking > 0 {
			r.lacking = lacking
			return nil, errNoRoom
		}
	}
	own.writers++
	r.reserved[name] = own
	return own, nil
}

// grow lets an upload reach a length, unless something else has taken its room meanwhile.
func (r *room) grow(own *reservation, length int64) error {
	if space := r.space(); space.Total > 0 && space.Free < space.Reserve*3/2 {
		return errNoRoom
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	own.length = length
	return nil
}

func (r *room) release(own *reservation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own.writers--
	own.left = clock.Now()
}

func (r *room) forget(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.reserved, name)
}

// wanted returns how many bytes have been lacking since the last call, and forgets the uploads that have gone idle.
func (r *room) wanted() (bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, other := range r.reserved {
		if other.idle() {
			delete(r.reserved, name)
		}
	}
	bytes, r.lacking = r.lacking, 0
	return bytes
}

func (r *room) holds(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reserved[name] != nil
}

// makeRoom drops the partials that have been idle longest, if that lets a refused upload in or brings the disk back from its reserve.
// Their clients still have the bytes.
func (d *disk) makeRoom(idleSince time.Time) error {
	wanted, space := d.room.wanted(), d.room.space()
	low := int64(space.Reserve)*3/2 - int64(space.Free)
	if max(wanted, low) <= 0 {
		return nil
	}
	names, err := d.fs.List(d.partialDir())
	var idle []os.FileInfo
	var spare int64
	for _, name := range names {
		info, err := d.fs.Stat(filepath.Join(d.partialDir(), name))
		if err == nil && !strings.HasSuffix(name, checksumsSuffix) && info.ModTime().Before(idleSince) && !d.room.holds(name) {
			idle, spare = append(idle, info), spare+info.Size()
		}
	}
	if wanted > spare {
		wanted = 0
	}
	slices.SortFunc(idle, func(a, b os.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for wanted = max(wanted, low); wanted > 0 && len(idle) > 0; idle = idle[1:] {
		d.dropNamed(idle[0].Name())
		wanted -= idle[0].Size()
	}
	return err
}
