package check

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// operate splits, merges and trims until ctx ends.
func (w *Workload) operate(ctx context.Context, random *rand.Rand) {
	for sleep(ctx, between(random, 0, 800*time.Millisecond/time.Duration(len(w.allRegions)))) {
		var what, path string
		var body any = map[string]string{
			"region": w.allRegions[random.IntN(len(w.allRegions))], "type": types[random.IntN(len(types))],
			"place": placeName(random.IntN(places)), "request": fmt.Sprintf("%x", random.Uint64()),
		}
		switch roll := random.IntN(4 * len(w.allRegions)); {
		case roll == 0 && w.Trim:
			before := time.Now().Add(-between(random, 0, 5*time.Second))
			w.MayTrim(before)
			what, path, body = "trims", "/admin/v1/trim", map[string]time.Time{"before": before}
		case random.IntN(5) < 3:
			what, path = "splits", "/admin/v1/groups/split"
		default:
			what, path = "merges", "/admin/v1/groups/merge"
		}
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		// Refusals are expected: there may be no quorum, or nothing to merge.
		addresses := w.OperatorAddresses()
		if w.Admin.At(addresses[random.IntN(len(addresses))]).Call(attempt, http.MethodPost, path, body, nil) == nil {
			w.history.count(what, 1)
		}
		cancel()
	}
}

// Retention is a policy for the cluster's log.
type Retention struct {
	MaxAge     time.Duration `json:"max_age"`
	ShardBytes uint64        `json:"shard_bytes"`
}

// smallLog is a size limit that a run may reach.
const smallLog = 1 << 30

// loads is how often the records are written at the start. Under a size limit, each region alone must pass it after its first load.
func (w *Workload) loads() int {
	const leastLoad = 48 << 10 // of a region, in photos, which do not compress
	if w.Retention == nil || w.Retention.ShardBytes >= smallLog {
		return 1
	}
	return 2 + int(w.Retention.ShardBytes/leastLoad)
}

func (w *Workload) setRetention(ctx context.Context) error {
	w.history.maxAge = w.Retention.MaxAge
	if w.Retention.ShardBytes < smallLog {
		w.MayTrim(time.Now().Add(1000 * time.Hour)) // a client cannot tell how large the log is
	}
	return retry(ctx, func() error { return w.Admin.Call(ctx, http.MethodPut, "/admin/v1/retention", w.Retention, nil) })
}

// awaitRetention waits until the policy has trimmed each region's first writes, so that a feed cannot start with them.
func (w *Workload) awaitRetention(ctx context.Context, address string) error {
	if w.Retention == nil {
		return nil
	}
	return retry(ctx, func() error {
		for _, region := range w.allRegions {
			call := officeCall{who: w.auditor, method: http.MethodGet, path: "feed?limit=1&region=" + region, final: "cursor_expired"}
			if err := w.office(ctx, address, call); !refusedWith(err, call.final) {
				return cmp.Or(err, fmt.Errorf("the log of %s has not been trimmed by the policy %+v", region, *w.Retention))
			}
		}
		w.Count("logs trimmed by policy")
		return nil
	})
}

// MayTrim tells the checker that from now on the cluster may drop the log up to a moment, which excuses snapshots.
func (w *Workload) MayTrim(before time.Time) {
	w.history.locked(func() { w.history.trims = append(w.history.trims, trim{time.Now(), before}) })
}
