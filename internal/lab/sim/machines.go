package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// MachineOptions describe one machine's place in a run on many. All of a run's machines must agree on the scenario,
// Parts, Servers, Loaders and Networks.
type MachineOptions struct {
	Options
	Profile        *profile.Profile // the operator's
	Number         int              // among the parts, the servers or the network machines
	Parts, Servers int
	// Loaders is how many of the parts, from the first, load the starting records; default: all. The other parts may
	// start as late as the end of that.
	Loaders int
	// Networks are the machines that carry the links between servers, as host:port. Each listens on up to Servers² ports from that one.
	Networks []string
	Out      string // the folder for this machine's record

	saves bool // the run only saves a preparation
}

const (
	partExtension, serverExtension, networkExtension = ".simpart", ".simserver", ".simnetwork"
	// startNotice lets every machine hear of time 0 well before it.
	startNotice = 10 * time.Second
)

func (o *MachineOptions) check(among int) error {
	if o.Parts < 1 || o.Servers < 1 || o.Number < 0 || o.Number >= among {
		return fmt.Errorf("there is no number %d among %d; a run needs at least one part and one server", o.Number, among)
	}
	o.Loaders, o.saves = cmp.Or(o.Loaders, o.Parts), o.Prepared != "" && !o.hasPreparation()
	if o.Loaders < 1 || o.Loaders > o.Parts {
		return fmt.Errorf("%d of %d parts cannot be loaders", o.Loaders, o.Parts)
	}
	if len(o.Profile.Addresses) != o.Servers {
		return fmt.Errorf("the profile lists %d servers, not %d", len(o.Profile.Addresses), o.Servers)
	}
	if o.Scenario.Sites.Zones != nil && len(o.Networks) == 0 {
		return errors.New("a scenario with sites needs --networks: the machines that run `sim network`")
	}
	for _, address := range o.Networks {
		if _, port, err := splitPort(address); err != nil || port < 1 || port+o.Servers*o.Servers > 1<<16 {
			return fmt.Errorf("a network machine must be HOST:PORT, with room for %d ports from that one, not %q", o.Servers*o.Servers, address)
		}
	}
	return os.MkdirAll(o.Out, 0o755)
}

func (o *MachineOptions) join(ctx context.Context, name string) (*operator, *rendezvous, error) {
	operator, err := newOperator(ctx, o.Profile)
	if err != nil {
		return nil, nil, err
	}
	run := crc32.ChecksumIEEE(fmt.Append(nil, fingerprint(o.Scenario), o.Parts, o.Servers, o.Loaders, o.Networks))
	region := stepRegion
	if o.saves {
		region = savingRegion
	}
	steps, err := join(ctx, operator, region, name, run, o.Parts+o.Servers+len(o.Networks))
	return operator, steps, err
}

// untilPlayed starts some tasks, and ends their context when every part has played the window.
func (o *MachineOptions) untilPlayed(ctx context.Context, steps *rendezvous, start time.Time, begin func(over context.Context, group *errgroup.Group)) error {
	group, ctx := errgroup.WithContext(ctx)
	over, end := context.WithCancel(ctx)
	begin(over, group)
	group.Go(func() error {
		defer end()
		link.SleepUntil(ctx, start.Add(o.Scenario.Window+cpuInterval))
		_, err := steps.await(ctx, partsPlayed, o.Parts)
		return err
	})
	return group.Wait()
}

// inOrder runs steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// RunPart prepares and plays one part of a scenario against a new cluster, and writes its record.
func RunPart(ctx context.Context, o MachineOptions) (err error) {
	if err := o.check(o.Parts); err != nil {
		return err
	}
	r, err := newRun(o.Options)
	if err != nil {
		return err
	}
	dir, err := workFolder("")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	operator, steps, err := o.join(ctx, fmt.Sprint("part", o.Number))
	if err != nil {
		return err
	}
	defer func() { steps.close(err) }()

	p := newPart(r, workload.Part{Index: o.Number, Count: o.Parts}, operator, dir)
	p.meet = steps.meetings(partsMet, o.Parts)
	layout := fmt.Sprintf("part %d of %d, %d servers and full copies %g", o.Number, o.Parts, o.Servers, o.FullCopies)
	prepare := func() error {
		if o.hasPreparation() {
			return p.reusePreparation(layout, dir)
		}
		return inOrder(func() error { return o.loadCluster(ctx, p, steps) }, func() error { return p.reachTimeZero(ctx) })
	}
	if o.saves {
		return inOrder(
			prepare,
			func() error { return r.savePreparation(layout, dir, p.left) },
			func() error { return steps.add(partsPrepared, 1) },
			func() error { _, err := steps.await(ctx, serversQuiet, o.Servers); return err },
			func() error { return p.thenAnnounce(ctx, steps, serversStop) },
		)
	}
	go p.schedule() // while the servers are busy with the load; it ends by itself
	var w *window
	var start time.Time
	var record *partRecord
	defer func() {
		if w != nil {
			w.stopLive()
		}
	}()
	return inOrder(
		p.checkOpenFiles,
		prepare,
		func() (err error) { w, err = p.newWindow(ctx); return err },
		func() error { r.logf("waiting for the servers to restart"); return steps.add(partsPrepared, 1) },
		func() error { return w.announceStart(ctx, steps, o.Servers) },
		func() (err error) { start, err = steps.awaitStart(ctx, timeZero); return err },
		func() error { return w.play(ctx, start) },
		func() error { r.logf("waiting for the other parts"); return steps.add(partsPlayed, 1) },
		func() error { _, err := steps.await(ctx, faultsOver, o.Servers+len(o.Networks)); return err },
		func() (err error) { record, err = w.finish(ctx); return err },
		func() error { return r.save(o.Out, fmt.Sprint("part", o.Number, partExtension), record) },
		func() error { return p.thenAnnounce(ctx, steps, dayStart) },
		func() (err error) { start, err = steps.awaitStart(ctx, dayStart); return err },
		func() error { return p.playDay(ctx, start) },
		func() error { _, err := steps.await(ctx, dayMeasured, o.Servers); return err },
	)
}

