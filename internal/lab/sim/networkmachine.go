package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/wan"
)

// routeAddress returns which of a run's network machines carries a route, and where it listens for it. All routes between
// two sites go through one machine, since they share a rate.
func (o *MachineOptions) routeAddress(r route) (machine int, host, port string) {
	pairOf := func(r route) [2]string {
		a, b := o.Scenario.Sites.Of(r.from), o.Scenario.Sites.Of(r.to)
		return [2]string{min(a, b), max(a, b)}
	}
	var pairs [][2]string
	for _, other := range playedRoutes(o.Scenario, o.Servers) {
		if pair := pairOf(other); pair[0] != pair[1] && !slices.Contains(pairs, pair) {
			pairs = append(pairs, pair)
		}
	}
	machine = max(0, slices.Index(pairs, pairOf(r))) % len(o.Networks)
	host, first, _ := splitPort(o.Networks[machine]) // check has tried it
	return machine, host, strconv.Itoa(first + r.from*o.Servers + r.to)
}

func splitPort(address string) (host string, port int, err error) {
	host, text, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.Atoi(text)
	}
	return host, port, err
}

// RunNetwork carries a share of the links between the servers of a run on many machines, plays their faults, and writes
// its record. Then it goes on carrying until ctx ends, since the servers still need it.
func RunNetwork(ctx context.Context, o MachineOptions) (err error) {
	if err := o.check(len(o.Networks)); err != nil {
		return err
	}
	r, err := newRun(o.Options)
	if err != nil {
		return err
	}
	if o.saves { // a preparation does not pass through here. The file tells the next run from this one
		return errors.Join(os.MkdirAll(o.Prepared, 0o700), writeFile(filepath.Join(o.Prepared, preparationFile), savedPreparation{}))
	}
	operator, steps, err := o.join(ctx, fmt.Sprint("network", o.Number))
	if err != nil {
		return err
	}
	defer func() { steps.close(err) }()
	network := wan.New(o.Scenario.Sites, o.Servers)
	defer network.Close()

	var start time.Time
	var record *networkRecord
	err = inOrder(
		func() error { return o.listen(ctx, operator, network) },
		func() error { r.logf("waiting for time 0"); return steps.add(networksReady, 1) },
		func() (err error) { start, err = steps.awaitStart(ctx, timeZero); return err },
		func() error {
			return o.untilPlayed(ctx, steps, start, func(over context.Context, group *errgroup.Group) {
				group.Go(func() (err error) { record, err = r.playNetwork(over, start, network, o.Servers); return err })
			})
		},
		func() error {
			record.Number, record.Machines = o.Number, len(o.Networks)
			return r.save(o.Out, fmt.Sprint("network", o.Number, networkExtension), record)
		},
		func() error { return steps.add(faultsOver, 1) },
	)
	if err == nil {
		<-ctx.Done()
	}
	return err
}

func (o *MachineOptions) listen(ctx context.Context, operator *operator, network *wan.Network) error {
	members, err := operator.members(ctx, o.Scenario.Sites)
	if err != nil {
		return err
	}
	for _, r := range playedRoutes(o.Scenario, o.Servers) {
		if machine, host, port := o.routeAddress(r); machine == o.Number {
			listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
			if err != nil {
				return err
			}
			network.Carry(listener, r.from, r.to, members[r.to].PeerAddress)
		}
	}
	return nil
}
