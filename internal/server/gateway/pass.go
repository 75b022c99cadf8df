package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/proto/pb"
)

const tablesPerPlan, plansAtOnce = 64, 4

// A pass brings a feed's due audiences up to date, with one plan for each union of them. The feed's mutex guards it.
type pass struct {
	*feed
	index     uint64 // the feed's, when the pass began
	readers   []*liveReply
	sent      map[string]volume // by region
	gathering time.Duration     // until the first of the regions that it has left out has its turn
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
	var plans []func()
	for _, alike := range byDialect(due) { // only this pass moves their standpoints
		unions, apart := p.sort(alike)
		for some := range slices.Chunk(unions, tablesPerPlan) {
			plans = append(plans, func() { p.updateUnions(ctx, some) })
		}
		for some := range slices.Chunk(apart, tablesPerPlan) {
			plans = append(plans, func() { p.updateApart(ctx, some) })
		}
	}
	runPlans(plans)
	p.locked(ctx, func() {
		if !p.failed {
			p.serving, p.unserved = false, 0
		}
		p.mergeTwins()
		now, busy := clock.Now(), p.busyness()
		for region, volume := range p.sent {
			p.paces.sent(region, now, volume, busy)
		}
	})
}

// byDialect reuses the slice.
func byDialect(audiences []*audience) (sorted [][]*audience) {
	for len(audiences) > 0 {
		var others []*audience
		d := audiences[0].at.dialect
		sorted = append(sorted, setAside(audiences, &others, func(a *audience) bool { return a.at.dialect != d }))
		audiences = others
	}
	return sorted
}

// setAside moves some audiences to another slice, and returns the rest.
func setAside(audiences []*audience, aside *[]*audience, goes func(*audience) bool) []*audience {
	return slices.DeleteFunc(audiences, func(a *audience) bool {
		if !goes(a) {
			return false
		}
		*aside = append(*aside, a)
		return true
	})
}

// sort unites the audiences of one dialect, but for those that have to be planned by their needs.
func (p *pass) sort(audiences []*audience) (unions []*union, apart []*audience) {
	if !p.cluster.AtLeast(7) {
		return nil, audiences
	}
	unions = unite(setAside(audiences, &apart, func(a *audience) bool { return a.at.held == "" }))
	return unions, apart
}

func runPlans(plans []func()) {
	if len(plans) == 1 {
		plans[0]() // a new goroutine would first have to grow its stack
		return
	}
	var running errgroup.Group
	running.SetLimit(plansAtOnce)
	for _, plan := range plans {
		running.Go(func() error { plan(); return nil })
	}
	_ = running.Wait() // they return nil
}

// updateUnions serves the members of some unions from one plan for each, and then the few for which that does not do.
func (p *pass) updateUnions(ctx context.Context, unions []*union) {
	var apart []*audience
	for len(unions) > 0 {
		p.crowd.gate.Pass()
		updates, err := p.planUnions(ctx, p.shard, p.index, unions)
		if err != nil {
			p.locked(ctx, func() {
				for _, u := range unions {
					p.fail(u.members)
				}
				p.fail(apart)
			})
			return
		}
		p.metrics.livePlans.Add(float64(len(updates)))
		p.locked(ctx, func() {
			for i, update := range updates {
				apart = p.share(unions[i], update, apart)
			}
		})
		unions = unions[len(updates):]
	}
	for some := range slices.Chunk(apart, tablesPerPlan) {
		p.updateApart(ctx, some)
	}
}

// share gives a union's members their updates, and adds those that need a plan of their own to apart.
func (p *pass) share(u *union, t *pb.TableUpdate, apart []*audience) []*audience {
	if t.Refused { // the cause may be in one member's groups
		return append(apart, u.members...)
	}
	if len(t.Changed)+len(t.Closed) == 0 {
		return apart
	}
	shared, before := u.updateOf(t), len(p.readers)
	for _, a := range u.members {
		if a.gone() {
			continue
		}
		if update, ok := shared.cut(a.at); !ok {
			apart = append(apart, a)
		} else if update != nil {
			p.readers = p.advance(a, update, p.readers)
		}
	}
	bytes := 0
	for _, c := range t.Changed {
		bytes += len(c.Part)
	}
	p.count(u.members[0], volume{len(p.readers) - before, bytes})
	return apart
}

// updateApart plans for each audience by its needs.
func (p *pass) updateApart(ctx context.Context, audiences []*audience) {
	if half := len(audiences) / 2; !p.tryApart(ctx, audiences) {
		p.updateApart(ctx, audiences[:half])
		p.updateApart(ctx, audiences[half:])
	}
}

// tryApart returns false if the audiences have to be planned in smaller batches.
func (p *pass) tryApart(ctx context.Context, audiences []*audience) bool {
	from := make([]standpoint, len(audiences))
	for i, a := range audiences {
		from[i] = a.at
	}
	ticket := p.budgets.ForPeer(true)
	defer ticket.Close()
	memory := ticket.Reservation()
	defer memory.Release()
	p.crowd.gate.Pass()
	updates, err := p.planTables(ctx, p.shard, p.index, from, memory)
	if err == errTooMuchToShare && len(audiences) > 1 {
		return false
	}
	p.metrics.livePlans.Add(float64(len(audiences)))
	p.locked(ctx, func() {
		if err != nil && err != errTooMuchToShare {
			p.fail(audiences)
			return
		}
		for i, a := range audiences {
			switch before := len(p.readers); {
			case a.gone():
			case err != nil || updates[i] == nil:
				p.count(a, volume{len(a.members), largestUpdates})
				p.dismiss(a)
			default:
				p.readers = p.advance(a, updates[i], p.readers)
				p.count(a, volume{len(p.readers) - before, len(updates[i].payload)})
			}
		}
	})
	return true
}

func (p *pass) count(of *audience, v volume) {
	if v.readers > 0 {
		sum := p.sent[of.table.Region]
		p.sent[of.table.Region] = volume{sum.readers + v.readers, sum.bytes + v.bytes}
	}
}

// fail leaves audiences to the next pass.
func (p *pass) fail(audiences []*audience) {
	for _, a := range audiences {
		if !a.gone() {
			p.markAudience(a)
			p.failed = true
		}
	}
	p.wakeLocked()
}
