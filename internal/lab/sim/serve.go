package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// ServerOptions say how RunServer runs its server.
type ServerOptions struct {
	MachineOptions
	Args   []string // further flags of grouplog serve
	Device string   // the network device on which faults are played if the run has no network machines

	Profiles string // write CPU profiles of the window to this folder
}

// progress is what a keeper saves throughout the window, so that it can go on after its machine has lost power.
type progress struct {
	Run    string // the plan's ID
	Start  time.Time
	Record serverRecord
}

const progressFormat = 1

// serverMachine is one server's machine in a run on many.
type serverMachine struct {
	*keeper
	machine *machine
	options ServerOptions
	process *serverProcess
	traffic *trafficControl // nil unless this machine plays the network's faults
}

// RunServer runs one server of the lead's run. It restarts the server before time 0, plays its faults and measures it.
// If an earlier call was cut off in the window, it goes on from there, and reports the gap as an outage.
func RunServer(ctx context.Context, o ServerOptions) error {
	return runMachine(ctx, o.MachineOptions, serverRole, func(ctx context.Context, on *machine) (err error) {
		m, err := newServerMachine(ctx, on, o)
		if err != nil {
			return err
		}
		defer func() { _ = m.Kill() }() // its data is of no further use
		start, err := m.reachWindow(ctx)
		if err != nil {
			return err
		}
		handIn := func() error { return on.handIn(ctx, serverExtension, &m.record) }
		return inOrder(
			func() error { return m.keepUntilPlayed(ctx, start) },
			func() error { return on.member.MayBeAway(ctx, false) },
			handIn,
			func() error { return on.arrive(ctx, faultsOver) },
			func() (err error) { start, err = on.awaitStart(ctx, partsRecorded); return err },
			func() error { return m.measureDay(ctx, start) },
			handIn,
			func() error { return on.arrive(ctx, dayOver) },
			func() error { on.member.AwaitEnd(); return nil },
		)
	})
}

// The server's identity and its mark lie beside its data, so that a saved preparation has all three as of one moment.
const identityFile, markFolder, dataFolder = "identity.json", "mark", "data"

func newServerMachine(ctx context.Context, on *machine, o ServerOptions) (*serverMachine, error) {
	dir, profile := on.runFolder(), on.keys.Profile()
	client, err := admin.NewClient(profile)
	if err != nil {
		return nil, err
	}
	process := &serverProcess{
		binary: on.Binary, dir: filepath.Join(dir, dataFolder), output: on.Log,
		args: append([]string{"--identity", filepath.Join(dir, identityFile), "--mark-dir", filepath.Join(dir, markFolder)}, o.Args...),
	}
	m := &serverMachine{machine: on, options: o, process: process}
	m.keeper = &keeper{run: on.run, server: process, number: on.number, servers: on.servers, admin: client.At(profile.Addresses[on.number])}
	switch {
	case len(on.plan.Networks) > 0 || !slices.ContainsFunc(on.Scenario.Events, isOfNetwork):
	case o.Device == "":
		err = errors.New("a partition, a cut or a slow server needs --network-device, or the lead's --networks")
	default:
		m.traffic, err = newTrafficControl(ctx, o.Device, on.number, profile.Addresses)
	}
	return m, err
}

func (m *serverMachine) progressPath() string {
	return filepath.Join(m.machine.runFolder(), "progress.json")
}

