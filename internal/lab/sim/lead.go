package sim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/rendezvous"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const orPrepareAnew = "To replace the saved preparation, give the lead --prepare-anew"

// LeadOptions describe a run on many machines.
type LeadOptions struct {
	Plan
	Listen string // the address at which the other machines reach this one
	Keys   string // the cluster's folder, from `init --keys-only`. It is not changed
	Keep   string // gather the records in this new folder and leave it; default: a temporary one
}

type lead struct {
	*run
	plan Plan
	keys *pki.Authority
	hub  *rendezvous.Hub
}

// Lead tells the machines of a run what to play, forms their cluster, keeps them in step and gathers their records.
// It then lets them go, checks the promises and makes the report.
func Lead(ctx context.Context, o LeadOptions) (_ *report.Report, err error) {
	l := &lead{plan: o.Plan}
	l.plan.ID, l.plan.Loaders, l.plan.Log, l.plan.Binary = rand.Text(), cmp.Or(o.Loaders, o.Parts), nil, ""
	l.run, err = newRun(o.Options)
	if err != nil {
		return nil, err
	}
	l.keys, err = pki.LoadAuthority(o.Keys)
	if err != nil {
		return nil, err
	}
	if err := l.check(); err != nil {
		return nil, err
	}
	dir, err := workFolder(o.Keep)
	if err != nil {
		return nil, err
	}
	if o.Keep == "" {
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	if err := l.conduct(ctx, o.Listen, dir); err != nil {
		return nil, err
	}
	l.logf("checking the promises; the other machines are no longer needed")
	return Merge(workload.Part{}, dir)
}

// check refuses at once what would fail after the preparation.
func (l *lead) check() error {
	p, sites, servers := l.plan, l.Scenario.Sites, len(l.keys.Members)
	switch {
	case p.Parts < 1:
		return errors.New("a run needs at least one part")
	case p.Loaders < 1 || p.Loaders > p.Parts:
		return fmt.Errorf("%d of %d parts cannot be loaders", p.Loaders, p.Parts)
	case sites.Zones != nil && len(p.Networks) == 0:
		return errors.New("a scenario with sites needs --networks: the machines that run `sim network`")
	}
	for _, address := range p.Networks {
		if _, port, err := splitPort(address); err != nil || port < 1 || port+servers*servers > 1<<16 {
			return fmt.Errorf("a network machine must be HOST:PORT, with room for %d ports from that one, not %q", servers*servers, address)
		}
	}
	for i, m := range l.keys.Members {
		if sites.Zones != nil && m.Zone != sites.ZoneName(i) {
			return fmt.Errorf("the scenario puts server %d in the zone %s, but %s is in %q: make the keys with %s@%s", i, sites.ZoneName(i), m.Name, m.Zone, m.Address, sites.ZoneName(i))
		}
		if m.TieBreaker != sites.BreaksTies(i) {
			return fmt.Errorf("the scenario and the keys disagree on whether server %d, %s, is a tie-breaker", i, m.Name)
		}
	}
	return nil
}

// conduct returns when every machine has handed in its record.
func (l *lead) conduct(ctx context.Context, address, dir string) (err error) {
	servers := len(l.keys.Members)
	var names []string
	for role, count := range map[string]int{serverRole: servers, networkRole: len(l.plan.Networks), partRole: l.plan.Parts} {
		for i := range count {
			names = append(names, fmt.Sprint(role, i))
		}
	}
	slices.Sort(names)
	var plan bytes.Buffer
	if err := gob.NewEncoder(&plan).Encode(l.plan); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	ctx, explain := l.guard(ctx)
	l.hub, err = rendezvous.NewHub(listener, rendezvous.HubOptions{Secret: secretOf(l.keys), Names: names, Plan: plan.Bytes(), Dir: dir, Failed: l.broke})
	if err != nil {
		return explain(err)
	}
	defer func() { err = explain(err); l.hub.Close(err) }()
	defer background(ctx, l.nameTheAbsent)()
	l.logf("leading %d servers, %d network machines and %d parts, at %s", servers, len(l.plan.Networks), l.plan.Parts, listener.Addr())
	if err := l.startCluster(ctx); err != nil {
		return err
	}
	for _, next := range []struct {
		step  string
		count int
		news  string
	}{
		{partsPrepared, l.plan.Parts, "the parts are prepared, so the servers restart"},
		{serversQuiet, servers, "the preparation is saved, and the servers are ready"},
		{partsReady, l.plan.Parts, fmt.Sprintf("time 0 is in %v, and the window takes %v", startNotice, l.Scenario.Window)},
		{partsPlayed, l.plan.Parts, "the window is over"},
		{partsRecorded, l.plan.Parts, "the parts have handed in their records"},
		{dayOver, l.plan.Parts + servers, "the run is over"},
	} {
		if _, err := l.hub.Await(ctx, next.step, next.count); err != nil {
			return err
		}
		l.logf("%s", next.news)
	}
	return nil
}

func (l *lead) nameTheAbsent(ctx context.Context) {
	for link.SleepUntil(ctx, time.Now().Add(30*time.Second)) && len(l.hub.Absent()) > 0 {
		l.logf("still to join: %s", strings.Join(l.hub.Absent(), " "))
	}
}

// startCluster has the servers start from the preparation that all have saved. If none has one, it forms a new cluster.
func (l *lead) startCluster(ctx context.Context) error {
	joined, err := l.hub.Await(ctx, serversJoined, len(l.keys.Members))
	if err != nil {
		return err
	}
	saved := slices.Compact(slices.Sorted(maps.Values(joined.Notes)))
	if len(saved) > 1 {
		return fmt.Errorf("the servers have not all saved the same preparation: %q. %s", joined.Notes, orPrepareAnew)
	}
	l.hub.Arrive(preparationChosen, saved[0])
	if _, err := l.hub.Await(ctx, serversStarted, len(l.keys.Members)); err != nil {
		return err
	}
	if saved[0] == "" {
		l.logf("forming the cluster, and preparing it")
		err = l.form(ctx)
	} else {
		l.logf("starting from the saved preparation")
	}
	if err == nil {
		err = l.awaitSettled(ctx)
	}
	if err == nil {
		l.hub.Arrive(clusterFormed, "")
	}
	return err
}

// form uses a copy of the keys, so that they serve for any number of clusters, one after another.
func (l *lead) form(ctx context.Context) (err error) {
	dir, err := workFolder("")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := l.keys.SaveCopy(dir); err != nil {
		return err
	}
	keys, err := pki.LoadAuthority(dir)
	if err != nil {
		return err
	}
	genesis, err := cluster.NewGenesis(keys)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(operatorTimeout)
	return cluster.Found(ctx, keys, genesis, func(m pki.Member, why error) error {
		if time.Now().After(deadline) {
			return fmt.Errorf("reach %s at %s: %w", m.Name, m.AdminAddress(), why)
		}
		return nil
	})
}

func (l *lead) awaitSettled(ctx context.Context) error {
	client, err := cluster.ClientOf(l.keys)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, quietTimeout)
	defer cancel()
	return cluster.Await(ctx, client, cluster.Unsettled)
}
