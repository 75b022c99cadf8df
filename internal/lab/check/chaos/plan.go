package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// fault is one kind of fault.
type fault struct {
	name   string
	inject func(context.Context, *run, injection) error
	// exclusive faults start and stop their victims, so they take turns with each other.
	exclusive bool
	everyNode bool
	losesDisk bool
	alone     bool // it is a script that other faults would spoil
	// needsProcess faults act on a whole process, or make it exit.
	needsProcess bool
}

var faults = []fault{
	{name: "kill", inject: each(kill), exclusive: true},
	{name: "stop", inject: each(stop), exclusive: true},
	{name: "pause", inject: each(freeze), exclusive: true, needsProcess: true},
	{name: "power-loss", inject: each(losePower), exclusive: true},
	{name: "kill-all", inject: each(kill), exclusive: true, everyNode: true},
	{name: "power-loss-all", inject: blackout, exclusive: true, everyNode: true},
	{name: "partition", inject: partition},
	{name: "one-way-partition", inject: oneWayPartition},
	{name: "tangled-partition", inject: tangledPartition},
	{name: "slow-disk", inject: each(slowDisk)},
	{name: "clock-jump", inject: each(jumpClock), needsProcess: true},
	{name: "full-disk", inject: each(fillDisk), exclusive: true, needsProcess: true},
	{name: "failed-fsync", inject: each(failSync), exclusive: true, needsProcess: true},
	{name: "corrupt-file", inject: each(corruptFile), exclusive: true, losesDisk: true, needsProcess: true},
	{name: "empty-disk", inject: each(emptyDisk), exclusive: true, losesDisk: true},
	{name: "old-disk", inject: each(oldDisk), exclusive: true, losesDisk: true},
	{name: "old-disk-election", inject: election(true), alone: true},
	{name: "empty-disk-election", inject: election(false), alone: true},
	{name: "lose-quorum", inject: loseQuorum, alone: true},
	{name: "replace-node", inject: replace(false), alone: true},
	{name: "replace-dead-node", inject: replace(true), alone: true},
	{name: "cut-link", inject: cutLink},
	{name: "slow-node", inject: slowNode},
}

// Faults names every kind of fault that needs no sites.
func Faults() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func faultsNamed(names []string) (named []fault, _ error) {
	all := slices.Concat(faults, siteFaults, []fault{everySite, lowDisk, killWorkers, rollingRestart, throng})
	for _, name := range names {
		at := slices.IndexFunc(all, func(f fault) bool { return f.name == name })
		if at < 0 {
			return nil, fmt.Errorf("there is no fault %q; choose from %v", name, Faults())
		}
		named = append(named, all[at])
	}
	if named == nil {
		return faults, nil
	}
	return named, nil
}

// injection is one fault of a plan.
type injection struct {
	fault
	victims     []*seat
	delay, hold time.Duration
	random      *rand.Rand // for its details
}

// newRun draws a run from its seed. A third of the clusters have a relay, and a third of those with over three
// servers keep only three copies.
func newRun(options Options) (*run, error) {
	r := &run{Options: options, upgraded: map[int]bool{}}
	r.Sites = r.Sites || r.TieBreaker
	if r.Sites {
		r.Servers = cmp.Or(r.Servers, len(siteOrder))
	}
	if r.Scarce {
		r.Servers = cmp.Or(r.Servers, 5)
	}
	if r.Scarce && r.Faults == nil {
		r.Faults = scarceFaults
	}
	r.Servers, r.Deadline = cmp.Or(r.Servers, 5-2*int(r.Seed%2)), cmp.Or(r.Deadline, time.Minute)
	r.Restores = r.Restores || r.Continuous || r.Survivors
	if r.Servers < 3 {
		return nil, errors.New("a cluster needs three servers to survive a fault")
	}
	kinds, err := faultsNamed(r.Faults)
	if err != nil {
		return nil, err
	}
	if r.Machines != nil && r.Faults == nil {
		kinds = faultsOnMachines()
	}
	if r.Sites && r.Faults == nil {
		kinds = slices.Concat(kinds, slices.Repeat(siteFaults, 4)) // for about one round in three
	}
	if !r.Sites && slices.ContainsFunc(append([]fault{everySite}, siteFaults...), func(f fault) bool { return slices.Contains(r.Faults, f.name) }) {
		return nil, errors.New("a site can be lost only in a run with sites")
	}
	random := rand.New(rand.NewPCG(r.Seed, 0))
	nodes := r.Servers
	if random.IntN(3) == 0 || r.Strained {
		nodes++
	}
	for i := range nodes {
		r.seats = append(r.seats, &seat{run: r, node: i, relay: i >= r.Servers})
	}
	r.copies = 5
	if random.IntN(3) == 0 || r.Servers < 5 || r.Scarce {
		r.copies = 3
	}
	if r.Survivors {
		r.copies, kinds = min(r.Servers-1+r.Servers%2, 5), keepingSites(kinds)
	}
	if len(kinds) == 0 {
		return nil, errors.New("a run with survivors replaces no nodes: name other faults")
	}
	rounds := cmp.Or(r.Rounds, 6)
	if r.OldServer != "" {
		rounds = max(rounds, nodes+1)
	}
	if r.Restores {
		rounds = max(rounds, leastRestoreRounds)
	}
	r.loaded, r.idle = r.plan(random, kinds, rounds), r.plan(random, kinds, 1)
	if r.OldServer != "" {
		r.loaded = r.withUpgrades(r.loaded)
	}
	if r.Restores {
		r.loaded = r.withRestores(r.loaded)
	}
	return r, nil
}

// plan draws the rounds. Transient faults may hit a majority, but no round loses more than a minority of a shard's disks.
func (r *run) plan(random *rand.Rand, kinds []fault, count int) (rounds [][]injection) {
	for range count {
		var round []injection
		spareDisks := r.copies / 2
		for range 1 + random.IntN(3) {
			in := injection{
				fault: kinds[random.IntN(len(kinds))], random: rand.New(rand.NewPCG(random.Uint64(), 0)),
				delay: between(random, 100*time.Millisecond, 1500*time.Millisecond), hold: between(random, 50*time.Millisecond, 3*time.Second),
			}
			victims := 1 + random.IntN(r.copies/2)
			switch {
			case in.everyNode:
				victims = len(r.seats)
			case in.losesDisk:
				victims = min(victims, spareDisks)
				spareDisks -= victims
			case random.IntN(6) == 0:
				victims = r.copies/2 + 1
			}
			in.victims = shuffled(random, r.seats)[:victims]
			if in.alone && round == nil {
				round = []injection{in}
				break
			}
			if victims > 0 && !in.alone {
				round = append(round, in)
			}
		}
		rounds = append(rounds, round)
	}
	return rounds
}

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func between(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
