package sim

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
)

const (
	scrapeTimeout = 2 * time.Second
	// A server's counters end with it, so they are read this long before a fault. Reading them at the fault would delay that.
	scrapeLead = 250 * time.Millisecond
)

// counters are what a server process has counted since its start.
type counters struct {
	pid                      int
	preparedBytes, elections int64
}

// followCounters reads the counters at the end of each minute and before each fault, until ctx ends. Each reading costs the server some CPU.
func (k *keeper) followCounters(ctx context.Context, start time.Time, faults []change) {
	var moments []time.Duration
	for minute := 1; minute < k.Scenario.Minutes(); minute++ {
		moments = append(moments, time.Duration(minute)*k.Scenario.Minute())
	}
	for _, c := range faults {
		if !c.ends {
			moments = append(moments, c.at-scrapeLead)
		}
	}
	slices.Sort(moments)
	for _, moment := range moments {
		if moment > k.resumedAt && link.SleepUntil(ctx, start.Add(moment)) {
			_ = k.count(ctx, k.Scenario.MinuteOf(moment-1)) // a server that is paused or starting is read next time
		}
	}
}

// count adds to a minute of the record what the server has counted since it was last asked.
func (k *keeper) count(ctx context.Context, minute int) error {
	pid := k.PID()
	if pid == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), scrapeTimeout)
	defer cancel()
	var values []int64
	err := persist(ctx, "read its metrics", func(ctx context.Context) (err error) { // it may only just have started
		values, err = scrape(ctx, k.admin, "grouplog_prepared_bytes_total", "grouplog_raft_elections_total")
		return err
	})
	if now := k.PID(); err != nil || now != pid && now != 0 {
		return err
	}
	last := k.counted
	if last.pid != pid {
		last = counters{}
	}
	k.counted = counters{pid, values[0], values[1]}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.record.PreparedBytes += k.counted.preparedBytes - last.preparedBytes
	// A copy of the record may be being saved.
	k.record.Elections = append(slices.Clone(k.record.Elections), make([]int, k.Scenario.Minutes()-len(k.record.Elections))...)
	k.record.Elections[minute] += int(k.counted.elections - last.elections)
	return nil
}

// scrape returns some counters, each summed over its labels.
func scrape(ctx context.Context, node *admin.Client, names ...string) (totals []int64, err error) {
	response, err := node.Do(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	totals = make([]int64, len(names))
	for i, name := range names {
		if families[name] == nil {
			return nil, fmt.Errorf("it has no metric %s", name)
		}
		for _, metric := range families[name].Metric {
			totals[i] += int64(metric.GetCounter().GetValue())
		}
	}
	return totals, nil
}
