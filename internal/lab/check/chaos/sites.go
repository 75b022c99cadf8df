package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/check"
)

// siteOrder deals the seats out to three unequal sites.
const siteOrder = "abcaba"

// siteDistances put the sites 20, 130 and 150 ms apart.
var siteDistances = map[byte]time.Duration{'b': 10 * time.Millisecond, 'c': 65 * time.Millisecond}

// leaveSiteWithin bounds how long the loss of a site may stop any shard.
const leaveSiteWithin = 15 * time.Second

// siteFaults are apart from the others, so that a seed without sites draws what it always has.
var siteFaults = []fault{
	{name: "kill-site", inject: loseSite(false), alone: true},
	{name: "silent-site", inject: loseSite(true), alone: true},
}

// everySite is played only if it is named. It loses each site in turn, in both ways.
var everySite = fault{name: "lose-every-site", alone: true, inject: func(ctx context.Context, r *run, in injection) error {
	for first := range 3 { // those seats are in different sites
		for _, loss := range siteFaults {
			in.victims = r.seats[first:]
			r.work.Count("fault: " + loss.name)
			if err := loss.inject(ctx, r, in); err != nil {
				return err
			}
			if err := r.settle(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}}

// site returns a node's site. One that replaces another takes its site.
func (r *run) site(node int) byte {
	if r.Survivors {
		return map[bool]byte{false: 'a', true: 'b'}[r.survives(node)]
	}
	if site, replaces := r.laterSites.Load(node); replaces {
		return site.(byte)
	}
	return siteOrder[node%len(siteOrder)]
}

func (r *run) breaksTies(node int) bool { return r.TieBreaker && r.site(node) == 'c' }

// zone gives each node its own, so that only the sites can keep a shard's copies apart.
func (r *run) zone(node int) string {
	if !r.Sites && !r.Survivors {
		return ""
	}
	return fmt.Sprintf("%c/%d", r.site(node), node)
}

// loseSite kills the first victim's site, or cuts it off, and requires the others to carry on without it.
func loseSite(silent bool) func(context.Context, *run, injection) error {
	return func(ctx context.Context, r *run, in injection) (err error) {
		site := r.site(in.victims[0].node)
		lost := slices.DeleteFunc(nodesOf(r.seats), func(node int) bool { return r.site(node) != site })
		left := slices.DeleteFunc(nodesOf(r.seats), func(node int) bool { return r.site(node) == site })
		r.log.Printf("site %c is lost", site)
		if silent {
			defer r.cluster.Heal()
			err, lost = r.cluster.Partition(lost, left), nil
		}
		for _, node := range lost {
			err = errors.Join(err, r.cluster.Kill(node))
		}
		r.expectService(ctx, left)
		pause(ctx, in.hold)
		for _, node := range lost {
			err = errors.Join(err, r.cluster.Start(node))
		}
		return err
	}
}

// expectService requires these nodes, but for tie-breakers, to lead every shard soon.
func (r *run) expectService(ctx context.Context, nodes []int) {
	limited, cancel := context.WithTimeout(ctx, leaveSiteWithin)
	defer cancel()
	err := cluster.Await(limited, r.cluster.Admin().At(r.cluster.Member(nodes[0]).AdminAddress()), func(status *cluster.Status) string {
		for _, shard := range status.Shards {
			if shard.SpareFailures < 0 || !slices.ContainsFunc(nodes, func(node int) bool { return r.cluster.Name(node) == shard.Leader && !r.breaksTies(node) }) {
				return fmt.Sprintf("shard %d, on %v, has no leader or no quorum", shard.Shard, shard.Holders)
			}
		}
		return ""
	})
	if err != nil && ctx.Err() == nil {
		r.work.Violate(check.Finishes, "the other sites should have carried on: %v", err)
	}
}