// reachWindow leaves the server running, and returns time 0.
func (m *serverMachine) reachWindow(ctx context.Context) (start time.Time, err error) {
	on, saved := m.machine, new(progress)
	if err := jsonfile.Read(m.progressPath(), progressFormat, saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return start, err
	}
	if saved.Run == on.plan.ID {
		m.resume(saved)
		m.findRoutes()
		return saved.Start, errors.Join(on.member.MayBeAway(ctx, true), m.Start())
	}
	// In the window, a server that ends by itself is a violation instead, and the run goes on.
	m.process.crashed.Store(&m.broke)
	defer m.process.crashed.Store(nil)
	var reused bool
	err = inOrder(
		func() (err error) { reused, err = m.setUp(ctx); return err },
		m.Start,
		func() error { return on.arrive(ctx, serversStarted) },
		func() error { return on.await(ctx, partsPrepared, on.plan.Parts) },
		func() error { return on.await(ctx, networksReady, len(on.plan.Networks)) },
		func() error { return m.awaitQuiet(ctx) },
		func() error { return on.meet(ctx, serversSettled, m.servers) },
		func() error { m.logf("restarting the server"); return m.Stop() },
		func() error {
			if reused {
				return nil
			}
			return m.savePreparation(on.layout(), on.runFolder(), preparation{SavedBy: on.plan.ID})
		},
		// None starts before all have stopped, so that their saved copies belong together.
		func() error { return on.meet(ctx, serversStopped, m.servers) },
		func() error { m.findRoutes(); return m.Start() },
		func() error { return m.awaitReady(ctx) },
		func() error { return on.meet(ctx, serversRestarted, m.servers) },
		func() error { return m.awaitQuiet(ctx) },
		func() error { return m.noteIdle(ctx) },
		func() error { usage.Sync(); return on.arrive(ctx, serversQuiet) },
		func() (err error) { start, err = on.awaitStart(ctx, partsReady); return err },
		func() error { return on.member.MayBeAway(ctx, true) },
	)
	return start, err
}

// setUp gives the server the saved preparation, if the lead chooses that, or else an empty folder.
func (m *serverMachine) setUp(ctx context.Context) (reused bool, err error) {
	on := m.machine
	var saved preparation
	if m.hasPreparation() && !on.plan.PrepareAnew {
		saved, err = m.readPreparation(on.layout())
		if err != nil {
			return false, fmt.Errorf("%w. %s", err, orPrepareAnew)
		}
	}
	if err := on.member.Arrive(ctx, serversJoined, saved.SavedBy); err != nil {
		return false, err
	}
	savedBy, err := on.chosenPreparation(ctx)
	if err != nil {
		return false, err
	}
	dir, err := on.freshFolder()
	switch {
	case err != nil:
		return false, err
	case savedBy != "":
		return true, copyTree(m.Prepared, dir)
	}
	return false, copyFile(on.keys.IdentityPath(on.keys.Members[m.number].Name), filepath.Join(dir, identityFile))
}

// resume takes up a record where it was last saved. The server has yet to start, so all of its CPU will be counted.
func (m *serverMachine) resume(saved *progress) {
	m.record, m.meter, m.resumedAt = saved.Record, usage.NewServerMeter(m.PID), time.Since(saved.Start)
	series := m.record.CPUSeries
	lost := time.Duration(len(series)-1) * cpuInterval
	for time.Duration(len(m.record.CPUSeries))*cpuInterval < m.resumedAt {
		m.record.CPUSeries = append(m.record.CPUSeries, series[len(series)-1])
	}
	m.record.Outages = append(m.record.Outages, report.Event{
		Kind: "outage", Target: fmt.Sprint("server ", m.number), AtS: lost.Seconds(), UntilS: m.resumedAt.Seconds(),
	})
	m.logf("going on after an outage from %.1f to %.1f s", lost.Seconds(), m.resumedAt.Seconds())
}

// findRoutes has the server's later starts go through the network machines. The preparation does without.
func (m *serverMachine) findRoutes() {
	on := m.machine
	for _, r := range playedRoutes(m.Scenario, m.servers) {
		if r.from == m.number && len(on.plan.Networks) > 0 {
			_, address := on.routeAddress(r)
			m.process.via = append(m.process.via, viaFlag(on.keys.Members[r.to], address))
		}
	}
}

func (m *serverMachine) keepUntilPlayed(ctx context.Context, start time.Time) error {
	m.logf("time 0 is at %s", start.UTC().Format(time.RFC3339Nano))
	m.saveProgress = func(r serverRecord) error {
		return jsonfile.Write(m.progressPath(), progressFormat, progress{m.machine.plan.ID, start, r})
	}
	return m.machine.untilPlayed(ctx, start, func(over context.Context, group *errgroup.Group) {
		group.Go(func() error { _, err := m.keep(over, start); return err })
		group.Go(func() error { return m.takeProfiles(over, start, m.options.Profiles) })
		if m.traffic != nil {
			group.Go(func() error {
				return m.playNetworkFaults(over, start, m.changesAhead(isOfNetwork), m.servers, m.traffic.impose)
			})
		}
	})
}
