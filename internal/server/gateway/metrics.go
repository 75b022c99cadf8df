package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics count one node's syncs, from the handshake on.
type Metrics struct {
	syncs, refusals       *prometheus.CounterVec
	waits                 prometheus.Histogram
	livePlans, liveRounds prometheus.Counter
	recent                recentResults
}

// NewMetrics registers them.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	with := promauto.With(registry)
	return &Metrics{
		recent: recentResults{live: map[outcome]int{}},
		syncs: with.NewCounterVec(prometheus.CounterOpts{
			Name: "grouplog_syncs_total", Help: "Sync requests by how they ended, or went live: done, cut, shed or turned_away before the handshake, or the code of the refusal.",
		}, []string{"result"}),
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: "grouplog_sync_refusals_total", Help: "Refusals of whole syncs, and of the uploads, edits and tables in them.",
		}, []string{"code"}),
		livePlans: with.NewCounter(prometheus.CounterOpts{
			Name: "grouplog_live_shared_plans_total", Help: "Tables that were planned once for all the live replies that held their groups at the same versions.",
		}),
		liveRounds: with.NewCounter(prometheus.CounterOpts{
			Name: "grouplog_live_own_rounds_total", Help: "Rounds that one live reply needed for itself, because its link was slow, a change was large or a shard did not answer.",
		}),
		waits: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "grouplog_sync_wait_seconds",
			Help:    "How long syncs waited on this node: to shake hands, and from the request's last byte to the reply's, less the time that the link took.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}),
	}
}
