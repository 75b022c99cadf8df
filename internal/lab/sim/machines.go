package sim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/rendezvous"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// The steps of a run on many machines, in order. Those that end in a number are the parts' meetings.
const (
	serversJoined     = "joined" // each notes which preparation it has saved, if any
	preparationChosen = "chosen" // by the lead, which notes the one to start from, if any
	serversStarted    = "started"
	clusterFormed     = "formed"
	loadersMet        = "loaded-"
	partsMet          = "met-"
	partsPrepared     = "prepared"
	networksReady     = "carrying"
	serversSettled    = "settled"
	serversStopped    = "stopped"
	serversRestarted  = "restarted"
	serversQuiet      = "quiet"
	partsReady        = "ready" // time 0 is startNotice later
	partsPlayed       = "played"
	faultsOver        = "kept"     // by the servers and the network machines
	partsRecorded     = "recorded" // the ordinary day begins startNotice later
	dayOver           = "day"      // for the parts and the servers
)

// startNotice lets every machine hear of a start well before it.
const startNotice = 5 * time.Second

// The roles in a run on many machines, beside the lead.
const serverRole, networkRole, partRole = "server", "network", "part"

// Plan is what the lead tells every machine of a run.
type Plan struct {
	Options     // but for Prepared, Binary and Log
	Parts   int // the machines that play tablets
	// Loaders is how many of the parts, from the first, load the starting records; default: all. The other parts may
	// start as late as the end of that.
	Loaders int
	// Networks are the machines that carry the links between servers, as host:port. Each listens on up to Servers² ports from that one.
	Networks []string
	// PrepareAnew discards the preparation that the machines have saved.
	PrepareAnew bool
	ID          string // the lead draws it
}

// MachineOptions describe one machine's place in a run on many.
type MachineOptions struct {
	Number int    // among the parts, the servers or the network machines
	Lead   string // its address
	Keys   string // the cluster's folder, from `init --keys-only`
	Dir    string // keeps this machine's data, its saved preparation and its record, in a folder named after its role and number
	Binary string
	Log    io.Writer
}

// machine is what every role has.
type machine struct {
	*run
	plan      Plan
	name, dir string
	number    int
	keys      *pki.Authority
	servers   int
	member    *rendezvous.Member
}

// secretOf shows the lead that a machine has the cluster's keys, and gives none away.
func secretOf(keys *pki.Authority) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("sim "+keys.Profile().Operator)))
}

// runMachine joins the lead's run, plays a role in it, and tells the lead if that fails. ctx ends when any machine fails.
func runMachine(ctx context.Context, o MachineOptions, role string, play func(context.Context, *machine) error) (err error) {
	m := &machine{name: fmt.Sprint(role, o.Number), number: o.Number}
	m.dir = filepath.Join(o.Dir, m.name)
	m.run, err = newRun(Options{Binary: o.Binary, Log: o.Log})
	if err != nil {
		return err
	}
	m.keys, err = pki.LoadAuthority(o.Keys)
	if err != nil {
		return err
	}
	ctx, explain := m.guard(ctx)
	m.logf("joining the run at %s as %s", o.Lead, m.name)
	m.member, err = rendezvous.Join(ctx, rendezvous.MemberOptions{Address: o.Lead, Secret: secretOf(m.keys), Name: m.name, ClockError: clockError, Failed: m.broke})
	if err != nil {
		return explain(err)
	}
	defer func() { err = explain(err); m.member.Leave(err) }()
	if err := cmp.Or(gob.NewDecoder(bytes.NewReader(m.member.Plan)).Decode(&m.plan), os.MkdirAll(m.dir, 0o700)); err != nil {
		return err
	}
	own := m.Options
	m.Options, m.servers = m.plan.Options, len(m.keys.Members)
	m.Binary, m.Log, m.filesForTablets, m.Prepared = own.Binary, own.Log, own.filesForTablets, filepath.Join(m.dir, "prepared")
	defer background(ctx, m.logUsage)()
	return play(ctx, m)
}

// logUsage shows where the machine's time goes, beside its record.
func (m *machine) logUsage(ctx context.Context) {
	err := createFile(filepath.Join(m.dir, m.name+".csv"), func(w io.Writer) error { return usage.LogMachine(ctx, w, time.Second) })
	if err != nil {
		m.logf("the machine's usage is not logged: %v", err)
	}
}

// freshFolder returns the machine's folder for this run alone.
func (m *machine) freshFolder() (string, error) {
	dir := m.runFolder()
	return dir, errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
}

func (m *machine) runFolder() string { return filepath.Join(m.dir, "run") }

// layout is what the machine's share of a preparation depends on, beside the scenario.
func (m *machine) layout() string {
	return fmt.Sprintf("%s of cluster %s, with %d parts and full copies %g", m.name, m.keys.Cluster.ID, m.plan.Parts, m.FullCopies)
}

// chosenPreparation returns the run that saved the preparation to start from. If there is none, it discards this machine's.
func (m *machine) chosenPreparation(ctx context.Context) (savedBy string, err error) {
	met, err := m.member.Await(ctx, preparationChosen, 1)
	if err != nil {
		return "", err
	}
	savedBy = met.Notes[""]
	if savedBy == "" {
		return "", os.RemoveAll(m.Prepared)
	}
	return savedBy, nil
}

func (m *machine) arrive(ctx context.Context, step string) error {
	return m.member.Arrive(ctx, step, "")
}

func (m *machine) await(ctx context.Context, step string, count int) error {
	_, err := m.member.Await(ctx, step, count)
	return err
}

func (m *machine) meet(ctx context.Context, step string, count int) error {
	if err := m.arrive(ctx, step); err != nil {
		return err
	}
	return m.await(ctx, step, count)
}

// meetings returns a function that returns when each of so many machines has called its own as often.
func (m *machine) meetings(step string, count int) func(context.Context) error {
	held := 0
	return func(ctx context.Context) error {
		held++
		return m.meet(ctx, fmt.Sprint(step, held), count)
	}
}

// awaitStart returns the moment that comes startNotice after every part has arrived at a step.
func (m *machine) awaitStart(ctx context.Context, step string) (time.Time, error) {
	met, err := m.member.Await(ctx, step, m.plan.Parts)
	if err != nil {
		return time.Time{}, err
	}
	wait := time.Until(met.At.Add(startNotice))
	if wait < 0 {
		return time.Time{}, fmt.Errorf("the start was %v ago when this machine learned of it; check its clock and its load", -wait)
	}
	return time.Now().Add(wait), nil
}

// untilPlayed starts some tasks, and ends their context when every part has played the window.
func (m *machine) untilPlayed(ctx context.Context, start time.Time, begin func(over context.Context, group *errgroup.Group)) error {
	group, ctx := errgroup.WithContext(ctx)
	over, end := context.WithCancel(ctx)
	begin(over, group)
	group.Go(func() error {
		defer end()
		link.SleepUntil(ctx, start.Add(m.Scenario.Window+cpuInterval))
		return m.await(ctx, partsPlayed, m.plan.Parts)
	})
	return group.Wait()
}

// handIn gives the lead the machine's record, and keeps a copy.
func (m *machine) handIn(ctx context.Context, extension string, record any) error {
	if err := m.save(m.dir, m.name+extension, record); err != nil {
		return err
	}
	return m.member.HandIn(ctx, filepath.Join(m.dir, m.name+extension))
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
