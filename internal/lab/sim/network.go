package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// slowRate is what each link of a slow server carries, in bytes a second.
const slowRate = 2000

func isOfNetwork(e scenario.Event) bool { return e.Kind.IsOfNetwork() }

// playNetworkFaults makes the changes on time, and tells impose of each, and of the faults that are then in force.
func (r *run) playNetworkFaults(over context.Context, start time.Time, list []change, servers int, impose func(change, []scenario.Event) error) error {
	var inForce []scenario.Event
	return playChanges(over, start, list, func(c change) error {
		if c.ends {
			r.logf("ending the %s of servers %v", c.Kind, c.Targets(servers))
			i := slices.IndexFunc(inForce, c.sameFault)
			inForce = slices.Delete(inForce, i, i+1)
		} else {
			r.logf("%s of servers %v", c.Kind, c.Targets(servers))
			inForce = append(inForce, c.Event)
		}
		return impose(c, inForce)
	})
}

func (l *local) impose(c change, inForce []scenario.Event) (err error) {
	if !c.ends {
		return l.impair(c.Event)
	}
	l.cluster.Heal()
	for _, e := range inForce {
		err = errors.Join(err, l.impair(e))
	}
	return err
}

func (l *local) impair(e scenario.Event) (err error) {
	targets := e.Targets(l.options.Servers)
	switch e.Kind {
	case scenario.Cut:
		return l.cluster.Partition(targets[:1], targets[1:])
	case scenario.Slow:
		for _, i := range targets {
			err = errors.Join(err, l.cluster.Slow(i, slowRate))
		}
		return err
	}
	others := slices.DeleteFunc(numbers(l.options.Servers, 1), func(i int) bool { return slices.Contains(targets, i) })
	return l.cluster.Partition(targets, others)
}
