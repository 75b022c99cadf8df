// Package chaos runs the promise checker against a cluster while it injects faults. The nodes are real processes,
// or run on the Machines of package memcluster, in one process and in virtual time.
//
// A seed fixes the cluster's shape, the faults and their timing. It does not fix how processes are scheduled,
// so a failure may take several runs of its seed to come back. A failed run's folder is its evidence.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/lab/check"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// Options describe one run.
type Options struct {
	Server string // from Build
	// Machines, if set, replace Server and all processes. Faults that need a process are then left out.
	Machines Machines
	// OldServer, if set, is the test build of an earlier release. The cluster and some tablets start on it, and are upgraded between rounds.
	OldServer string
	Dir       string // an empty folder for the nodes, the tablets and their logs
	Seed      uint64
	// Servers is the number of storage nodes. The default is 3 for odd seeds and 5 for even ones.
	Servers int
	Rounds  int      // of up to three overlapping faults each; default 6
	Faults  []string // the kinds to draw from; default: all of Faults
	// Deadline bounds the recovery from a lost disk, and from the last fault. The default is a minute.
	Deadline time.Duration
	Probes   int  // as in check.Options; default 9
	NoTrim   bool // leaves no excuse for a snapshot but its size
	// Wide adds the clients of check.Options.Wide. A third of such runs are trimmed by age and a third by size, in place of the operator's trims.
	Wide bool
	// Strained has each node say for seconds at a time that its CPU is saturated. It adds a relay and the clients of check.Options.Crowd, and reports the nodes' counters.
	Strained bool
	// Least has a run play its rounds again, up to mostRepeats times, until these counts of its report are so high.
	Least    map[string]int
	Lookouts bool          // as in check.Options
	Sought   check.Promise // likewise
	// Sites puts the nodes, six by default, in three sites up to 150 ms apart, and adds the loss of a site to the faults.
	Sites bool
	// TieBreaker is Sites with only tie-breakers in the farthest one.
	TieBreaker bool
	// Cramped leaves each node room for some thirty requests.
	Cramped bool
	// Scarce is Cramped with little memory, the fewest open files, disks that run low, and three copies on five servers.
	Scarce bool
	// Restores takes a backup amid faults, and later replaces the cluster by one restored from it. See check.Options.Restores.
	Restores bool
	// Continuous is Restores from the latest point of a backup that the cluster writes throughout.
	Continuous bool
	// Survivors is Restores from what the smaller of two sites has when the other is lost.
	Survivors bool
	Race      bool      // says that Server has Build.Race
	Log       io.Writer // is told of each fault
}

const mostRepeats = 20

const faultsWithLiveUploads = "faults during which a live connection carried an upload"

// run is a cluster under test.
type run struct {
	Options
	cluster *localcluster.Cluster
	work    *check.Workload
	log     *log.Logger
	copies  int
	seats   []*seat // the storage nodes', then the relays'
	// loaded and idle are the rounds of faults with and without writes.
	loaded, idle [][]injection
	backup       *backup.Backup
	restores     int
	laterSites   sync.Map   // of the nodes that were added
	sightings    *sightings // with Continuous

	mu       sync.Mutex // guards each seat's node, the change of cluster at a restore, and the fields below
	joining  []int      // nodes that are about to take a seat
	upgraded map[int]bool
}

// Run plays one seed. An error means that the run could not be carried out.
func Run(ctx context.Context, options Options) (report check.Report, err error) {
	r, err := newRun(options)
	if err != nil {
		return report, err
	}
	journal, err := os.Create(filepath.Join(r.Dir, "faults.log"))
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	r.log = log.New(io.MultiWriter(journal, cmp.Or(r.Log, io.Discard)), "", log.Ltime|log.Lmicroseconds)

	if r.Continuous {
		stop, err := r.watchBackups(ctx)
		defer stop()
		if err != nil {
			return report, err
		}
	}
	if err := r.startCluster(ctx); err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	retention := r.retention()
	load := check.Options{
		Admin: r.cluster.Admin(), TLS: r.cluster.TLS(), Addresses: r.addresses, OperatorAddresses: r.operatorAddresses, Seed: r.Seed, Deadline: r.Deadline,
		Wide: r.Wide, Trim: !r.NoTrim && retention == nil, Retention: retention,
		Regions: 3, Probes: cmp.Or(r.Probes, 9), Tablets: 2, App: []string{r.Server, "sim", "check-app"}, Dir: r.Dir, Crowd: r.Strained,
		Restores: r.Restores, Postings: r.Continuous || r.Survivors, Lookouts: r.Lookouts, Sought: r.Sought, Platform: r.Machines,
	}
	if r.OldServer != "" {
		load.Tablets, load.OldApp = 4, []string{r.OldServer, "sim", "check-app"}
	}
	if r.hasThrong() {
		load.Throng = throngSize
	}
	r.work, err = check.Start(ctx, load)
	if err != nil {
		return report, err
	}
	stopCounting := func() {}
	if r.Strained {
		stopCounting = r.followCounters(ctx)
	}
	err = r.play(ctx, r.loaded)
	for repeats := 0; err == nil && repeats < mostRepeats && r.fallsShort(); repeats++ {
		err = r.play(ctx, r.loaded)
	}
	stopCounting()
	r.log.Print("the faults have stopped")
	// Traffic hides a lost wake-up, so the last round has none.
	if err == nil && r.work.Quiesce(ctx) {
		r.log.Print("the writes have stopped")
		err = r.play(ctx, r.idle)
	}
	r.checkNodes()
	report, failure := r.work.Finish(ctx, r.addresses())
	fmt.Fprint(journal, report)
	return report, errors.Join(err, failure)
}

