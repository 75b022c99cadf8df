package sim

import (
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/wan"
)

// routeAddress returns which of a run's network machines carries a route, and where it listens for it. All routes between
// two sites go through one machine, since they share a rate.
func (m *machine) routeAddress(r route) (carrier int, address string) {
	pairOf := func(r route) [2]string {
		a, b := m.Scenario.Sites.Of(r.from), m.Scenario.Sites.Of(r.to)
		return [2]string{min(a, b), max(a, b)}
	}
	var pairs [][2]string
	for _, other := range playedRoutes(m.Scenario, m.servers) {
		if pair := pairOf(other); pair[0] != pair[1] && !slices.Contains(pairs, pair) {
			pairs = append(pairs, pair)
		}
	}
	carrier = max(0, slices.Index(pairs, pairOf(r))) % len(m.plan.Networks)
	host, first, _ := splitPort(m.plan.Networks[carrier]) // the lead has tried it
	return carrier, net.JoinHostPort(host, strconv.Itoa(first+r.from*m.servers+r.to))
}

func splitPort(address string) (host string, port int, err error) {
	host, text, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.Atoi(text)
	}
	return host, port, err
}

// RunNetwork carries a share of the links between the servers of the lead's run, and plays their faults.
func RunNetwork(ctx context.Context, o MachineOptions) error {
	return runMachine(ctx, o, networkRole, carry)
}

func carry(ctx context.Context, m *machine) error {
	network := wan.New(m.Scenario.Sites, m.servers, m.broke)
	defer network.Close()
	var start time.Time
	var record *networkRecord
	return inOrder(
		func() error { return m.listen(network) },
		func() error { m.logf("waiting for time 0"); return m.arrive(ctx, networksReady) },
		func() (err error) { start, err = m.awaitStart(ctx, partsReady); return err },
		func() error {
			return m.untilPlayed(ctx, start, func(over context.Context, group *errgroup.Group) {
				group.Go(func() (err error) { record, err = m.playNetwork(over, start, network, m.servers); return err })
			})
		},
		func() error {
			record.Number, record.Machines = m.number, len(m.plan.Networks)
			return m.handIn(ctx, networkExtension, record)
		},
		func() error { return m.arrive(ctx, faultsOver) },
		func() error { m.member.AwaitEnd(); return nil },
	)
}

func (m *machine) listen(network *wan.Network) error {
	for _, r := range playedRoutes(m.Scenario, m.servers) {
		if carrier, address := m.routeAddress(r); carrier == m.number {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			network.Carry(listener, r.from, r.to, m.keys.Members[r.to].PeerAddress)
		}
	}
	return nil
}
