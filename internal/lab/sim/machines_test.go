//go:build long

package sim

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// takeOver has RunServer run the nodes of a cluster that has been formed. They stop when the test ends, with whatever else
// is started in the group that it returns.
func takeOver(t *testing.T, formed *localcluster.Cluster, machine func(int) MachineOptions) (context.Context, *errgroup.Group) {
	authority, err := pki.LoadAuthority(formed.Dir())
	if err != nil {
		t.Fatal(err)
	}
	machines := new(errgroup.Group)
	t.Cleanup(func() {
		if err := machines.Wait(); err != nil {
			t.Error(err)
		}
	})
	for i := range formed.Size() {
		if err := formed.Kill(i); err != nil {
			t.Fatal(err)
		}
		args := []string{"--identity", authority.IdentityPath(formed.Name(i)), "--mark-dir", formed.MarkDir(i), "--memory", "256MiB", "--log-level", "error"}
		machines.Go(func() error {
			return RunServer(t.Context(), ServerOptions{MachineOptions: machine(i), Args: args, Data: formed.DataDir(i)})
		})
	}
	return t.Context(), machines
}

func TestPartsAndServersKeepInStepAndMerge(t *testing.T) {
	t.Parallel()
	const parts, servers = 3, 3
	options := testOptions(t, scenario.Options{})
	options.Scenario.Events = slices.DeleteFunc(options.Scenario.Events, isOfNetwork)
	formed := localcluster.ForTest(t, localcluster.Options{Nodes: servers})
	options.Through = formed.Addrs()
	out := t.TempDir()
	machine := func(number int) MachineOptions {
		return MachineOptions{Options: options, Profile: formed.Profile(), Number: number, Parts: parts, Servers: servers, Loaders: 2, Out: out}
	}

	takeOver(t, formed, machine)
	err := forEach(t.Context(), -1, []int{0, 1, 2}, func(ctx context.Context, i int) error { return RunPart(ctx, machine(i)) })
	if err != nil {
		t.Fatal(err)
	}
	r, err := Merge(workload.Part{}, out)
	requirePassed(t, r, err, 300, 3)

	if err := RunPart(t.Context(), machine(1)); err == nil || !strings.Contains(err.Error(), "needs a new cluster") {
		t.Errorf("a second run on the same cluster: %v", err)
	}
	if err := os.Remove(filepath.Join(out, "part1"+partExtension)); err != nil {
		t.Fatal(err)
	}
	if _, err := Merge(workload.Part{}, out); err == nil || !strings.Contains(err.Error(), "0 records of part 1") {
		t.Errorf("a merge without one part: %v", err)
	}
}