func (r *run) fallsShort() bool {
	for what, least := range r.Least {
		if r.work.Counted(what) < least {
			return true
		}
	}
	return false
}

func (r *run) retention() *check.Retention {
	if !r.Wide || r.NoTrim || r.Restores {
		return nil
	}
	return []*check.Retention{nil, {MaxAge: 3 * time.Second, ShardBytes: 2 << 30}, {MaxAge: 7 * 24 * time.Hour, ShardBytes: 64 << 10}}[r.Seed%3]
}

func (r *run) startCluster(ctx context.Context) (err error) {
	options := localcluster.Options{
		Binary: r.Server, Dir: r.clusterDir(), Backup: r.backup, Nodes: r.Servers, Relays: len(r.seats) - r.Servers, Shards: 2, Copies: r.copies,
		Memory: "192MiB", Partitionable: true, OperatorPorts: r.hasOperatorPorts(), Machines: r.Machines,
		Node: func(node int) localcluster.NodeOptions {
			return localcluster.NodeOptions{Binary: r.binary(node), Env: r.environment(node), Distance: r.distance(node), Zone: r.zone(node), TieBreaker: r.breaksTies(node)}
		},
	}
	if r.copies < r.Servers {
		options.DeadAfter = 2 * time.Second // so that replicas move to the spare nodes during a fault
	}
	r.log.Printf("seed %d: %d servers, %d copies, %d relays; race detector: %v", r.Seed, r.Servers, r.copies, options.Relays, r.Race)
	ctx, cancel := context.WithTimeout(ctx, r.Deadline)
	defer cancel()
	started, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.cluster = started
	for i, s := range r.seats {
		s.node = i
	}
	r.mu.Unlock()
	for _, s := range r.seats {
		err = errors.Join(err, s.impose(func(c *conditions) { c.SyncTime = usualSyncTime }))
	}
	if err == nil && r.Continuous {
		err = r.startBackups(ctx)
	}
	if err != nil {
		return errors.Join(err, r.cluster.Close())
	}
	return nil
}

// addresses lists the nodes that belong to the cluster, and serve tablets.
func (r *run) addresses() []string { return r.membersOf((*localcluster.Cluster).Addrs) }

func (r *run) operatorAddresses() []string {
	return r.membersOf(func(c *localcluster.Cluster) []string { return c.Profile().Addresses })
}

// membersOf picks theirs from a list with an address for every node that there has been.
func (r *run) membersOf(list func(*localcluster.Cluster) []string) (addresses []string) {
	r.mu.Lock()
	nodes, cluster := slices.Clone(r.joining), r.cluster
	for _, s := range r.seats {
		nodes = append(nodes, s.node)
	}
	r.mu.Unlock()
	all := list(cluster)
	for _, node := range nodes {
		if !cluster.Member(node).TieBreaker {
			addresses = append(addresses, all[node])
		}
	}
	return addresses
}

// errStuck ends the faults early. It has been recorded as a violation.
var errStuck = errors.New("the cluster is stuck")

// await gives the cluster until the deadline to do something that it has promised.
func (r *run) await(ctx context.Context, what string, wait func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, r.Deadline)
	defer cancel()
	err := wait(limited)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	r.work.Violate(check.Finishes, "%s: %v", what, err)
	if status, err := r.cluster.Status(ctx); err == nil {
		r.log.Printf("status: %+v", *status)
	}
	return errStuck
}

func (r *run) settle(ctx context.Context) error {
	return r.await(ctx, "every copy should have caught up", r.cluster.WaitSettled)
}

// play injects each round's faults. Between rounds the cluster has only a moment, unless a disk is lost next:
// the promises cover the loss of a minority, so earlier losses must have been made good.
func (r *run) play(ctx context.Context, rounds [][]injection) error {
	var err error
	for _, round := range rounds {
		if r.work.Decided() {
			return nil // more faults would only bury the evidence
		}
		if slices.ContainsFunc(round, func(in injection) bool { return in.losesDisk || in.alone }) {
			err = r.settle(ctx)
			if err != nil {
				break
			}
		}
		err = r.playRound(ctx, round)
		if err != nil {
			break
		}
	}
	if _, violations := r.work.Progress(); err == nil && violations == 0 {
		err = r.settle(ctx)
	}
	if errors.Is(err, errStuck) {
		return nil
	}
	return err
}

func (r *run) playRound(ctx context.Context, round []injection) error {
	errs := make([]error, len(round))
	var all sync.WaitGroup
	for i, in := range round {
		all.Go(func() {
			pause(ctx, in.delay)
			if in.exclusive {
				defer r.occupy(in.victims)()
			}
			r.log.Printf("%s: %v", in.name, in.victims)
			r.work.Count("fault: " + in.name)
			live := r.work.Counted(check.LiveUploads)
			if err := in.inject(ctx, r, in); err != nil {
				errs[i] = fmt.Errorf("%s: %w", in.name, err)
			}
			if r.work.Counted(check.LiveUploads) > live {
				r.work.Count(faultsWithLiveUploads)
			}
			acknowledged, _ := r.work.Progress()
			r.log.Printf("%s is over, with %d uploads acknowledged", in.name, acknowledged)
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
