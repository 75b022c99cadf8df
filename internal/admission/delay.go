package admission

import (
	"runtime/metrics"
	"time"
)

// delayMeter measures how long goroutines that are ready wait for a core. Unlike the CPU time used, that also shows
// a core that is shared, throttled or taken by the collector.
type delayMeter struct {
	sample  [1]metrics.Sample
	waits   uint64
	seconds float64
}

func newDelayMeter() *delayMeter {
	m := &delayMeter{sample: [1]metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	m.read()
	return m
}

// read returns the mean wait since the last call.
func (m *delayMeter) read() time.Duration {
	metrics.Read(m.sample[:])
	histogram := m.sample[0].Value.Float64Histogram()
	var waits uint64
	var seconds float64
	for i, count := range histogram.Counts {
		waits += count
		seconds += float64(count) * max(histogram.Buckets[i], 0) // the bucket's lower bound; the first has none
	}
	mean := (seconds - m.seconds) / float64(max(waits-m.waits, 1))
	m.waits, m.seconds = waits, seconds
	return time.Duration(mean * float64(time.Second))
}
