package erasures

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/server/files"
)

// Erased values stay in a node's dead extents, database files, Raft log and attachments until a pass rewrites those. A pass copies
// up to the whole store, so the erasures of a night share a few. Its times are in sixths of the deadline:
// up to two for the next pass to begin, one for attachments' grace, and two more for the Raft log, which the store's rewriting may take too.

// deadline is how soon an erasure leaves the disks, unless the retention policy has a shorter time.
const deadline = time.Hour

// disks is how far this node has got. Only clean uses it, but for hurrying.
type disks struct {
	began    time.Time // the last pass
	through  uint64    // its erasures
	rewrote  bool      // it has only the Raft log left to wait for
	lastFile uint64    // of the Raft log, once that has sealed what it had at the start
	awaited  []awaited
	hurrying atomic.Bool
}

// awaited says that the erasures up to a number have left once the Raft log has dropped a file.
type awaited struct{ through, file uint64 }

func (s *Service) step() time.Duration {
	policy, _ := s.retention.Policy() // it is the default if the setting cannot be read
	return min(policy.EraseWithin, deadline) / 6
}

// EntryLifetime returns how long Raft entries may stay for now, or 0 if no erasure waits for them.
func (s *Service) EntryLifetime() time.Duration {
	if !s.disks.hurrying.Load() {
		return 0
	}
	return 3 * s.step()
}

// clean takes the pass that is under way as far as it can go now, or begins one.
func (s *Service) clean(ctx context.Context) error {
	d, through, step := &s.disks, s.cluster.Erasures().Through(), s.step()
	clean, err := s.store.CleanThrough()
	for first, _ := s.host.LogFiles(); err == nil && len(d.awaited) > 0 && (first > d.awaited[0].file || first == 0); d.awaited = d.awaited[1:] {
		clean, err = d.awaited[0].through, s.store.NoteClean(d.awaited[0].through)
	}
	d.hurrying.Store(clean < through)
	if err != nil || clean >= through || !s.cluster.ErasuresChecked() {
		return err
	}
	if d.through == 0 || d.rewrote {
		if d.through == through || d.rewrote && clock.Since(d.began).Abs() < 2*step {
			return nil
		}
		if err := s.redactHere(ctx, s.router.Shards()); err != nil {
			return err
		}
		d.began, d.through, d.rewrote, d.lastFile = clock.Now(), through, false, 0
		return ignoreGrace(s.files.Erase(ctx, d.through, step)) // that starts the grace
	}
	if clock.Since(d.began).Abs() < step+2*time.Second { // the log hears of its shorter lifetime within a second
		return nil
	}
	if d.lastFile == 0 {
		_, d.lastFile = s.host.LogFiles()
	}
	if err := s.files.Erase(ctx, d.through, step); err != nil {
		return ignoreGrace(err)
	}
	if err := s.store.Erase(ctx); err != nil {
		return err
	}
	d.rewrote, d.awaited = true, append(d.awaited, awaited{d.through, d.lastFile})
	return nil
}

func ignoreGrace(err error) error {
	if errors.Is(err, files.ErrErasing) {
		return nil
	}
	return err
}
