package files

import (
	"errors"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// An upload that has stood still for suspectAfter has the disk tried, and is sent elsewhere if that hangs.
// Its heartbeats would otherwise keep the client with this node for good.
const suspectAfter = 3 * time.Second

var errHung = wire.Refuse(wire.CodeUnavailable, "this node's disk does not answer")

// probe is the one trial write that a disk has under way, which tells a disk that hangs from a slow link or bucket.
type probe struct {
	mu      sync.Mutex
	running bool
	began   time.Time
}

// Trial returns how long a trial write has been waiting. With start, it begins one if none is under way or has just been made.
func (s *Service) Trial(start bool) time.Duration {
	d := s.disk
	d.probe.mu.Lock()
	defer d.probe.mu.Unlock()
	waited := clock.Since(d.probe.began)
	if d.probe.running {
		return waited
	}
	if !start || waited < suspectAfter {
		return 0
	}
	d.probe.running, d.probe.began = true, clock.Now()
	go func() {
		_ = d.tryWrite() // a disk that fails has answered, and fails the upload too
		d.probe.mu.Lock()
		defer d.probe.mu.Unlock()
		d.probe.running = false
	}()
	return 0
}

func (d *disk) tryWrite() error {
	file, err := d.fs.Create(filepath.Join(d.dir, "probe"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close())
}

// watchUpload returns a function to call now and then with an upload's offset. It reports whether another node should take over.
func (s *Service) watchUpload() func(offset int64) bool {
	last, since := int64(0), clock.Now()
	return func(offset int64) bool {
		if offset != last {
			last, since = offset, clock.Now()
		}
		return clock.Since(since) >= suspectAfter && len(s.liveNodes()) > 1 && s.Trial(true) >= cluster.DiskHungAfter
	}
}
