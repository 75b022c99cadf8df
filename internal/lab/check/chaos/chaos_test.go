//go:build long

package chaos

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/check"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

var (
	buildDir string
	// A run takes about a core, and up to three while nodes start.
	slots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/3, 2))

	soundBuild  sync.Once
	soundServer string
	soundErr    error
)

func TestMain(m *testing.M) {
	var err error
	buildDir, err = os.MkdirTemp("", "grouplog-chaos-")
	if err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := os.RemoveAll(buildDir); err != nil {
		log.Fatal(err)
	}
}

// play runs in parallel with other tests. Without bugs the server is sound.
func play(t *testing.T, options Options, bugs ...Patch) check.Report {
	t.Helper()
	t.Parallel()
	slots <- struct{}{}
	defer func() { <-slots }()
	soundBuild.Do(func() { soundServer, soundErr = Build{Dir: buildDir}.Run(t.Context()) })
	err := soundErr
	options.Server = soundServer
	if (bugs != nil || options.Race) && err == nil {
		options.Server, err = Build{Dir: t.TempDir(), Race: options.Race, Bugs: bugs}.Run(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	options.Dir = runDir(t)
	options.Log = t.Output()
	report, err := Run(t.Context(), options)
	t.Log("\n", report)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// keepsPromises also requires that these things happened, so that the pass is not an empty one.
func keepsPromises(t *testing.T, options Options, happened ...string) {
	t.Helper()
	requirePass(t, play(t, options), happened...)
}

func TestFixedSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for _, seed := range fixedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			keepsPromises(t, Options{Seed: seed}, "splits", "retries acknowledged", "replies in zstd")
		})
	}
}

// The seeds are trimmed by the operator, by age and by size.
func TestWideSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 10, 11} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			keepsPromises(t, Options{Seed: seed, Wide: true}, "office receipts", "office reads", "feed changes compared", "creates compared with deletes", "moves between regions", "outcome: aborted", "files compared", "rules added", "refused as revoked",
				"ids used again", "single-record writes", "conflicts resolved", "mirrored tables compared", "watermarks compared")
		})
	}
}

// The first seed restores once, and the second twice.
func TestRestoresNeitherInventNorDropWork(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 6} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			requireRestored(t, play(t, Options{Seed: seed, Restores: true}))
		})
	}
}

// The seed restores twice, the second time from the chain of the restored cluster.
func TestContinuousBackupsHaveAllUpToTheirPoint(t *testing.T) {
	report := play(t, Options{Seed: 3, Continuous: true})
	requireRestored(t, report)
	requireKept(t, report, "office writes looked for", "points verified", basesCompared, "files compared")
}

// The seed has five servers, at unequal distances.
func TestSurvivorsLackOnlyTheLastWritesOfTheOffice(t *testing.T) {
	report := play(t, Options{Seed: 4, Survivors: true})
	requireRestored(t, report)
	requireKept(t, report, "office writes looked for", "shards that may lack writes", "files compared")
}

// A report of a race in a node's log is a violation.
func TestServersHaveNoDataRace(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{13, 14} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { keepsPromises(t, Options{Seed: seed, Wide: true, Race: true}) })
	}
}

func TestHalfBrokenNodesKeepEveryPromise(t *testing.T) {
	keepsPromises(t, Options{Seed: 2, Wide: true, Rounds: 3, Faults: []string{"cut-link", "slow-node", "slow-disk"}}, "fault: cut-link", "fault: slow-node")
}

// The seed has three copies on five servers, and a relay.
func TestStrainedNodesKeepEveryPromise(t *testing.T) {
	report := play(t, Options{Seed: strainedSeed, Wide: true, Strained: true})
	requirePass(t, report, CachedSent, LeadersMoved, "turned away before the handshake")
}

const strainedSeed = 6

func TestNodesThatAreShortOfEverythingKeepEveryPromise(t *testing.T) {
	keepsPromises(t, Options{Seed: 1, Wide: true, Scarce: true, Rounds: 4}, "fault: low-disk", "fault: kill")
}

func TestSocketWorkersAndHandOversKeepEveryPromise(t *testing.T) {
	keepsPromises(t, Options{Seed: 1, Wide: true, Rounds: 5, Faults: []string{"kill-workers", "rolling-restart", "kill"}}, WorkersKilled, check.HandOvers)
}

func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	old, err := Build{Tree: localcluster.ReleasedSource(t, "0.6.0"), Dir: t.TempDir()}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	keepsPromises(t, Options{Seed: 1, OldServer: old, Rounds: 1, Faults: []string{"pause"}}, "fault: upgrade", "tablets upgraded")
}

func TestEveryoneConvergesOnceFaultsAndWritesStop(t *testing.T) {
	keepsPromises(t, Options{Seed: 1, Rounds: 2, Faults: []string{"pause", "one-way-partition", "slow-disk", "kill-all"}})
}

func TestFailoverAndMovedReplicasCostNoDownload(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "empty-disk", "replace-node"} {
		t.Run(fault, func(t *testing.T) {
			keepsPromises(t, Options{Seed: 1, Rounds: 1, NoTrim: true, Faults: []string{fault}})
		})
	}
}

func TestCrowdWithoutQuorumIsOnlyToldToRetry(t *testing.T) {
	keepsPromises(t, Options{Seed: 1, Rounds: 1, Probes: 150, Faults: []string{"lose-quorum"}}, "told to retry: unavailable")
}

// With room for some thirty requests, a slot that a fault had leaked would soon keep everyone from finishing.
func TestOverloadedNodesSayRetryAndReleaseTheirSlots(t *testing.T) {
	report := play(t, Options{Seed: 1, Rounds: 3, Probes: 150, Faults: []string{"partition", "slow-disk", "pause"}, Cramped: true})
	requirePass(t, report, "told to retry: overloaded")
}

func TestNodeWithOldOrEmptyDiskDecidesNoElection(t *testing.T) {
	t.Parallel()
	for _, servers := range []int{3, 5} {
		for _, fault := range []string{"old-disk-election", "empty-disk-election"} {
			t.Run(fmt.Sprint(fault, "-", servers), func(t *testing.T) {
				keepsPromises(t, Options{Seed: 1, Servers: servers, Rounds: 1, Faults: []string{fault}})
			})
		}
	}
}
