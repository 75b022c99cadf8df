package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const tablesPerPlan, plansAtOnce = 64, 4

// A pass brings a feed's due audiences up to date, with one plan for each union of them. The feed's mutex guards it.
type pass struct {
	*feed
	index     uint64 // the feed's, when the pass began
	readers   []*liveReply
	sent      map[string]int // by region: the readers of its changes
	gathering time.Duration  // until the first of the regions that it has left out has its turn
	failed    bool
}

func (p *pass) run(ctx context.Context) {
	var due []*audience
	p.locked(ctx, func() {
		now := clock.Now()
		due = p.takeDue(func(region string) bool {
			wait := p.paces.wait(region, now)
			if wait > 0 {
				p.gathering = min(wait, cmp.Or(p.gathering, wait))
			}
			return wait > 0
		})
		p.index, p.serving = p.applied, true
	})
	byDialect := map[dialect][]*union{}
	for _, u := range unite(due) { // only this pass moves their standpoints
		d := u.members[0].at.dialect
		byDialect[d] = append(byDialect[d], u)
	}
	var plans errgroup.Group
	plans.SetLimit(plansAtOnce)
	for _, unions := range byDialect {
		for some := range slices.Chunk(unions, tablesPerPlan) {
			if len(byDialect) == 1 && len(some) == len(unions) {
				p.update(ctx, some) // a new goroutine would first have to grow its stack
			} else {
				plans.Go(func() error { p.update(ctx, some); return nil })
			}
		}
	}
	_ = plans.Wait() // they return nil
	p.locked(ctx, func() {
		if !p.failed {
			p.serving, p.unserved = false, 0
		}
		for region, readers := range p.sent {
			p.paces.sent(region, clock.Now(), readers, p.byLoad(leastGap, longestGap))
		}
	})
}

func (p *pass) update(ctx context.Context, unions []*union) {
	for _, smaller := range p.try(ctx, unions) {
		p.update(ctx, smaller)
	}
}

// try plans for some unions together. It returns what has to be planned again, in smaller batches or smaller unions.
func (p *pass) try(ctx context.Context, unions []*union) (again [][]*union) {
	from := make([]standpoint, len(unions))
	for i, u := range unions {
		from[i] = u.standpoint()
	}
	ticket := p.budgets.ForPeer(true)
	defer ticket.Close()
	memory := ticket.Reservation()
	defer memory.Release()
	p.crowd.gate.Pass()
	replies, err := p.planTables(ctx, p.shard, p.index, from, memory)
	if err == errTooMuchToShare && len(unions) > 1 {
		return [][]*union{unions[:len(unions)/2], unions[len(unions)/2:]}
	}
	p.metrics.livePlans.Add(float64(len(unions)))
	var apart []*union
	p.locked(ctx, func() {
		for i, u := range unions {
			for _, a := range u.members {
				switch refused := err == errTooMuchToShare || err == nil && replies[i] == nil; {
				case len(a.members) == 0:
				case refused && len(u.members) > 1: // the cause may be in another member's groups
					apart = append(apart, alone(a))
				case refused:
					p.sent[a.table.Region] += len(a.members)
					p.dismiss(a)
				case err != nil:
					p.due[a], p.failed = true, true
					p.wakeLocked()
				case len(u.members) == 1:
					p.deliver(a, replies[i].whole(a.at))
				default:
					if update := replies[i].cut(a.at); update != nil {
						p.deliver(a, update)
					} else {
						apart = append(apart, alone(a))
					}
				}
			}
		}
	})
	return slices.Collect(slices.Chunk(apart, tablesPerPlan))
}

func (p *pass) deliver(a *audience, u *update) {
	if len(u.payload) > 0 {
		p.sent[a.table.Region] += len(a.members)
	}
	p.readers = p.advance(a, u, p.readers)
}
