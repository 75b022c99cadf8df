package admission

import "github.com/prometheus/client_golang/prometheus"

func gauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("grouplog_budget_"+name, help, []string{"budget"}, nil)
}

var (
	sizeGauge     = gauge("size", "Size of an admission budget: a count for connections, the waiting room, handshakes, slots, large commits, log reads, forwards, live replies and their turns, and otherwise bytes.")
	usedGauge     = gauge("used", "How much of an admission budget is taken.")
	waitingGauge  = gauge("waiting", "Requests that wait for a share of an admission budget.")
	cutOffCounter = prometheus.NewDesc("grouplog_slow_links_cut_total", "Requests that were cut off because their links had stalled, or were the slowest of too many slow ones.", nil, nil)
)

// Collector reports how full each budget is.
func (c *Control) Collector() prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		emit := func(budget string, size, used, waiting int64) {
			for desc, value := range map[*prometheus.Desc]int64{sizeGauge: size, usedGauge: used, waitingGauge: waiting} {
				out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), budget)
			}
		}
		for name, b := range map[string]Budget{"connections": c.Connections, "handshakes": c.Handshakes, "large_commits": c.LargeCommits, "log_reads": c.LogReads, "live_turns": c.LiveTurns} {
			emit(name, b.size, b.used.Load(), b.waiting.Load())
		}
		c.Lobby.mu.Lock()
		lobby := c.Lobby.used
		c.Lobby.mu.Unlock()
		emit("lobby", c.Lobby.size, lobby, 0)
		c.mu.Lock()
		defer c.mu.Unlock()
		var size, used, waiting int64
		for name, pool := range map[string]*slotPool{"slots": &c.tablets, "batch_slots": &c.batches} {
			emit(name, int64(c.slots), int64(pool.used), int64(pool.queue.Len()))
			for _, b := range pool.bulkheads {
				size, used, waiting = size+b.calls.size, used+b.calls.used.Load(), waiting+b.calls.waiting.Load()
			}
		}
		emit("waiting_room", int64(c.room.size), int64(len(c.room.held)), 0)
		emit("forwards", size, used, waiting)
		emit("requests", c.maxBuffers, c.buffers, 0)
		emit("bulk", c.bulk.size, c.bulk.used, 0)
		waiting = 0
		for _, queue := range c.roundQueues {
			waiting += int64(queue.Len())
		}
		emit("live_rounds", c.rounds.size, c.rounds.used, waiting)
		emit("bodies", c.maxBodies, c.bodies, 0)
		emit("live", c.maxLive, c.live, 0)
		emit("live_replies", c.maxLiveReplies(), c.liveReplies, 0)
		out <- prometheus.MustNewConstMetric(cutOffCounter, prometheus.CounterValue, float64(c.cutOff))
	})
}
