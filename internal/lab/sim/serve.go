package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// ServerOptions say how RunServer runs its server.
type ServerOptions struct {
	MachineOptions
	Args   []string // further flags of grouplog serve
	Data   string   // its data folder
	Device string   // the network device on which faults are played if there are no Networks

	Profiles string // write CPU profiles of the window to this folder
}

// progress is what a keeper saves throughout the window, so that it can go on after its machine has lost power.
type progress struct {
	Start  time.Time
	Record serverRecord
	Via    []string // the server's flags for the network machines
}

const progressFormat = 1

// serverMachine is one server's machine in a run on many.
type serverMachine struct {
	*keeper
	options ServerOptions
	process *serverProcess
	traffic *trafficControl // nil unless this machine plays the network's faults
	steps   *rendezvous
}

// RunServer runs one server for a run on many machines. It restarts the server before time 0, plays its faults, and writes
// its record. Then it keeps the server running until ctx ends, since the parts still need it. If an earlier call was cut
// off in the window, it goes on from there, and reports the gap as an outage.
func RunServer(ctx context.Context, o ServerOptions) (err error) {
	m, err := newServerMachine(ctx, o)
	if err != nil {
		return err
	}
	name, saved := fmt.Sprint("server", o.Number), new(progress)
	err = jsonfile.Read(m.progressPath(), progressFormat, saved)
	resuming := err == nil
	switch {
	case resuming && saved.Record.Run != fingerprint(o.Scenario):
		return fmt.Errorf("%s is of another run; remove it", m.progressPath())
	case resuming:
		name = fmt.Sprint(name, "-", time.Now().UnixMilli())
		m.resume(saved)
		m.process.via = saved.Via
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case o.hasPreparation():
		if err := m.restore(); err != nil {
			return err
		}
	}
	if err := m.Start(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Stop()) }()
	operator, steps, err := m.options.join(ctx, name)
	if err != nil {
		return err
	}
	defer func() { steps.close(err) }()
	m.steps, m.admin = steps, operator.admin.At(o.Profile.Addresses[o.Number])
	if m.options.saves {
		return m.saveWhenPrepared(ctx)
	}
	if !resuming {
		saved.Start, err = m.reachTimeZero(ctx, operator)
	}
	var day time.Time
	save := func() error { return m.save(o.Out, fmt.Sprint("server", o.Number, serverExtension), &m.record) }
	err = inOrder(
		func() error { return err },
		func() error { return m.keepUntilPlayed(ctx, saved.Start) },
		save,
		func() error { return os.Remove(m.progressPath()) },
		func() error { return steps.add(faultsOver, 1) },
		func() (err error) { day, err = steps.awaitStart(ctx, dayStart); return err },
		func() error { return m.measureDay(ctx, day) },
		save,
		func() error { return steps.add(dayMeasured, 1) },
	)
	if err == nil {
		<-ctx.Done()
	}
	return err
}

func newServerMachine(ctx context.Context, o ServerOptions) (*serverMachine, error) {
	if err := o.check(o.Servers); err != nil {
		return nil, err
	}
	r, err := newRun(o.Options)
	if err != nil {
		return nil, err
	}
	process := &serverProcess{binary: r.Binary, args: o.Args, dir: o.Data, output: r.Log}
	m := &serverMachine{keeper: &keeper{run: r, server: process, number: o.Number, servers: o.Servers}, options: o, process: process}
	switch {
	case len(o.Networks) > 0 || !slices.ContainsFunc(o.Scenario.Events, isOfNetwork):
	case o.Device == "":
		err = errors.New("a partition, a cut or a slow server needs --networks or --network-device")
	default:
		m.traffic, err = newTrafficControl(ctx, o.Device, o.Number, o.Profile.Addresses)
	}
	return m, err
}

func (m *serverMachine) progressPath() string {
	return filepath.Join(m.options.Out, fmt.Sprint("server", m.number, ".progress"))
}

