package connector

import (
	"math"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

// A quick function can be called faster than its rows and verdicts are published. The backlog would then only move to the stream,
// where no tablet can pass it. So requests get one connection while more verdicts wait there than are published in owedFor. They never stop for it.
// A fixed number would bound the rate, since a verdict takes three writes in turn however idle the cluster is. See journal/postgres-parallel.md.
const (
	owedFor    = 750 * time.Millisecond
	alwaysOwed = 2000 // so many may wait in any case
)

// owedVerdicts counts those that have been given and not yet published.
type owedVerdicts struct {
	mu        sync.Mutex
	count     int
	published float64 // each counts for less as it ages, so this is about those of the last owedFor
	aged      time.Time
}

func (o *owedVerdicts) reset() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count = 0
}

func (o *owedVerdicts) add() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count++
}

// settle takes rows that have been published. They may be old verdicts, as in a copy, so the count stays at zero then.
func (o *owedVerdicts) settle(rows []source.Ref, now time.Time) {
	count := 0
	for _, row := range rows {
		if row.Type == request.VerdictType {
			count++
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	count = min(count, o.count)
	o.count, o.published, o.aged = o.count-count, o.lately(now)+float64(count), now
}

func (o *owedVerdicts) lately(now time.Time) float64 {
	return o.published * math.Exp(-now.Sub(o.aged).Seconds()/owedFor.Seconds())
}

func (o *owedVerdicts) tooMany(now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.count > alwaysOwed && float64(o.count) > o.lately(now)
}
