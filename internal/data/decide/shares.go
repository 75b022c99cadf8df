package decide

import (
	"cmp"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/priority"
)

const (
	// A region's jobs past this much in a batch wait for the next, so that a storm does not hold up the regions beside it.
	regionShareBytes = 2 << 20
	// Likewise past this much time, if another region is waiting. Small patches take long for their bytes.
	regionShareTime = 10 * time.Millisecond
	// Jobs of the lower classes may begin for this long, turns on the cores included, if an interactive one is waiting.
	lowerShareTime = 20 * time.Millisecond
	// And for this long if none is. One that comes later waits for the batch's commit too.
	lowerAloneTime = 100 * time.Millisecond
	// Work of under worthATurn waits for none of its own. It has had one before it was decoded.
	worthATurn = 500 * time.Microsecond
)

// shares divides one batch among its regions and its classes of jobs. A batch commits as a whole, so the order within it helps nobody.
type shares struct {
	decider *Decider
	jobs    []*job
	regions map[string]regionShare

	lowerBegan time.Time // when the first job of a lower class was considered
	lowerEnded bool      // one has been left for want of time
	lowerTaken bool
}

type regionShare struct {
	bytes int
	time  time.Duration
}

func (d *Decider) newShares(jobs []*job) *shares {
	return &shares{decider: d, jobs: jobs, regions: map[string]regionShare{}}
}

// waits reports whether such a job is in this batch or waiting for the next.
func (s *shares) waits(such func(*job) bool) bool {
	s.decider.mu.Lock()
	defer s.decider.mu.Unlock()
	return slices.ContainsFunc(s.jobs, such) || slices.ContainsFunc(s.decider.queue, such)
}

// admit reports whether a job is to be decided in this batch, and if so returns once it may use a core.
func (s *shares) admit(j *job) bool {
	had := s.regions[j.Region]
	if had.bytes > regionShareBytes || had.time > regionShareTime && s.waits(func(other *job) bool { return other.Region != j.Region }) {
		return false
	}
	if j.class == priority.Interactive || j.ctx.Err() != nil { // the latter is only dropped
		return true
	}
	s.lowerEnded = s.lowerEnded || !s.awaitTurn(j)
	s.lowerTaken = s.lowerTaken || !s.lowerEnded
	return !s.lowerEnded
}

// awaitTurn waits no longer than an interactive job may, since one may come meanwhile.
func (s *shares) awaitTurn(j *job) bool {
	if s.lowerBegan.IsZero() {
		s.lowerBegan = clock.Now()
	}
	limit := lowerAloneTime
	if s.waits(func(other *job) bool { return other.class == priority.Interactive }) {
		limit = lowerShareTime
	}
	left := limit - clock.Since(s.lowerBegan)
	return left > 0 && (j.Cost < worthATurn || priority.YieldWithin(j.ctx, j.Cost, min(left, lowerShareTime)))
}

func (s *shares) count(j *job, bytes int, took time.Duration) {
	had := s.regions[j.Region]
	s.regions[j.Region] = regionShare{had.bytes + bytes, had.time + took}
}

// reorder puts the most urgent of the jobs that are left first, once the lower classes have had a part of a batch.
// So a job that must be alone does not wait for all of theirs, and a stream of such jobs does not keep theirs out.
func (s *shares) reorder(left []*job) {
	if s.lowerTaken {
		slices.SortStableFunc(left, func(a, b *job) int { return cmp.Compare(a.class, b.class) })
	}
}