// resume takes up a record where it was last saved. The server has yet to start, so all of its CPU will be counted.
func (m *serverMachine) resume(saved *progress) {
	m.record, m.meter, m.resumedAt = saved.Record, usage.NewMeter(m.PID), time.Since(saved.Start)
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

func (m *serverMachine) layout() string {
	return fmt.Sprintf("server %d of %d and %d parts", m.number, m.servers, m.options.Parts)
}

// saveWhenPrepared stops the server at the moment at which all do, so that their copies belong together.
func (m *serverMachine) saveWhenPrepared(ctx context.Context) error {
	var stop time.Time
	return inOrder(
		func() error { _, err := m.steps.await(ctx, partsPrepared, m.options.Parts); return err },
		func() error { return m.awaitQuiet(ctx) },
		func() error { return m.steps.add(serversQuiet, 1) },
		func() (err error) { stop, err = m.steps.awaitStart(ctx, serversStop); return err },
		func() error { m.steps.close(nil); link.SleepUntil(ctx, stop); return ctx.Err() },
		m.Stop,
		func() error { return m.savePreparation(m.layout(), m.Dir(), preparation{}) },
	)
}

// restore replaces the server's data by the saved preparation.
func (m *serverMachine) restore() error {
	return inOrder(
		func() error { _, err := m.readPreparation(m.layout()); return err },
		func() error { return os.MkdirAll(m.Dir(), 0o700) },
		m.Wipe,
		func() error { return copyTree(m.Prepared, m.Dir()) },
	)
}

// reachTimeZero restarts the server once the parts have prepared, and returns time 0.
func (m *serverMachine) reachTimeZero(ctx context.Context, operator *operator) (time.Time, error) {
	err := inOrder(
		func() error { return m.findRoutes(ctx, operator) },
		func() error { _, err := m.steps.await(ctx, partsPrepared, m.options.Parts); return err },
		func() error { _, err := m.steps.await(ctx, networksReady, len(m.options.Networks)); return err },
		func() error { return m.awaitQuiet(ctx) },
		func() error { m.logf("restarting the server"); return m.Stop() },
		m.Start,
		func() error { return m.awaitReady(ctx) },
		func() error { return m.steps.meet(ctx, serversRestarted, m.servers) },
		func() error { return m.awaitQuiet(ctx) },
		func() error { return m.noteIdle(ctx) },
		func() error { usage.Sync(); return m.steps.add(serversQuiet, 1) },
	)
	if err != nil {
		return time.Time{}, err
	}
	return m.steps.awaitStart(ctx, timeZero)
}

// findRoutes has the server's later starts go through the network machines. The preparation does without.
func (m *serverMachine) findRoutes(ctx context.Context, operator *operator) error {
	if len(m.options.Networks) == 0 {
		return nil
	}
	members, err := operator.members(ctx, m.Scenario.Sites)
	if err != nil {
		return err
	}
	for _, r := range playedRoutes(m.Scenario, m.servers) {
		if r.from == m.number {
			_, host, port := m.options.routeAddress(r)
			m.process.via = append(m.process.via, viaFlag(members[r.to], net.JoinHostPort(host, port)))
		}
	}
	return nil
}

func (m *serverMachine) keepUntilPlayed(ctx context.Context, start time.Time) error {
	m.logf("time 0 is at %s", start.UTC().Format(time.RFC3339Nano))
	m.saveProgress = func(r serverRecord) error {
		return jsonfile.Write(m.progressPath(), progressFormat, progress{start, r, m.process.via})
	}
	return m.options.untilPlayed(ctx, m.steps, start, func(over context.Context, group *errgroup.Group) {
		group.Go(func() error { _, err := m.keep(over, start); return err })
		group.Go(func() error { return m.takeProfiles(over, start, m.options.Profiles) })
		if m.traffic != nil {
			group.Go(func() error {
				return m.playNetworkFaults(over, start, m.changesAhead(isOfNetwork), m.servers, m.traffic.impose)
			})
		}
	})
}
