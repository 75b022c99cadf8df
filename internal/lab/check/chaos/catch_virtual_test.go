//go:build long

package chaos

import (
	"flag"
	"os/exec"
	"testing"
)

var plantedHere = flag.String("planted", "", "the bug that this test binary was built with")

// Each bug needs a fault to show: a kill, a power loss, a partition or an old disk.
func TestCheckerCatchesPlantedFaultsInVirtualTime(t *testing.T) {
	if planted, built := plantedFaults[*plantedHere]; built {
		planted.requireCaught(t, playVirtual(t, planted.seek(Options{Seed: 1, Rounds: 8}, 0)))
		return
	}
	t.Parallel()
	test := "-test.run=^" + t.Name() + "$"
	for _, name := range []string{"no de-duplication", "acknowledging before fsync", "a skipped barrier", "voting from an old disk"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			build := Build{Dir: t.TempDir(), Bugs: []Patch{plantedFaults[name].patch}}
			binary, err := build.compile(t.Context(), "./internal/lab/check/chaos", "test", "-c", "-tags", "long", "-vet=off")
			if err != nil {
				t.Fatal(err)
			}
			child := exec.CommandContext(t.Context(), binary, test, "-test.v", "-test.timeout=10m", "-test.cpu=2", "-planted", name)
			child.Stdout = t.Output()
			child.Stderr = child.Stdout
			if err := child.Run(); err != nil {
				t.Error(err)
			}
		})
	}
}
