//go:build long

package sim

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// machines are those of a run with three servers, all in this process.
type machines struct {
	LeadOptions
	t          *testing.T
	dir        string
	addresses  []string
	serverArgs []string
}

func newMachines(t *testing.T, plan Plan) *machines {
	m := &machines{LeadOptions: LeadOptions{Plan: plan, Listen: localcluster.FreeAddress(t), Keys: t.TempDir()}, t: t, dir: t.TempDir()}
	m.serverArgs = []string{"--memory", "256MiB", "--log-level", "error"}
	keys, err := pki.NewAuthority(m.Keys, 1, 4, nil)
	for i := 0; i < 3 && err == nil; i++ {
		member := pki.Member{Address: localcluster.FreeAddress(t), PeerAddress: localcluster.FreeAddress(t)}
		if plan.Scenario.Sites.Zones != nil {
			member.Zone = plan.Scenario.Sites.ZoneName(i)
		}
		_, err = keys.Enrol(member)
		m.addresses = append(m.addresses, member.Address)
	}
	if err != nil || keys.Save() != nil {
		t.Fatal("cannot make the keys: ", err)
	}
	return m
}

// play returns when every machine has ended, with the errors of the lead and then of the others.
func (m *machines) play() (r *report.Report, errs []error) {
	ctx := m.t.Context()
	roles := []func() error{func() (err error) { r, err = Lead(ctx, m.LeadOptions); return err }}
	add := func(count int, role func(MachineOptions) error) {
		for i := range count {
			roles = append(roles, func() error {
				return role(MachineOptions{Number: i, Lead: m.Listen, Keys: m.Keys, Dir: m.dir, Binary: m.Binary, Log: m.t.Output()})
			})
		}
	}
	add(len(m.addresses), func(o MachineOptions) error {
		return RunServer(ctx, ServerOptions{MachineOptions: o, Args: m.serverArgs})
	})
	add(len(m.Networks), func(o MachineOptions) error { return RunNetwork(ctx, o) })
	add(m.Parts, func(o MachineOptions) error { return RunPart(ctx, o) })
	errs = make([]error, len(roles))
	var running sync.WaitGroup
	for i, role := range roles {
		running.Go(func() { errs[i] = role() })
	}
	running.Wait()
	return r, errs
}

func (m *machines) allFailWith(cause string) {
	m.t.Helper()
	_, errs := m.play()
	for i, err := range errs {
		if err == nil || !strings.Contains(err.Error(), cause) {
			m.t.Errorf("machine %d ends with %v, and not with %q", i, err, cause)
		}
	}
}

func TestPartsAndServersKeepInStepAndMerge(t *testing.T) {
	t.Parallel()
	options := testOptions(t, scenario.Options{})
	options.Scenario.Events = slices.DeleteFunc(options.Scenario.Events, isOfNetwork)
	m := newMachines(t, Plan{Options: options, Parts: 3, Loaders: 2})
	m.Through, m.Keep = m.addresses, t.TempDir()
	r, errs := m.play()
	requirePassed(t, r, errors.Join(errs...), 300, 3)

	if err := os.Remove(filepath.Join(m.Keep, "part1"+partExtension)); err != nil {
		t.Fatal(err)
	}
	if _, err := Merge(workload.Part{}, m.Keep); err == nil || !strings.Contains(err.Error(), "0 records of part 1") {
		t.Errorf("a merge without one part: %v", err)
	}
	m.Keep = ""
	m.Scenario.Seed++
	m.allFailWith("--prepare-anew")
	m.PrepareAnew, m.serverArgs = true, []string{"--memory", "plenty"}
	m.allFailWith("plenty")
}

func TestManyMachinesPlaySitesAndLiveTabletsFromASavedPreparation(t *testing.T) {
	t.Parallel()
	m := newMachines(t, Plan{Options: sitesOptions(t, scenario.Options{Window: 12 * time.Second}), Parts: 2, Networks: []string{freePorts(t, 9), freePorts(t, 9)}})
	for _, saved := range []bool{false, true} {
		var log strings.Builder
		m.Log = io.MultiWriter(&log, t.Output())
		r, errs := m.play()
		requireLivePassed(t, r, errors.Join(errs...), 5)
		if r.Elections == 0 || r.Servers.BetweenSitesBytes == 0 || strings.Contains(log.String(), "from the saved preparation") != saved {
			t.Errorf("%d elections and %d bytes between sites, where a preparation was saved: %v", r.Elections, r.Servers.BetweenSitesBytes, saved)
		}
	}
}
