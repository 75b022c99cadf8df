package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics count what one node builds from its store, and sends from it.
type Metrics struct {
	PreparedBytes, ServedBytes, SnapshotsSent prometheus.Counter

	logBytesRead prometheus.Counter
}

// NewMetrics registers the counters, unless registry is nil.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Metrics{
		PreparedBytes: counter("grouplog_prepared_bytes_total", "Compressed bytes of the log blocks and snapshots built on this node."),
		ServedBytes:   counter("grouplog_served_bytes_total", "Bytes of log blocks and snapshots sent from this node's replicas."),
		SnapshotsSent: counter("grouplog_snapshots_sent_total", "Group snapshots that this node began to send."),
		logBytesRead:  counter("grouplog_log_read_bytes_total", "Bytes of log that were read from the store, and not from its cache."),
	}
}

// Metrics returns those of the shard's node.
func (s *Shard) Metrics() *Metrics { return s.store.options.Metrics }
