package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/tablet"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/server/retention"
)

const (
	day = 24 * time.Hour
	// Each day this share of the tablets leaves for 10 to 21 days.
	leavingShare = 0.002
	// The servers' own clocks are not sped up. These stand for their defaults, of a day and an hour.
	agedEraseWithin   = 20 * time.Second
	agedEntryLifetime = 10 * time.Second
	// Past this many records a played day takes longer, and so does an erasure. At the same period they would never rest.
	agedRecords = 240_000
)

// aging is a cluster that lives through many days, each as fast as it can.
type aging struct {
	*local
	office    *backOffice
	feeds     map[int]*workload.Feed
	deleted   map[int]map[workload.Key]bool
	residents []*tablet.Resident
	lastSync  []int // each tablet's day
	returns   []int // the day from which it syncs again
	ends      []time.Time
	live      atomic.Int64
	random    *rand.Rand
}

// Age plays a scenario's shift once a day for some weeks: a day of background writes, and then a storm in which o.Clients
// tablets at a time upload their edits and sync. The hot area is active in every second week. The log is trimmed to the scenario's
// retention, the office resolves the conflicts, and the servers apply their own advice on groups.
func Age(ctx context.Context, o LocalOptions, days int) (_ *report.Aging, err error) {
	if days < report.Week+3 || o.Servers < 1 || o.Clients < 1 {
		return nil, fmt.Errorf("aging takes at least %d days, a server and a client", report.Week+3)
	}
	o.Scenario = overDays(o.Scenario, days)
	l, cleanUp, err := newLocal(o)
	if err != nil {
		return nil, err
	}
	ctx, explain := l.guard(ctx)
	defer func() { err = errors.Join(explain(err), l.crashes(), cleanUp()) }()
	a := &aging{local: l, feeds: map[int]*workload.Feed{}, deleted: map[int]map[workload.Key]bool{}, random: rand.New(rand.NewPCG(uint64(o.Scenario.Seed), 0))}
	if err := a.prepare(ctx); err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, a.office.Close()) }()
	result := new(report.Aging)
	for n := 1; n <= days; n++ {
		today, err := a.playDay(ctx, n, -time.Duration(days-n)*day)
		if err != nil {
			return nil, fmt.Errorf("day %d: %w", n, err)
		}
		l.logf("%+v", today)
		result.Days = append(result.Days, today)
	}
	return result, nil
}

// overDays gives a scenario a history of so many days, which also holds the tablets' edits.
func overDays(from *scenario.Scenario, days int) *scenario.Scenario {
	s := *from
	s.Events, s.Sites, s.Cohorts = nil, scenario.Sites{}, slices.Clone(s.Cohorts)
	for i, c := range s.Cohorts {
		s.Cohorts[i].OfflineHours = []float64{0, float64(24 * days)}
		s.Writes.HistoryPerDay += float64(c.Tablets*(c.Edits[0]+c.Edits[1])) / 2 / float64(max(s.Fleet.Tablets, 1))
	}
	return &s
}

func (a *aging) prepare(ctx context.Context) (err error) {
	a.FullCopies, a.serverArgs = 0, []string{"--raft-entry-lifetime", agedEntryLifetime.String()}
	a.part = newPart(a.run, workload.Part{Count: 1}, nil, filepath.Join(a.dir, "tablets"))
	p := a.part
	policy := retention.DefaultPolicy
	policy.EraseWithin = time.Duration(float64(agedEraseWithin) * max(1, float64(a.Scenario.Data.Records)/agedRecords))
	err = inOrder(
		func() error { return a.startCluster(ctx, false) },
		func() error { return p.loadCluster(ctx) },
		func() error { return p.operator.admin.Call(ctx, http.MethodPut, retention.PolicyPath, policy, nil) },
	)
	for i := 0; i < len(p.tablets) && err == nil; i++ {
		var loaded *tablet.Tablet
		var resident *tablet.Resident
		loaded, err = p.load(p.tablets[i], p.tablets[i].Held)
		if err == nil {
			resident, err = loaded.Resident()
		}
		a.residents = append(a.residents, resident)
	}
	if err != nil {
		return err
	}
	a.lastSync, a.returns = make([]int, len(p.tablets)), make([]int, len(p.tablets))
	for _, region := range p.regions {
		a.feeds[region], a.deleted[region] = p.w.HistoryFeed(region), map[workload.Key]bool{}
		for range p.w.Starting(region) {
			a.live.Add(1)
		}
	}
	a.logf("giving %d tablets their first sync", len(p.tablets))
	if err := a.storm(ctx, p.tablets, nil); err != nil {
		return err
	}
	a.office, err = p.newBackOffice(ctx, officeOptions{inFlight: p.shareOf(preparationRequests), ordered: true})
	return err
}

