//go:build long

package chaos

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/check"
)

// TestCheckerCatchesPlantedFaults breaks the server on purpose.
func TestCheckerCatchesPlantedFaults(t *testing.T) {
	t.Parallel()
	for name, planted := range plantedFaults {
		t.Run(name, func(t *testing.T) {
			// The rounds end at the first violation. A power loss may spare the write that matters, so it gets many.
			rounds := 1
			if planted.want == check.Saved {
				rounds = 8
			} else if planted.fault == "clock-jump" { // it holds nothing up, so the rarer edits get their turn
				rounds = 6
			}
			options := Options{Seed: 1, Rounds: rounds, Faults: []string{planted.fault}, Deadline: 30 * time.Second, Lookouts: planted.want == check.Fresh}
			if planted.want == check.Atomic { // a slow machine may get through the rounds before any call has depended on a failed one
				options.Least = map[string]int{check.DependentCalls: 1}
			}
			report := play(t, options, planted.patch)
			if report.Broken[planted.want] == 0 {
				t.Errorf("the checker found no breach of %q, only %v", planted.want, report.Broken)
			}
		})
	}
}

// Without this, the test above could pass by a false alarm.
func TestLookoutsFindNothingOnASoundServer(t *testing.T) {
	keepsPromises(t, Options{Seed: 1, Rounds: 1, Faults: []string{"partition"}, Lookouts: true})
}

func TestWideCheckerCatchesPlantedFaults(t *testing.T) {
	t.Parallel()
	for name, planted := range widePlantedFaults {
		t.Run(name, func(t *testing.T) {
			options := Options{Seed: 3, Wide: true, Rounds: 6, Faults: []string{planted.fault}, Deadline: 30 * time.Second}
			// A slow machine may get through the rounds before these bugs have had a chance.
			options.Least = map[check.Promise]map[string]int{
				check.Resolutions: {check.DistantResolutions: 1}, check.Mirror: {check.WholeMirrors: 1},
				check.Order: {check.CallsBehind: 4}, check.Review: {check.CallsReviewed: 4},
			}[planted.want]
			report := play(t, options, planted.patch)
			if report.Broken[planted.want] == 0 {
				t.Errorf("the checker found no breach of %q, only %v", planted.want, report.Broken)
			}
		})
	}
}

func TestStrainedCheckerCatchesPlantedFaults(t *testing.T) {
	t.Parallel()
	for name, planted := range strainedPlantedFaults {
		t.Run(name, func(t *testing.T) {
			// A slow machine may get through the rounds before any node has used its cache.
			options := Options{Seed: strainedSeed, Strained: true, Rounds: 4, Least: map[string]int{CachedSent: 20}, Faults: []string{planted.fault}, Deadline: 30 * time.Second}
			if report := play(t, options, planted.patch); report.Broken[planted.want] == 0 {
				t.Errorf("the checker found no breach of %q, only %v", planted.want, report.Broken)
			}
		})
	}
}

func TestCheckerCatchesGapsInAChain(t *testing.T) {
	t.Parallel()
	for name, planted := range continuousPlantedFaults {
		t.Run(name, func(t *testing.T) {
			options := Options{Seed: 9, Continuous: true, Faults: []string{planted.fault}, Deadline: 30 * time.Second}
			if report := play(t, options, planted.patch); report.Broken[planted.want] == 0 {
				t.Errorf("the checker found no breach of %q, only %v", planted.want, report.Broken)
			}
		})
	}
}
