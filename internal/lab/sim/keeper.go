package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// server is one server's process, across its restarts.
type server interface {
	PID() int // 0 while it is down
	Dir() string
	Start() error
	Stop() error
	Kill() error
	Wipe() error // kills it too
	Pause() error
	Resume() error
}

// keeper plays one server's kills, wipes and pauses, and measures it.
type keeper struct {
	*run
	server
	number, servers int
	admin           *admin.Client // reaches this server alone
	sharesDisk      bool          // with a server whose keeper counts the disk's writes

	meter                *usage.Meter
	down, paused, slowed int      // faults in force; they may overlap
	counted              counters // those that are in the record
	idleRSS              int64    // before the live tablets connected

	mu     sync.Mutex // guards record while the window is played
	record serverRecord

	resumedAt    time.Duration            // after an outage of the machine; otherwise 0
	saveProgress func(serverRecord) error // may be nil
}

const (
	cpuInterval    = 250 * time.Millisecond
	samplesPerSave = 4

	// A server is quiet when it uses less than quietShare of a core for a second.
	quietShare   = 0.2
	quietTimeout = 10 * time.Minute
)

// awaitQuiet waits until the server's background work, such as compaction, has died down.
func (k *keeper) awaitQuiet(ctx context.Context) error {
	meter := usage.NewServerMeter(k.PID)
	for deadline := time.Now().Add(quietTimeout); time.Now().Before(deadline); {
		before := meter.Sample().CPU
		if !link.SleepUntil(ctx, time.Now().Add(time.Second)) || (meter.Sample().CPU-before).Seconds() < quietShare {
			return ctx.Err()
		}
	}
	k.logf("server %d is still busy after %v; going on", k.number, quietTimeout)
	return nil
}

// noteIdle is called once the server is quiet after its last restart, before any tablet has connected.
func (k *keeper) noteIdle(ctx context.Context) error {
	k.idleRSS = usage.NewServerMeter(k.PID).Sample().PeakRSS
	return k.count(ctx, 0)
}

// awaitReady waits until the server says that it is ready.
func (k *keeper) awaitReady(ctx context.Context) error {
	return persist(ctx, "wait for the server", func(ctx context.Context) error { return k.admin.Call(ctx, http.MethodGet, "/readyz", nil, nil) })
}

// change is the start or the end of a fault.
type change struct {
	scenario.Event
	at   time.Duration
	ends bool
}

func (c change) sameFault(e scenario.Event) bool { return reflect.DeepEqual(e, c.Event) }

