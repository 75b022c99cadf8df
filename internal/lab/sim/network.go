package sim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/wan"
)

func isOfNetwork(e scenario.Event) bool { return e.Kind.IsOfNetwork() }

// route is the connections that one server opens to another.
type route struct{ from, to int }

// playedRoutes lists those that join two sites, or that a fault will hit. The others need not pass through the simulator.
func playedRoutes(s *scenario.Scenario, servers int) (routes []route) {
	for from := range servers {
		for to := range servers {
			if s.Sites.Of(from) != s.Sites.Of(to) || s.Sites.LinkBetween(from, to, servers, s.Events) != (scenario.ServerLink{}) {
				routes = append(routes, route{from, to})
			}
		}
	}
	return routes
}

// viaFlag has a server reach a peer at another address.
func viaFlag(peer pki.Member, address string) string {
	return fmt.Sprintf("--via=%d=%s", uint64(peer.ID), address)
}

// playNetworkFaults makes the changes on time, and tells impose of the faults that are in force after each.
func (r *run) playNetworkFaults(over context.Context, start time.Time, list []change, servers int, impose func([]scenario.Event) error) error {
	var inForce []scenario.Event
	return playChanges(over, start, list, func(c change) error {
		if c.ends {
			r.logf("ending the %s of %s", c.Kind, targetName(c.Event, servers))
			i := slices.IndexFunc(inForce, c.sameFault)
			inForce = slices.Delete(inForce, i, i+1)
		} else {
			r.logf("%s of %s", c.Kind, targetName(c.Event, servers))
			inForce = append(inForce, c.Event)
		}
		return impose(inForce)
	})
}

// networkRecord is what was measured of the links between servers, or of one machine's share of them.
type networkRecord struct {
	Run              uint64 // the scenario's fingerprint
	Number, Machines int
	BetweenSites     []int64 // bytes since time 0, at every cpuInterval
	LateP99          time.Duration
}

// playNetwork plays the faults and counts the bytes from start until the context over ends.
func (r *run) playNetwork(over context.Context, start time.Time, network *wan.Network, servers int) (*networkRecord, error) {
	record := &networkRecord{Run: fingerprint(r.Scenario), BetweenSites: []int64{0}}
	stopCounting := background(over, func(ctx context.Context) {
		link.SleepUntil(ctx, start)
		network.TakeLateP99()
		before := network.BetweenSites()
		for link.SleepUntil(ctx, start.Add(time.Duration(len(record.BetweenSites))*cpuInterval)) {
			record.BetweenSites = append(record.BetweenSites, network.BetweenSites()-before)
		}
		record.LateP99 = network.TakeLateP99()
	})
	defer stopCounting()
	err := r.playNetworkFaults(over, start, changes(r.Scenario, isOfNetwork), servers, func(inForce []scenario.Event) error {
		network.Impose(inForce)
		return nil
	})
	if err == nil {
		<-over.Done()
	}
	return record, err
}

// startNetwork has the servers' later starts go through proxies in this process. The preparation does without.
func (l *local) startNetwork() error {
	l.network, l.via = wan.New(l.Scenario.Sites, l.options.Servers, l.broke), map[int][]string{}
	for _, r := range playedRoutes(l.Scenario, l.options.Servers) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		l.network.Carry(listener, r.from, r.to, l.cluster.PeerAddr(r.to))
		l.via[r.from] = append(l.via[r.from], viaFlag(l.cluster.Member(r.to), listener.Addr().String()))
	}
	return nil
}
