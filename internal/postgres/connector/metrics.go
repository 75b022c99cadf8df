package connector

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

type metrics struct {
	registry          *prometheus.Registry
	active, heldWAL   prometheus.Gauge
	badRows           atomic.Int64
	failures          prometheus.Counter
	alone, conflicts  prometheus.Counter
	records, requests *prometheus.CounterVec
	// oldest is the time of the oldest commit that is known to be unpublished, in Unix microseconds, or 0.
	oldest atomic.Int64
	// oldestDeferred is likewise when a row was first held back for a shard.
	oldestDeferred atomic.Int64
	// These are since when a type has waited or been due for a copy, and since when the stream has been short of the WAL's end.
	oldestType, oldestUnread moment
	// These are when the oldest requests without a verdict came: of those that have yet to be tried, and of those in grouplog.waiting.
	oldestQueued, oldestWaiting moment

	mu    sync.Mutex
	waits map[string]string // by what waits, why
}

// moment is a time that goroutines share, or none. It ages by itself, also while the goroutine that has set it is stuck.
type moment struct{ at atomic.Pointer[time.Time] }

// set takes the zero time for none.
func (m *moment) set(at time.Time) { m.at.Store(&at) }

// lower sets it unless it is earlier already. Only one goroutine may be setting it.
func (m *moment) lower(at time.Time) {
	if old := m.at.Load(); old == nil || old.IsZero() || at.Before(*old) {
		m.set(at)
	}
}

func (m *moment) age() (seconds float64) {
	if at := m.at.Load(); at != nil && !at.IsZero() {
		return max(time.Since(*at).Seconds(), 0)
	}
	return 0
}

func newMetrics() *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), waits: map[string]string{}}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	const prefix = "grouplog_postgres_"
	factory := promauto.With(m.registry)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	m.active = gauge("active", "1 while this connector publishes; 0 while it stands by or cannot work.")
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "bad_rows", Help: "Rows that cannot be published."}, func() float64 { return float64(m.badRows.Load()) })
	m.heldWAL = gauge("slot_bytes", "WAL that PostgreSQL keeps for the replication slot.")
	m.failures = factory.NewCounter(prometheus.CounterOpts{Name: prefix + "failures_total", Help: "Times that the connector has had to start again."})
	m.records = factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "records_total", Help: "Edits that the cluster has acknowledged."}, []string{"op"})
	m.requests = factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "requests_total", Help: "Requests that have been decided."}, []string{"verdict"})
	m.alone = factory.NewCounter(prometheus.CounterOpts{Name: prefix + "requests_alone_total", Help: "Requests that have been decided while all others waited."})
	m.conflicts = factory.NewCounter(prometheus.CounterOpts{Name: prefix + "request_conflicts_total", Help: "Times that a request has been undone for a conflict, to run again."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "lag_seconds", Help: "Age of the oldest change that has not been published."}, m.lag)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "request_wait_seconds", Help: "Age of the oldest request that has no verdict."}, m.requestLag)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "blocked", Help: "Things that wait for a cause which the status gives, such as a type or the requests."},
		func() float64 { return float64(len(m.listWaits())) })
	m.requests.WithLabelValues("applied") // so that a rate counts the first ones
	m.requests.WithLabelValues("refused")
	return m
}

func (m *metrics) requestLag() (seconds float64) {
	return max(m.oldestQueued.age(), m.oldestWaiting.age())
}

// These two are for noteWait.
const someRequests, allRequests = "requests", "all requests"

// noteWait has the status say that something waits, until it is called without a cause.
func (m *metrics) noteWait(what, cause string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if cause == "" {
		delete(m.waits, what)
	} else {
		m.waits[what] = cause
	}
}

func (m *metrics) listWaits() (waits []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(m.waits)) {
		waits = append(waits, what+": "+m.waits[what])
	}
	return waits
}

// forgetRequests is for the end of a term. The next may take none.
func (m *metrics) forgetRequests() {
	m.oldestQueued.set(time.Time{})
	m.oldestWaiting.set(time.Time{})
	m.noteWait(someRequests, "")
	m.noteWait(allRequests, "")
}

// fillIn brings a report up to date. Nodes of 0.6.0 refuse one with details.
func (m *metrics) fillIn(report *cluster.ConnectorReport, detailed bool) {
	rows, requests := m.lag(), m.requestLag()
	report.LagSeconds = max(rows, requests)
	if detailed {
		report.RowLagSeconds, report.RequestLagSeconds, report.Waits = rows, requests, m.listWaits()
		if bad := m.badRows.Load(); bad > 0 { // a migration can make them of a whole table
			report.Waits = append(report.Waits, fmt.Sprintf("rows that cannot be published: %d, which `grouplog postgres check` names", bad))
		}
	}
}

func (m *metrics) lag() (seconds float64) {
	seconds = max(m.oldestType.age(), m.oldestUnread.age())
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