// changes lists, in order, the starts and ends of the events that match. Those before the window start at time 0.
func changes(s *scenario.Scenario, matches func(scenario.Event) bool) (list []change) {
	for _, e := range s.Events {
		if from, until := s.Span(e); matches(e) {
			list = append(list, change{e, from, false}, change{e, until, true})
		}
	}
	slices.SortStableFunc(list, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	return list
}

// playChanges makes each change on time until ctx ends, and then ends the faults that are in force.
func playChanges(ctx context.Context, start time.Time, list []change, apply func(change) error) error {
	var inForce []change
	for _, c := range list {
		if !link.SleepUntil(ctx, start.Add(c.at)) {
			break
		}
		if err := apply(c); err != nil {
			return err
		}
		if !c.ends {
			inForce = append(inForce, change{c.Event, c.at, true})
		} else {
			i := slices.IndexFunc(inForce, func(f change) bool { return c.sameFault(f.Event) })
			inForce = slices.Delete(inForce, i, i+1)
		}
	}
	for _, c := range inForce {
		if err := apply(c); err != nil {
			return err
		}
	}
	return nil
}

// changesAhead leaves out the faults that began before the keeper resumed.
func (k *keeper) changesAhead(matches func(scenario.Event) bool) []change {
	return changes(k.Scenario, func(e scenario.Event) bool { return matches(e) && k.Scenario.InWindow(max(e.At, 0)) >= k.resumedAt })
}

// keep plays and measures from start until the context over ends, and leaves the server running.
func (k *keeper) keep(over context.Context, start time.Time) (*serverRecord, error) {
	if k.resumedAt == 0 {
		k.record = serverRecord{Run: fingerprint(k.Scenario), Number: k.number, Servers: k.servers}
		link.SleepUntil(over, start.Add(-cpuInterval))
		_ = k.count(over, 0) // or else the reading of noteIdle stands
		k.record.PreparedBytes, k.record.Elections = 0, nil
		link.SleepUntil(over, start.Add(-play.MeterLead))
		k.meter = usage.NewServerMeter(k.PID)
		k.record.LiveBytes = k.meter.Sample().PeakRSS - k.idleRSS
	}
	faults := k.changesAhead(func(e scenario.Event) bool { return !isOfNetwork(e) && slices.Contains(e.Targets(k.servers), k.number) })
	stopCounting := background(over, func(ctx context.Context) { k.followCounters(ctx, start, faults) })
	stopMeter := background(over, k.meter.Run)
	var dropErr, saveErr error
	stopDropping := background(over, func(ctx context.Context) { dropErr = k.dropPageCache(ctx) })
	sample := k.newSampler()
	stopSeries := background(over, func(ctx context.Context) {
		for n := len(k.record.CPUSeries); link.SleepUntil(ctx, start.Add(time.Duration(n)*cpuInterval)); n++ {
			if record := sample(); k.saveProgress != nil && n%samplesPerSave == 0 {
				saveErr = cmp.Or(saveErr, k.saveProgress(record))
			}
		}
	})

	err := playChanges(over, start, faults, k.apply)
	if err == nil {
		<-over.Done()
	}
	stopMeter()
	stopSeries()
	stopDropping()
	stopCounting()
	if !k.sharesDisk {
		usage.Sync()
	}
	sample()
	if err := k.count(over, k.Scenario.Minutes()-1); err != nil {
		k.logf("server %d's prepared bytes and elections may be undercounted: %v", k.number, err)
	}
	k.record.DiskBytes = usage.DiskBytes(k.Dir())
	k.checkAlive()
	return &k.record, errors.Join(err, dropErr, saveErr)
}

// newSampler returns a function that adds to the record what the server has used since now, and returns the record.
func (k *keeper) newSampler() func() serverRecord {
	before := k.record.Server
	diskBefore := usage.DeviceWrittenBytes(k.Dir())
	return func() serverRecord {
		used := k.meter.Sample()
		k.mu.Lock()
		defer k.mu.Unlock()
		k.record.CPU, k.record.PeakRSS = before.CPU+used.CPU, max(before.PeakRSS, used.PeakRSS)
		k.record.CPUSeries = append(k.record.CPUSeries, k.record.CPU)
		if !k.sharesDisk {
			k.record.DiskWrittenBytes = before.DiskWrittenBytes + usage.DeviceWrittenBytes(k.Dir()) - diskBefore
		}
		return k.record
	}
}

// dropPageCache keeps the server's files out of memory until ctx ends, if the run asks for that.
func (k *keeper) dropPageCache(ctx context.Context) error {
	for k.DropPageCache > 0 {
		if err := usage.DropPageCache(k.PID(), k.Dir()); err != nil {
			return fmt.Errorf("drop server %d's page cache: %w", k.number, err)
		}
		if !link.SleepUntil(ctx, time.Now().Add(k.DropPageCache)) {
			break
		}
	}
	return nil
}

// checkAlive notes a server that has ended though no event killed it.
func (k *keeper) checkAlive() {
	if k.down == 0 && k.PID() == 0 {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.record.Crashes++
	}
}

func (k *keeper) apply(c change) error {
	var err error
	switch {
	case c.Kind == scenario.SlowDisk:
		err = k.slowDisk(c.ends)
	case c.Kind == scenario.Pause && !c.ends:
		k.logf("pausing server %d", k.number)
		k.paused++
		if k.PID() != 0 {
			err = k.Pause()
		}
	case c.Kind == scenario.Pause:
		k.paused--
		if k.paused == 0 && k.PID() != 0 {
			err = k.Resume()
		}
	case !c.ends:
		k.logf("%s server %d", c.Kind, k.number)
		k.checkAlive()
		k.meter.Sample()
		k.down++
		switch c.Kind {
		case scenario.Restart:
			err = k.Stop()
		case scenario.Wipe:
			err = k.Wipe()
		default:
			err = k.Kill()
		}
	default:
		k.down--
		if k.down == 0 {
			k.logf("starting server %d again", k.number)
			err = k.Start()
			if err == nil && k.paused > 0 {
				err = k.Pause()
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%s of server %d: %w", c.Kind, k.number, err)
	}
	return nil
}

// slowSyncTime is what an fsync takes on a slow disk.
const slowSyncTime = 2 * time.Second

func (k *keeper) slowDisk(ends bool) error {
	if !hooks.Installed(k.Dir()) {
		return errors.New("it needs servers that were built with -tags testhooks")
	}
	var conditions hooks.Conditions
	if ends {
		k.slowed--
	} else {
		k.logf("slowing the disk of server %d", k.number)
		k.slowed++
	}
	if k.slowed > 0 {
		conditions.SyncTime = slowSyncTime
	}
	return conditions.Impose(k.Dir())
}
