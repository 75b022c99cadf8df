package chaos

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/check"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/lab/memcluster"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "the first seed of TestSeedsInVirtualTime")
	seedCount  = flag.Uint64("seeds", 0, "how many seeds it plays")
	strained   = flag.Bool("strained", false, "as for grouplog sim chaos")
	sites      = flag.Bool("sites", false, "likewise")
	tieBreaker = flag.Bool("tie-breaker", false, "likewise")
	restores   = flag.Bool("restores", false, "likewise")
	continuous = flag.Bool("continuous", false, "likewise")
)

// playVirtual runs a whole cluster and its clients in this process. A failed run keeps its folder.
func playVirtual(t *testing.T, options Options) (report check.Report) {
	t.Helper()
	options.Dir = runDir(t)
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		options.Machines, options.Log = machines, t.Output()
		began := time.Now()
		var err error
		report, err = Run(t.Context(), options)
		t.Logf("after %v of virtual time:\n%v", time.Since(began), report)
		if err != nil {
			t.Fatal(err)
		}
	})
	return report
}

func runDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "grouplog-chaos-run-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the logs are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

func requirePass(t *testing.T, report check.Report, happened ...string) {
	t.Helper()
	requireKept(t, report, append(happened, check.Acknowledged, "versions compared", "tablet copies compared", "tablet groups compared")...)
}

// requireKept also requires that these things happened, so that the pass is not an empty one.
func requireKept(t *testing.T, report check.Report, happened ...string) {
	t.Helper()
	if !report.Passed() {
		t.Errorf("promises were broken: %v", report.Broken)
	}
	for _, what := range happened {
		if report.Counts[what] == 0 {
			t.Errorf("the run had no %q", what)
		}
	}
}

func requireRestored(t *testing.T, report check.Report) {
	t.Helper()
	requireKept(t, report, "fault: restore", "edits looked for", "moves asked for", "office moves", "changes of user")
}

func TestAClusterInOneProcessKeepsEveryPromise(t *testing.T) {
	options := Options{Seed: 5, Wide: true, Rounds: 2, Faults: []string{"kill", "power-loss", "partition"}}
	requirePass(t, playVirtual(t, options), "fault: kill", "fault: power-loss", "fault: partition", "office receipts", "files compared")
}

func TestTheLossOfASiteBreaksNoPromise(t *testing.T) {
	longtest.Only(t)
	options := Options{Seed: 2, Sites: true, Rounds: 2, Faults: []string{"kill-site", "silent-site"}}
	requirePass(t, playVirtual(t, options), "fault: kill-site", "fault: silent-site")
}

func TestTwoSitesWithATieBreakerSurviveTheLossOfEach(t *testing.T) {
	longtest.Only(t)
	options := Options{Seed: 2, TieBreaker: true, Servers: 5, Wide: true, Rounds: 1, Faults: []string{everySite.name}}
	requirePass(t, playVirtual(t, options), "fault: kill-site", "fault: silent-site", "files compared")
}

// The seed has three copies, so some nodes must pass such edits on.
func TestEditsOverALiveConnectionKeepEveryPromise(t *testing.T) {
	longtest.Only(t)
	options := Options{Seed: 6, Wide: true, Rounds: 2, Faults: []string{"kill", "partition"}, Least: map[string]int{check.LiveUploads: 10, faultsWithLiveUploads: 2}}
	if r, err := newRun(options); err != nil || r.copies >= r.Servers {
		t.Fatalf("the cluster has no more servers than copies (%v)", err)
	}
	requirePass(t, playVirtual(t, options), "fault: kill", "fault: partition", check.LiveUploads, faultsWithLiveUploads)
}

// Every other pair of seeds has the wide workload.
func TestSeedsInVirtualTime(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("say how many with -seeds")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			report := playVirtual(t, Options{Seed: seed, Wide: seed%4 >= 2, Strained: *strained, Sites: *sites, TieBreaker: *tieBreaker, Restores: *restores, Continuous: *continuous})
			if *restores || *continuous {
				requireRestored(t, report)
			} else {
				requirePass(t, report)
			}
		})
	}
}

// No node stops, so each hand-over is from one that is crowded.
func TestNodesThatAreFullReferLiveRepliesAndKeepEveryPromise(t *testing.T) {
	longtest.Only(t)
	options := Options{Seed: 1, Probes: 3, Rounds: 1, Faults: []string{"throng"}, Least: map[string]int{check.HandOvers: 1}}
	requirePass(t, playVirtual(t, options), check.SentOn, check.HandOvers)
}
