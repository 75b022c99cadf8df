package gateway

import (
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/server/synclog"
)

// A node counts how syncs ended in this period, and in the one before.
const resultPeriod = 30 * time.Second

// outcome is a sync's result, with its device if that was refused and is known.
type outcome struct{ result, device string }

func outcomeOf(result, device string) outcome {
	if !isRefusal(result) {
		device = ""
	}
	return outcome{result, device}
}

func isRefusal(result string) bool { return result != synclog.Done && result != synclog.Cut }

// namedOutcomes bounds a period's counts. Beyond it, the devices are several whatever their names.
const namedOutcomes = 32

type recentResults struct {
	mu            sync.Mutex
	period        time.Time
	current, last map[outcome]int
	// live has the replies that are open, which count for as long as they are.
	live map[outcome]int
}

func (r *recentResults) advanceLocked() {
	period := clock.Now().Truncate(resultPeriod)
	if period.Equal(r.period) {
		return
	}
	if period.Sub(r.period) != resultPeriod {
		r.current = nil
	}
	r.period, r.current, r.last = period, map[outcome]int{}, r.current
}

func (m *Metrics) ended(result, device string) {
	m.syncs.WithLabelValues(result).Inc()
	r := &m.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advanceLocked()
	if len(r.current) >= namedOutcomes {
		device = ""
	}
	r.current[outcomeOf(result, device)]++
}

// changeLive counts a live reply under another outcome. The zero outcome stands for one that is not open.
func (r *recentResults) changeLive(from, to outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.live[from]--
	r.live[to]++
	for _, o := range []outcome{from, to} {
		if r.live[o] == 0 || o == (outcome{}) {
			delete(r.live, o)
		}
	}
}

// RecentSyncs sums up those of the last minute, and the live ones.
func (m *Metrics) RecentSyncs() (sum cluster.RecentSyncs) {
	r := &m.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advanceLocked()
	causes := map[string]int{}
	for _, outcomes := range []map[outcome]int{r.last, r.current, r.live} {
		for o, n := range outcomes {
			if !isRefusal(o.result) {
				sum.Served += n
				continue
			}
			sum.AddRefused(n, o.device)
			causes[o.result] += n
			if causes[o.result] > causes[sum.Commonest] {
				sum.Commonest = o.result
			}
		}
	}
	return sum
}
