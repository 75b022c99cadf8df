package cluster

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	// balanceEvery is the pace while all is well, and busyEvery while nodes or replicas are changing.
	balanceEvery = 2 * time.Second
	busyEvery    = 200 * time.Millisecond
	// Moving a leader is cheap, so leaders follow load quickly. Moving a replica copies its data.
	leaderMemory     = 20 * time.Second
	replicaMemory    = 5 * time.Minute
	defaultProbation = 10 * time.Second
	// leaderLag is the most entries that a node may lack and still be handed a shard.
	leaderLag = 100
	// catchUpTime is for how long after its return a member that lacks more keeps its shard's leader in place.
	catchUpTime = 10 * time.Minute
	// servedWeight is roughly what sending a stored byte costs, against deciding, replicating and storing one.
	servedWeight = 1.0 / 8
)

// balancer is what the meta shard's leader remembers between rounds. A new leader starts afresh,
// with what the leaders' places tell it of the penalties.
type balancer struct {
	probation       time.Duration
	last            reports
	firstAt, lastAt time.Time
	silentSince     map[peer.NodeID]time.Time
	returnedAt      map[peer.NodeID]time.Time
	answeredAt      map[peer.NodeID]time.Time
	fullAt          map[peer.NodeID]time.Time // when it last had no room
	leaderRates     []float64
	replicaRates    []float64
	penalty         map[peer.NodeID]penalty
	pressures       map[peer.NodeID]cpuPressure
	distances       distances
}

// balance decides where replicas and leaders go, whenever this node leads the meta shard.
func (c *Cluster) balance(ctx context.Context) {
	var b *balancer
	for {
		view, replicas := c.View(), c.host.Changed()
		if !c.host.Leading(placement.MetaShard) || len(view.Nodes) == 0 {
			b = nil
			if !c.await(ctx, view, replicas, time.Minute) {
				return
			}
			continue
		}
		if b == nil {
			b = newBalancer(len(view.Placement), c.config.Probation)
		}
		if err := c.balanceRound(ctx, b); err != nil && ctx.Err() == nil {
			slog.Warn("cannot balance the cluster now", "error", err)
		}
		if !loops.Rest(ctx, busyEvery) || !c.await(ctx, view, nil, b.pause()) {
			return
		}
	}
}

// pause is short while some node may run out of CPU at any moment.
func (b *balancer) pause() time.Duration {
	for _, r := range b.last {
		if r.Busy > shortFrom {
			return busyPeriod
		}
	}
	return balanceEvery
}

func newBalancer(shards int, probation time.Duration) *balancer {
	return &balancer{
		probation: probation, silentSince: map[peer.NodeID]time.Time{}, returnedAt: map[peer.NodeID]time.Time{}, penalty: map[peer.NodeID]penalty{},
		answeredAt: map[peer.NodeID]time.Time{}, fullAt: map[peer.NodeID]time.Time{},
		leaderRates: make([]float64, shards), replicaRates: make([]float64, shards),
	}
}

func (c *Cluster) balanceRound(ctx context.Context, b *balancer) error {
	view := c.View()
	seen := c.gather(ctx, view)
	now := clock.Now()
	b.addLate(seen, c.transport.Alive, now)
	led := seen.leaders(view)
	b.observe(view, seen, led, now)
	farSites := b.distances.observe(view, seen, now, b.probation)
	if err := c.updateView(ctx, func(v *placement.View) error {
		for i, n := range v.Nodes {
			if n.State == placement.Joining && seen.up(n.ID) {
				v.Activate(&v.Nodes[i], seen[n.ID].Relay)
			}
		}
		dead := func(id peer.NodeID) bool {
			since, silent := b.silentSince[id]
			return silent && now.Sub(since) >= v.DeadAfter
		}
		v.FarSites = farSites
		placement.PlanReplicas(v, b.replicaRates, seen.up, dead)
		return nil
	}); err != nil {
		return err
	}
	c.spreadLeaders(ctx, b, seen, led)
	return nil
}

// observe updates who is silent, who is short of CPU, and each shard's rate.
func (b *balancer) observe(view *placement.View, seen reports, led []replica.ShardStatus, now time.Time) {
	for _, n := range view.Nodes {
		_, wasSilent := b.silentSince[n.ID]
		before, known := b.last[n.ID]
		switch up := seen.up(n.ID); {
		case !up && !wasSilent:
			b.silentSince[n.ID] = now
		case up && (wasSilent || known && !before.Started.Equal(seen[n.ID].Started)):
			delete(b.silentSince, n.ID)
			b.returnedAt[n.ID] = now
			b.penalty[n.ID] = penalty{share: fullPenalty, keepUntil: now.Add(b.probation)}
		}
	}
	if b.firstAt.IsZero() {
		b.firstAt, b.penalty = now, inheritedPenalty(view, led, now.Add(b.probation))
	}
	elapsed := now.Sub(b.lastAt)
	// A node that may not lead yet cannot take load from the others, so its idle CPU does not count.
	b.pressures = pressures(view, func(id peer.NodeID) bool { return seen.up(id) && now.Sub(b.returnedAt[id]) > b.probation }, seen.busy)
	pace, overloaded := b.weighRoom(seen, now)
	for id, cpuPressure := range b.pressures {
		b.penalty[id] = b.penalty[id].adjusted(cpuPressure, pace, now, elapsed, b.probation)
	}
	rates := seen.ratesSince(b.last, led, elapsed)
	if overloaded || seen.saturated(view) || now.Sub(b.firstAt) < 2*balanceEvery { // its first rates are mostly noise
		level(rates)
	}
	for shard, rate := range rates {
		blend := func(average *float64, memory time.Duration) {
			*average += (rate - *average) * (1 - math.Exp(-elapsed.Seconds()/memory.Seconds()))
		}
		// A young balancer remembers less, or it would take a storm for a lull.
		blend(&b.leaderRates[shard], min(max(now.Sub(b.firstAt), balanceEvery)/2, leaderMemory))
		blend(&b.replicaRates[shard], replicaMemory)
	}
	b.last, b.lastAt = seen, now
}

