package files

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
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

// mostStuck checks may wait for a disk that hangs. Further ones fail at once.
const mostStuck = repairsAtOnce

// stuckChecks holds, by hash, the checks that have been given up and still wait for the disk.
type stuckChecks struct {
	mu     sync.Mutex
	hashes []string
}

// run returns what check does, or errHung once that has not called moved for cluster.DiskHungAfter.
func (s *stuckChecks) run(ctx context.Context, hash string, check func(moved func()) (bool, error)) (bool, error) {
	s.mu.Lock()
	hopeless := len(s.hashes) >= mostStuck || slices.Contains(s.hashes, hash)
	s.mu.Unlock()
	if hopeless {
		return false, errHung
	}
	var has bool
	var err error
	var still atomic.Int64 // counted in ticks, so that a pause of the process is not taken for the disk's
	done, ticker := make(chan struct{}), time.NewTicker(time.Second)
	defer ticker.Stop()
	go func() {
		defer close(done)
		has, err = check(func() { still.Store(0) })
	}()
	for time.Duration(still.Add(1))*time.Second <= cluster.DiskHungAfter {
		select {
		case <-done:
			return has, err
		case <-ctx.Done():
			return false, ctx.Err()
		case <-ticker.C:
		}
	}
	s.keepUntil(done, hash)
	return false, errHung
}

func (s *stuckChecks) keepUntil(done <-chan struct{}, hash string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.hashes, hash) {
		return
	}
	s.hashes = append(s.hashes, hash)
	go func() {
		<-done
		s.mu.Lock()
		defer s.mu.Unlock()
		s.hashes = slices.DeleteFunc(s.hashes, func(other string) bool { return other == hash })
	}()
}
