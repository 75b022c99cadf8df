package replica

import (
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// Busy nodes begin their proposals and barriers together, on a beat: each multiple of Config.Linger on the wall clock.
// What follows from those, such as an acknowledgement, waits for no beat. So a request waits for one beat however many hops it takes,
// and clocks that disagree or sites that are far apart cost only more fsyncs.

const (
	// gatherTime is how long a busy node's writes and frames wait for others.
	gatherTime = 2 * time.Millisecond
	// beatWork is about how long a beat's messages take between nodes that are near each other.
	beatWork = 4 * gatherTime
)

// phase returns how long after a beat a moment is.
func (h *Host) phase(t time.Time) time.Duration {
	return t.Round(0).Sub(t.Truncate(h.cfg.Linger))
}

func (h *Host) nextBeat(after time.Time) time.Time { return after.Add(h.cfg.Linger - h.phase(after)) }

// UntilBeat returns how long work for a shard, which has waited since a given time, should wait before it is proposed.
// Whatever comes meanwhile can then share its entry, and does not find that under way.
func (h *Host) UntilBeat(shard ShardID, since time.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, g := clock.Now(), h.raftGroups[shard]
	if h.cfg.Linger <= 0 || !h.groupCommit.busy(now) || g == nil || now.Before(g.load.hotUntil) {
		return 0
	}
	return h.nextBeat(since).Sub(now)
}

// Lull returns how long it is until this beat's work should be done, which is not positive if it should be, and until the next beat.
func (h *Host) Lull() (begins, ends time.Duration) {
	phase := h.phase(clock.Now())
	return beatWork - phase, h.cfg.Linger - phase
}
