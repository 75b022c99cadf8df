package replica

import (
	"context"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

var (
	exploreFirst = flag.Uint64("explore.first", 1, "the first seed of TestExplore")
	exploreSeeds = flag.Uint64("explore.seeds", 100, "how many seeds TestExplore runs")
)

// TestExplore runs real hosts in virtual time, through a schedule of faults that each seed draws. Raft's invariants are
// checked after every step of every host, and every shard must work again once the faults end.
func TestExplore(t *testing.T) {
	exploreSeedsOf(t, func(*world) {}, "writes", "reads", "elections", "changes of members", "snapshots", "old disk", "empty disk", "traps sprung")
}

func exploreSeedsOf(t *testing.T, tune func(*world), expected ...string) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that a seed almost always replays
	counts := map[string]int{}
	for seed := *exploreFirst; seed < *exploreFirst+*exploreSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, counts)
				tune(w)
				w.explore(t)
			})
		})
	}
	t.Log(counts)
	for _, what := range expected {
		if counts[what] == 0 && *exploreSeeds >= 100 {
			t.Errorf("the seeds had no %s", what)
		}
	}
}

// world is one seed's cluster, and all that has happened in it.
type world struct {
	markDir       string
	retainBytes   int64
	entryLifetime time.Duration
	began         time.Time
	swaps         bool // replicas often move, each in another's place
	// unreliable are the nodes whose disks may turn out old or empty. They stay a minority of each shard's voters.
	unreliable []*simNode
	tasks      sync.WaitGroup
	items      atomic.Uint64

	mu        sync.Mutex // guards the fields below. It comes after a host's lock.
	rng       *rand.Rand
	nodes     []*simNode
	shards    []*history
	latency   time.Duration
	stallOdds float64 // of any fsync taking seconds
	cut       map[direction]bool
	traps     []*trap
	steps     int
	counts    map[string]int
	trace     []string
	violation string
}

func newWorld(t *testing.T, seed uint64, counts map[string]int) *world {
	w := &world{markDir: t.TempDir(), began: time.Now(), rng: rand.New(rand.NewPCG(seed, 0)), cut: map[direction]bool{}, counts: counts}
	w.retainBytes = pick(w, int64(128<<10), 512<<10)
	w.entryLifetime = pick(w, 3*time.Second, time.Hour)
	w.latency = pick(w, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond)
	w.stallOdds = pick(w, 0, 0, 0.02, 0.1)
	copies := pick(w, 1, 3, 3, 3, 3, 4, 5, 5)
	placement := map[ShardID][]NodeID{}
	for shard := range ShardID(pick(w, 1, 1, 1, 1, 1, 1, 2, 2, 2, busyShards)) {
		s := newHistory()
		for id := range NodeID(copies) {
			placement[shard], s.members.voters = append(placement[shard], id+1), append(s.members.voters, foundingID(id+1))
		}
		w.shards = append(w.shards, s)
	}
	for id := range NodeID(copies + w.rng.IntN(3)) {
		n := &simNode{id: id + 1, disk: newSimDisk(), fsync: quickDisk}
		if err := Bootstrap(n.disk.log, logDir, n.id, placement, nil); err != nil {
			t.Fatal(err)
		}
		w.nodes = append(w.nodes, n)
	}
	w.unreliable = w.shuffledLocked()[:pick(w, 0, min(1, (copies-1)/2), (copies-1)/2)]
	return w
}

func pick[T any](w *world, choices ...T) T { return choices[w.rng.IntN(len(choices))] }

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// drawLocked returns a time up to limit. Drawing nanoseconds keeps timers from tying, whose order is the runtime's choice.
func (w *world) drawLocked(limit time.Duration) time.Duration {
	return 1 + time.Duration(w.rng.Int64N(int64(limit)))
}