// ratesSince returns the bytes a second of the shards for which they are known: what the leader applies, and what all replicas serve.
func (r reports) ratesSince(last reports, led []replica.ShardStatus, elapsed time.Duration) map[int]float64 {
	rates := map[int]float64{}
	for shard, status := range led {
		atLeader, known := r[status.Leader].workSince(last[status.Leader], shard)
		if !known {
			continue
		}
		bytes := float64(atLeader.Applied)
		for id, after := range r {
			done, _ := after.workSince(last[id], shard)
			bytes += servedWeight * float64(done.Served)
		}
		rates[shard] = bytes / elapsed.Seconds()
	}
	return rates
}

// level gives the mean rate to every shard but those that stand out. A saturated node's rate shows its capacity and not the demand,
// so the fewer shards one leads, the heavier each looks, and any spread of leaders would pass for even.
func level(rates map[int]float64) {
	const standsOut = 4
	var total float64
	for _, rate := range rates {
		total += rate
	}
	mean := total / float64(len(rates))
	for shard, rate := range rates {
		if rate < standsOut*mean && shard >= int(placement.FirstRegionShard) {
			rates[shard] = mean
		}
	}
}

// workSince returns what a replica has done since an earlier report, if both are of one process.
func (r report) workSince(before report, shard int) (_ work, known bool) {
	if shard >= min(len(before.Work), len(r.Work)) || !before.Started.Equal(r.Started) || r.late || before.late {
		return work{}, false
	}
	return work{r.Work[shard].Applied - before.Work[shard].Applied, r.Work[shard].Served - before.Work[shard].Served}, true
}

// leaderMoves is PlanLeaders with what the balancer has observed. A node that is short of CPU is handed nothing.
func (b *balancer) leaderMoves(view *placement.View, seen reports, leaders []peer.NodeID, able func(int, peer.NodeID) bool) map[int]peer.NodeID {
	if b.lastAt.Equal(b.firstAt) {
		return nil // rates take two rounds
	}
	shares := map[peer.NodeID]float64{}
	for id := range seen {
		shares[id] = b.penalty[id].share
	}
	return placement.PlanLeaders(view, b.leaderRates, shares, leaders, func(shard int, id peer.NodeID) bool { return b.pressures[id] < short && able(shard, id) })
}

// awaitsMember reports whether a shard's leader is feeding a node that has returned. Only the leader keeps its log for that,
// so another might have to send the whole shard.
func (b *balancer) awaitsMember(shard replica.ShardStatus, now time.Time) bool {
	return slices.ContainsFunc(shard.Members, func(m replica.Member) bool {
		return m.Alive && m.Lag > leaderLag && now.Sub(b.returnedAt[m.Node]) < catchUpTime
	})
}

func (c *Cluster) spreadLeaders(ctx context.Context, b *balancer, seen reports, led []replica.ShardStatus) {
	view := c.View()
	leaders := make([]peer.NodeID, len(led))
	// The meta shard stays put: moving it would end this balancer's memory.
	for shard := int(placement.FleetShard); shard < len(led); shard++ {
		leaders[shard] = led[shard].Leader
	}
	moves := b.leaderMoves(view, seen, leaders, func(shard int, id peer.NodeID) bool {
		n, _ := view.Node(id)
		if usual, _ := c.PreferredLeaders(replica.ShardID(shard)); !b.distances.mayLead(view, n, clock.Now()) && usual != id {
			return false
		}
		// Probation does not apply to nodes that started with this one, or a new cluster would have no leaders.
		trusted := clock.Since(b.returnedAt[id]) > b.probation || b.returnedAt[id].Sub(seen[c.Self().ID].Started) < b.probation/2
		return !b.awaitsMember(led[shard], clock.Now()) && n.Leads() && seen.up(id) && !seen[id].late && len(seen[id].Health.Faults) == 0 && seen[id].Replicas.Slow == "" && trusted &&
			slices.ContainsFunc(led[shard].Members, func(m replica.Member) bool { return m.Node == id && m.Voter && m.Alive && m.Lag <= leaderLag })
	})
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var transfers sync.WaitGroup
	for shard, to := range moves {
		transfers.Go(func() {
			if err := c.host.TransferLeader(ctx, replica.ShardID(shard), to); err != nil {
				slog.Debug("a handover failed", "shard", shard, "to", view.Name(to), "error", err)
			}
		})
	}
	transfers.Wait()
}
