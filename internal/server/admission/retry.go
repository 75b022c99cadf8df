package admission

import "time"

const (
	// retriesPerPlace is how many devices are told to retry for each that can be served. The spare ones keep the node busy when
	// its speed was judged too low, and give it a choice of whom to let in.
	retriesPerPlace = 3
	soonestRetry    = 250 * time.Millisecond
	// A wait of up to cheapRetry costs little if it is too long, so devices in a short backlog are not told to retry early.
	cheapRetry  = 2 * time.Second
	latestRetry = 40 * time.Second
)

// retries orders and paces the devices that want something scarce, without keeping anything for any one of them.
// Each says how long it has waited, and is compared with those that came just before it.
type retries struct {
	leastRate float64            // is assumed until a higher one has been seen
	waits     [128]time.Duration // of the latest arrivals
	next      int
	served    tally
	due       tally // when those that were refused will be back
	held      int   // those that wait on the node, and come before them
}

// arrive notes a device, and returns the share of the latest arrivals that have waited longer.
func (r *retries) arrive(waited time.Duration) (older float64) {
	count := 0
	for _, other := range r.waits {
		if other > waited {
			count++
		}
	}
	r.waits[r.next], r.next = waited, (r.next+1)%len(r.waits)
	return float64(count) / float64(len(r.waits))
}

// admits lets in everyone at a pressure of 0, the oldest 70% at 0.3, and nobody at 1.
func admits(older, pressure float64) bool { return older < 1-pressure }

// rate returns how many were served a second, over the last few whole ones, or in this one if that is more already.
func (r *retries) rate(now time.Time, seconds int64) float64 {
	return max(r.served.mean(now, seconds), float64(r.served.in(now.Unix())), r.leastRate)
}

// backlog is how long it would take to serve all that are held, or have been refused and are not back yet.
func (r *retries) backlog(now time.Time) time.Duration {
	away := int64(r.held)
	for s := now.Unix() + 1; s <= now.Add(latestRetry).Unix(); s++ {
		away += r.due.in(s)
	}
	return time.Duration(float64(away) / max(r.rate(now, 2), r.rate(now, 10)) * float64(time.Second))
}

// refuse returns a refusal whose time to retry follows the backlog, and is sooner for the oldest.
func (r *retries) refuse(now time.Time, older float64, why string) error {
	backlog := r.backlog(now)
	wait := time.Duration(float64(max(backlog/retriesPerPlace, min(backlog, cheapRetry))) * (0.5 + older))
	wait = min(soonestRetry+wait, latestRetry)
	r.due.add(now.Add(wait))
	return overloaded(wait, why)
}

// tally counts events by the second, over about a minute.
type tally [64]struct{ second, events int64 }

func (t *tally) add(at time.Time) {
	s := &t[at.Unix()%int64(len(t))]
	if s.second != at.Unix() {
		s.second, s.events = at.Unix(), 0
	}
	s.events++
}

func (t *tally) mean(now time.Time, seconds int64) float64 {
	var events int64
	for s := now.Unix() - seconds; s < now.Unix(); s++ {
		events += t.in(s)
	}
	return float64(events) / float64(seconds)
}

func (t *tally) in(second int64) int64 {
	if s := t[second%int64(len(t))]; s.second == second {
		return s.events
	}
	return 0
}