func (w *world) shuffledLocked() []*simNode {
	nodes := slices.Clone(w.nodes)
	w.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (w *world) traceLocked(format string, args ...any) {
	if w.violation == "" {
		w.trace = append(w.trace, time.Since(w.began).String()+" "+fmt.Sprintf(format, args...))
	}
}

// expectLocked records the first violation, and ends every process before Raft panics over it.
func (w *world) expectLocked(ok bool, format string, args ...any) {
	if !ok && w.violation == "" {
		w.violation = fmt.Sprintf(format, args...)
		w.killAllLocked()
	}
}

func (w *world) killAllLocked() {
	for _, n := range w.nodes {
		w.killLocked(n)
	}
}

// repeat calls f at random intervals up to pause, until ctx ends.
func (w *world) repeat(ctx context.Context, pause time.Duration, f func()) {
	w.tasks.Go(func() {
		for {
			var d time.Duration
			w.locked(func() { d = w.drawLocked(pause) })
			if !sleep(ctx, d) {
				return
			}
			f()
		}
	})
}

// leaderLocked returns a running node that takes itself for the shard's leader, or else any node.
func (w *world) leaderLocked(shard ShardID) *simNode {
	nodes := w.shuffledLocked()
	return nodes[max(0, slices.IndexFunc(nodes, func(n *simNode) bool { return n.running != nil && n.running.host.Leading(shard) }))]
}

func (w *world) anyShardLocked() ShardID { return ShardID(w.rng.IntN(len(w.shards))) }

func (w *world) explore(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var faults []fault
	var pace time.Duration
	w.locked(func() {
		w.startAllLocked()
		faults, pace = w.chooseFaultsLocked(), pick(w, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second)/time.Duration(len(w.shards))
		if w.swaps {
			faults = append(faults, slices.Repeat(swapFaults, 1+len(faults)/6)...)
		}
	})
	w.repeat(ctx, 60*time.Millisecond, func() { w.locked(w.tendLinksLocked) })
	loaded, unload := context.WithCancel(ctx)
	w.repeat(loaded, pace, func() { w.locked(w.requestLocked) })

	time.Sleep(time.Second)
	for range 30 {
		var pause time.Duration
		w.locked(func() {
			if w.violation == "" {
				pick(w, faults...).strike(w)
			}
			pause = w.drawLocked(pick(w, 10*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond, 2*time.Second))
		})
		time.Sleep(pause)
	}
	unload()
	w.requireRecovery()
	stop()
	w.locked(w.killAllLocked)
	w.tasks.Wait()

	w.counts["steps"] += w.steps
	trace := strings.Join(w.trace, "\n")
	if w.violation != "" {
		t.Errorf("%s\nVIOLATION: %s", trace, w.violation)
	} else if testing.Verbose() {
		t.Logf("%d steps, trace %08x", w.steps, crc32.ChecksumIEEE([]byte(trace)))
	}
}

// requestLocked starts a write on a leader, and a read on any node.
func (w *world) requestLocked() {
	shard := w.anyShardLocked()
	writer, reader, delay := w.leaderLocked(shard).running, pick(w, w.nodes...).running, w.drawLocked(50*time.Millisecond)
	if writer != nil {
		w.tasks.Go(func() { writer.propose(shard) })
	}
	if reader != nil {
		w.tasks.Go(func() {
			time.Sleep(delay)
			reader.read(shard)
		})
	}
}

// requireRecovery ends the faults. Within a minute each shard must take a write, and all its members answer reads.
func (w *world) requireRecovery() {
	var failed bool
	w.locked(func() {
		w.traps, w.stallOdds = nil, 0
		w.healLocked()
		w.traceLocked("the faults end")
	})
	for shard := range ShardID(len(w.shards)) {
		for deadline := time.Now().Add(time.Minute); !failed && !w.works(shard); time.Sleep(300 * time.Millisecond) {
			var states string
			if time.Now().After(deadline) {
				states = w.describe(shard)
			}
			w.locked(func() {
				w.expectLocked(states == "", "shard %d does not recover:%s", shard, states)
				failed = w.violation != ""
			})
		}
	}
}

func (w *world) works(shard ShardID) bool {
	var leader *process
	var members []*process
	w.locked(func() {
		if w.violation == "" {
			w.startAllLocked()
		}
		leader = w.leaderLocked(shard).running
		for _, id := range w.shards[shard].members.all() {
			members = append(members, w.nodes[id.node()-1].running)
		}
	})
	return leader != nil && leader.propose(shard) && !slices.ContainsFunc(members, func(p *process) bool { return p == nil || !p.read(shard) })
}

func (w *world) describe(shard ShardID) (text string) {
	for _, n := range w.nodes {
		var p *process
		w.locked(func() { p = n.running })
		text += fmt.Sprint("\nnode ", n.id)
		if p == nil {
			continue
		}
		_ = p.host.locked(func() {
			if g := p.host.raftGroups[shard]; g != nil {
				text += fmt.Sprintf(" is %s %x in term %d, led by %x; log %v to %v, commit %d, applied %v; members %x, lost %x; %+v",
					g.stateName(), g.id, g.term, g.leader, g.base, g.last(), g.commit, g.applied, g.members, g.lost, g.verification)
			}
		})
	}
	return text
}
