package admission

import "github.com/prometheus/client_golang/prometheus"

func gauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("grouplog_budget_"+name, help, []string{"budget"}, nil)
}

var (
	sizeGauge    = gauge("size", "Size of an admission budget: a count for connections, handshakes, turns and live replies, and otherwise bytes.")
	usedGauge    = gauge("used", "How much of an admission budget is taken.")
	waitingGauge = gauge("waiting", "Requests that wait for a share of an admission budget.")
)

// Collector reports how full each budget is.
func (c *Control) Collector() prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		emit := func(budget string, size, used, waiting int64) {
			for desc, value := range map[*prometheus.Desc]int64{sizeGauge: size, usedGauge: used, waitingGauge: waiting} {
				out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), budget)
			}
		}
		for name, b := range map[string]Budget{"connections": c.Connections, "handshakes": c.Handshakes, "catch_ups": c.CatchUps, "snapshots": c.Snapshots} {
			emit(name, b.size, b.used.Load(), b.waiting.Load())
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		var size, used, waiting, commits int64
		for _, l := range c.leaders {
			size, used, waiting, commits = size+l.calls.size, used+l.calls.used.Load(), waiting+l.calls.waiting.Load(), commits+int64(l.waiting)
		}
		emit("uploads", size, used, waiting)
		emit("turns", int64(c.turns.limit), int64(c.turns.running), int64(c.turns.queue.Len()))
		emit("requests", c.limit, c.held, commits)
		emit("live", c.maxLive, c.live, 0)
	})
}
