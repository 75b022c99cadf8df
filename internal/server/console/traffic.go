package console

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// sample is one node's counters since it started. The page works out rates, so a node does nothing while nobody looks.
type sample struct {
	// Started tells a node's runs apart, and Seconds is the time since, on a clock that never jumps.
	Started time.Time `json:"started"`
	Seconds float64   `json:"seconds"`

	Syncs    map[string]float64 `json:"syncs"`    // by result
	Refusals map[string]float64 `json:"refusals"` // by code
	Waits    []bucket           `json:"waits"`
	Waited   uint64             `json:"waited"` // all waits, with those above the last bucket
	Prepared float64            `json:"prepared_bytes"`
	Served   float64            `json:"served_bytes"`
	Live     float64            `json:"live"` // replies that are open now
}

// bucket counts the waits of up to so many seconds.
type bucket struct {
	Seconds float64 `json:"seconds"`
	Count   uint64  `json:"count"`
}

// trafficRoute answers with a sample of each node that is within reach, by name.
func trafficRoute(c *cluster.Cluster, metrics prometheus.Gatherer) http.Handler {
	started := clock.Now()
	ask := cluster.QuickBroadcast(c, "console.traffic.v1", func(context.Context, struct{}) (sample, error) { return takeSample(metrics, started) })
	return admin.JSON(func(ctx context.Context, in struct{}) (map[string]sample, error) {
		samples, _ := ask(ctx, in)
		return samples, nil
	})
}

func takeSample(metrics prometheus.Gatherer, started time.Time) (sample, error) {
	families, err := metrics.Gather()
	s := sample{Started: started, Seconds: clock.Since(started).Seconds(), Syncs: map[string]float64{}, Refusals: map[string]float64{}}
	for _, family := range families {
		for _, m := range family.Metric {
			switch count := m.Counter.GetValue(); family.GetName() {
			case "grouplog_syncs_total":
				s.Syncs[m.Label[0].GetValue()] += count
			case "grouplog_sync_refusals_total":
				s.Refusals[m.Label[0].GetValue()] += count
			case "grouplog_prepared_bytes_total":
				s.Prepared += count
			case "grouplog_served_bytes_total":
				s.Served += count
			case "grouplog_budget_used":
				if m.Label[0].GetValue() == "live_replies" {
					s.Live = m.Gauge.GetValue()
				}
			case "grouplog_sync_wait_seconds":
				s.Waited = m.Histogram.GetSampleCount()
				for _, b := range m.Histogram.Bucket {
					s.Waits = append(s.Waits, bucket{b.GetUpperBound(), b.GetCumulativeCount()})
				}
			}
		}
	}
	return s, err
}