func (a *aging) playDay(ctx context.Context, n int, end time.Duration) (report.Day, error) {
	p, retained := a.part, int(a.Scenario.Retention()/day)
	today := report.Day{Day: n, Hot: a.Scenario.Hot.Regions > 0 && (n-1)/report.Week%2 == 1}
	var present []*workload.Tablet
	for _, t := range p.tablets {
		if a.random.Float64() < leavingShare && n >= a.returns[t.Index] {
			a.returns[t.Index] = n + 10 + a.random.IntN(12)
		}
		if n < a.returns[t.Index] {
			continue
		}
		if n-a.lastSync[t.Index] > retained {
			today.Late++
		}
		present, a.lastSync[t.Index] = append(present, t), n
	}
	edits, err := a.writeBackground(ctx, end, today.Hot, present)
	if err != nil {
		return today, err
	}
	if err := a.eachKeeper(ctx, (*keeper).awaitQuiet); err != nil {
		return today, err
	}
	before := a.serverCPU()
	if err := a.storm(ctx, present, edits); err != nil {
		return today, err
	}
	today.Reconnects, today.CPUMsPerReconnect = len(present), (a.serverCPU()-before).Seconds()*1000/float64(max(len(present), 1))
	for _, k := range a.keepers {
		today.RSSBytes = max(today.RSSBytes, usage.NewServerMeter(k.PID).Sample().PeakRSS)
	}

	today.Conflicts, err = p.resolveConflicts(ctx)
	if err != nil {
		return today, err
	}
	a.ends = append(a.ends, time.Now())
	if n > retained {
		err = p.operator.trim(ctx, a.ends[n-1-retained])
	}
	if err := cmp.Or(err, p.operator.applyAdvice(ctx)); err != nil {
		return today, err
	}
	tables, err := p.survey(ctx)
	for _, table := range tables {
		today.Groups += len(table.Groups)
	}
	for _, k := range a.keepers {
		today.DiskBytes = max(today.DiskBytes, usage.DiskBytes(k.Dir()))
	}
	today.LiveRecords = a.live.Load()
	return today, err
}

// writeBackground sends a day's writes, but for each region's last ones, which it returns as the tablets' edits.
func (a *aging) writeBackground(ctx context.Context, end time.Duration, hot bool, present []*workload.Tablet) ([][]workload.Write, error) {
	edits, byRegion := make([][]workload.Write, len(a.residents)), map[int][]*workload.Tablet{}
	for _, t := range present {
		byRegion[t.Held[0].Region] = append(byRegion[t.Held[0].Region], t)
	}
	return edits, forEach(ctx, a.part.shareOf(regionsAtOnce), a.part.regions, func(ctx context.Context, region int) error {
		a.feeds[region].Calm = !hot
		writes := slices.Collect(a.feeds[region].Until(end))
		a.countLive(a.deleted[region], writes)
		for _, t := range byRegion[region] {
			kept := max(0, len(writes)-t.EditCount)
			writes, edits[t.Index] = writes[:kept], writes[kept:]
		}
		return a.office.send(ctx, single(writes), nil)
	})
}

func (a *aging) countLive(deleted map[workload.Key]bool, writes []workload.Write) {
	for _, write := range writes {
		switch deletes := write.Op == workload.Delete; {
		case write.Op == workload.Create:
			a.live.Add(1)
		case deletes && !deleted[write.Key]:
			deleted[write.Key] = true
			a.live.Add(-1)
		case !deletes && deleted[write.Key]:
			delete(deleted, write.Key)
			a.live.Add(1)
		}
	}
}

// storm reconnects the tablets. Those of a region go in the order of their edits, as far as so many at a time allows.
func (a *aging) storm(ctx context.Context, tablets []*workload.Tablet, edits [][]workload.Write) error {
	tablets = slices.Clone(tablets)
	slices.Reverse(tablets)
	return forEach(ctx, a.options.Clients, tablets, func(ctx context.Context, t *workload.Tablet) error {
		var own []workload.Write
		if edits != nil {
			own = edits[t.Index]
		}
		resident := a.residents[t.Index]
		if err := resident.Reconnect(ctx, mapping.Region(t.Held[0].Region), mapping.Edits(a.part.w, own...)); err != nil {
			return fmt.Errorf("tablet %d: %w", t.Index, err)
		}
		if resident.Repairs > 0 {
			return fmt.Errorf("tablet %d needed a repair", t.Index)
		}
		return nil
	})
}
