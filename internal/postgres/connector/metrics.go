package connector

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type metrics struct {
	registry                 *prometheus.Registry
	active, badRows, heldWAL prometheus.Gauge
	requestWait              prometheus.Gauge
	failures                 prometheus.Counter
	records, requests        *prometheus.CounterVec
	// oldest is the time of the oldest commit that is known to be unpublished, in Unix microseconds, or 0.
	oldest atomic.Int64
	// oldestDeferred is likewise when a row was first held back for a shard.
	oldestDeferred atomic.Int64
}

func newMetrics() *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	const prefix = "grouplog_postgres_"
	factory := promauto.With(m.registry)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	m.active = gauge("active", "1 while this connector publishes; 0 while it stands by or cannot work.")
	m.badRows = gauge("bad_rows", "Rows that cannot be published.")
	m.heldWAL = gauge("slot_bytes", "WAL that PostgreSQL keeps for the replication slot.")
	m.requestWait = gauge("request_wait_seconds", "Age of the oldest request that waits, as for a lock.")
	m.failures = factory.NewCounter(prometheus.CounterOpts{Name: prefix + "failures_total", Help: "Times that the connector has had to start again."})
	m.records = factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "records_total", Help: "Edits that the cluster has acknowledged."}, []string{"op"})
	m.requests = factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "requests_total", Help: "Requests that have been decided."}, []string{"verdict"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "lag_seconds", Help: "Age of the oldest commit that has been read and not yet published."}, m.lag)
	return m
}

func (m *metrics) lag() (seconds float64) {
	for _, oldest := range []int64{m.oldest.Load(), m.oldestDeferred.Load()} {
		if oldest != 0 {
			seconds = max(seconds, time.Since(time.UnixMicro(oldest)).Seconds())
		}
	}
	return seconds
}

// Metrics serves the connector's metrics to Prometheus.
func (c *Connector) Metrics() http.Handler {
	return promhttp.HandlerFor(c.metrics.registry, promhttp.HandlerOpts{})
}

// noteOldest takes the commit time of the oldest changes that are not published, or the zero time if there are none.
func (m *metrics) noteOldest(commit time.Time) {
	if commit.IsZero() {
		m.oldest.Store(0)
	} else {
		m.oldest.Store(commit.UnixMicro())
	}
}