// loadCluster does a loader's share of the loading, and waits until that is over and every part has come.
func (o *MachineOptions) loadCluster(ctx context.Context, p *part, steps *rendezvous) error {
	if o.Number < o.Loaders {
		loader := newPart(p.run, workload.Part{Index: o.Number, Count: o.Loaders}, p.operator, p.dir)
		loader.meet = steps.meetings(loadersMet, o.Loaders)
		if err := loader.loadCluster(ctx); err != nil {
			return err
		}
	}
	p.logf("waiting until the records are loaded and every part has started")
	return p.meet(ctx)
}

// announceStart sets time 0, once the servers are ready for it and the live tablets have connected.
func (w *window) announceStart(ctx context.Context, steps *rendezvous, servers int) error {
	return inOrder(
		func() error { _, err := steps.await(ctx, serversQuiet, servers); return err },
		func() error {
			if w.leads() {
				return w.awaitCluster(ctx)
			}
			return nil
		},
		func() error { return w.meet(ctx) },
		func() error { return w.connectLive(ctx) },
		func() error { return w.thenAnnounce(ctx, steps, timeZero) },
	)
}

// thenAnnounce meets the other parts, and has the leading one announce a start.
func (p *part) thenAnnounce(ctx context.Context, steps *rendezvous, counter string) error {
	if err := p.meet(ctx); err != nil || !p.leads() {
		return err
	}
	return steps.announce(counter)
}

func (r *run) save(dir, name string, record any) error {
	path := filepath.Join(dir, name)
	if err := writeFile(path, record); err != nil {
		return err
	}
	r.logf("wrote %s", path)
	return nil
}

// Merge reads the records of a run on many machines from anywhere under these folders, checks the promises and makes the report.
// The check covers a share of the regions and tablets, so that machines can divide it; the zero share is all of them.
func Merge(checked workload.Part, dirs ...string) (*report.Report, error) {
	parts, err := readRecords[partRecord](dirs, partExtension)
	if err != nil {
		return nil, err
	}
	servers, err := readRecords[serverRecord](dirs, serverExtension)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(parts, func(a, b *partRecord) int { return cmp.Compare(a.Part.Index, b.Part.Index) })
	s := parts[0].Scenario
	if s == nil {
		return nil, errors.New("found 0 records of part 0")
	}
	var networks []*networkRecord
	if s.Sites.Zones != nil {
		networks, err = readRecords[networkRecord](dirs, networkExtension)
		if err == nil {
			err = checkComplete("network machine", networks, fingerprint(s), func(n *networkRecord) (uint64, int, int) { return n.Run, n.Number, n.Machines })
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(servers, func(a, b *serverRecord) int { return cmp.Compare(a.Number, b.Number) })
	err = errors.Join(
		checkComplete("part", parts, fingerprint(s), func(p *partRecord) (uint64, int, int) { return p.Run, p.Part.Index, p.Part.Count }),
		checkComplete("server", servers, fingerprint(s), func(s *serverRecord) (uint64, int, int) { return s.Run, s.Number, s.Servers }))
	if err != nil {
		return nil, err
	}
	all := runRecords{parts, servers, networks}
	r := all.merge(workload.New(s), checked, clockError)
	if !slices.ContainsFunc(servers, func(s *serverRecord) bool { return !s.DayMeasured }) {
		r.SetDay(all.dayCPU().Seconds())
	}
	return r, nil
}

func readRecords[R any](dirs []string, extension string) (records []*R, err error) {
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != extension {
				return err
			}
			record := new(R)
			records = append(records, record)
			readers.Go(func() error { return readFile(path, record) })
			return nil
		})
		if err := errors.Join(err, readers.Wait()); err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("found no file named *%s", extension)
	}
	return records, nil
}

// checkComplete requires exactly one record for each number, all of one run.
func checkComplete[R any](role string, records []R, run uint64, describe func(R) (run uint64, number, of int)) error {
	_, _, want := describe(records[0])
	found := make([]int, want)
	for _, record := range records {
		itsRun, number, of := describe(record)
		if itsRun != run || of != want || number >= want {
			return fmt.Errorf("the record of %s %d is of another run than the rest", role, number)
		}
		found[number]++
	}
	if number := slices.IndexFunc(found, func(n int) bool { return n != 1 }); number >= 0 {
		return fmt.Errorf("found %d records of %s %d, of %d", found[number], role, number, want)
	}
	return nil
}
