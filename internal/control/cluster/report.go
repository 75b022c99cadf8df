package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	reportTimeout = 2 * time.Second
	handoverWait  = time.Second
)

// report is what one node says of itself.
type report struct {
	Replicas    replica.Status
	Work        []work        // since Started, by shard
	Busy        float64       // see Cluster.Busy
	CoreWait    time.Duration `json:",omitempty"` // see Config.CoreWait
	Health      Health
	Files       FileHealth
	Syncs       RecentSyncs
	Live        LiveRoom
	Started     time.Time
	Version     string
	Format      int
	Relay       bool
	Stopping    bool
	Unchecked   bool // its stored data may have damage that it has yet to find
	Generation  int
	CertExpires time.Time
	CertValid   bool // by the cluster's time
	Disk        Disk
	RoundTrips  map[peer.NodeID]time.Duration `json:",omitempty"` // to the nodes of other sites

	late bool // it is an earlier round's
}

// work is one replica's load, in bytes.
type work struct{ Applied, Served uint64 }

// Health says what is wrong on one node.
type Health struct {
	// Faults stop the node from serving tablets.
	Faults []string `json:"faults,omitempty"`
	// Warnings do not: it passes on what it cannot answer, and only the shards named are affected.
	Warnings []string `json:"warnings,omitempty"`
	// Notices are for the operator to act on, and do not pass by themselves.
	Notices []string `json:"notices,omitempty"`
}

// Health checks this node, without calling any other. It has the disk tried for the next check, since an idle node may write nothing.
func (c *Cluster) Health() Health {
	if c.Trial != nil {
		c.Trial(true)
	}
	return c.health(c.host.Status())
}

func (c *Cluster) health(status replica.Status) (h Health) {
	view := c.View()
	if c.stopping.Load() {
		h.Faults = append(h.Faults, "shutting down")
	}
	if c.isolated.Load() {
		h.Faults = append(h.Faults, errIsolated.Error())
	}
	if !c.verifier.Current() {
		h.Faults = append(h.Faults, "out of touch with a majority of the meta shard")
	}
	c.checkExpiry(&h, "certificate", c.Identity().Expires(), 60*24*time.Hour)
	if c.config.PublicExpires != nil {
		c.checkExpiry(&h, "public certificate", c.config.PublicExpires(), 14*24*time.Hour)
	}
	c.diskHealth(&h, status.Writing)
	c.trustHealth(&h)
	c.clockHealth(&h)
	if err := c.verifier.ProviderFailure(); err != nil {
		h.Notices = append(h.Notices, "cannot get the identity provider's keys: "+err.Error())
	}
	if len(status.WaitingFor) > 0 {
		names := view.Names(status.WaitingFor)
		warning := "waiting for " + strings.Join(names, ", ") + " to confirm that this disk is current"
		if len(status.Copies) > 0 {
			warning += ", since " + copiedDisks(view, status.Copies)
		} else if status.AbsenceHelps {
			warning += ", since other nodes have also restarted without their mark; if that cannot be started, `grouplog node declare-absent " +
				strings.Join(names, " ") + "` ends the wait, but loses acknowledged writes if two disks were restored from copies or snapshots"
		}
		h.Warnings = append(h.Warnings, warning)
	}
	forked := placement.Count(status.Shards, func(s replica.ShardStatus) bool { return s.State == replica.StateForked })
	if forked > 0 {
		h.Warnings = append(h.Warnings, fmt.Sprintf("FORKED: holds acknowledged writes that its leader lacked, in %d shards, and takes no part in those; "+
			"read about forks in docs/replication.md before you empty any node", forked))
	}
	if status.Slow != "" {
		h.Warnings = append(h.Warnings, "leads a shard only if no better node can: "+status.Slow)
	}
	detours := c.transport.Detours()
	for _, id := range slices.Sorted(maps.Keys(detours)) {
		h.Notices = append(h.Notices, fmt.Sprintf("the link to %s is cut or stalled, and goes through %s", view.Name(id), view.Name(detours[id])))
	}
	for _, id := range c.transport.ClosedPorts() {
		h.Notices = append(h.Notices, "is linked to "+view.Name(id)+", but cannot open new connections to it")
	}
	behind := 0
	for i, p := range view.Placement {
		if slices.Contains(p.Holders, c.self) && !c.host.Holds(replica.ShardID(i)) {
			behind++
		}
	}
	if leaderless := c.leaderless(view); leaderless > 0 {
		h.Warnings = append(h.Warnings, fmt.Sprintf("knows no leader for %d shards", leaderless))
	}
	if behind > forked {
		h.Warnings = append(h.Warnings, fmt.Sprintf("catching up on %d shards", behind-forked))
	}
	return h
}

func copiedDisks(view *placement.View, nodes []peer.NodeID) string {
	return "the disks of " + strings.Join(view.Names(nodes), ", ") + " were restored from copies, and may lack acknowledged writes"
}

func (c *Cluster) checkExpiry(h *Health, what string, expires time.Time, notice time.Duration) {
	switch left := c.until(expires); {
	case left < 0:
		h.Faults = append(h.Faults, what+" expired at "+expires.Format(time.RFC3339))
	case left < notice:
		h.Notices = append(h.Notices, what+" expires on "+expires.Format(time.DateOnly))
	}
}

func (c *Cluster) leaderless(view *placement.View) (shards int) {
	for i := range view.Placement {
		if _, known := c.host.Leader(replica.ShardID(i)); !known {
			shards++
		}
	}
	return shards
}

func (c *Cluster) report() report {
	id := c.config.Keyring.Identity()
	r := report{
		Replicas: c.host.Status(), Started: c.started, Version: c.config.Version, Format: Format, Relay: c.config.Relay, RoundTrips: c.roundTrips(),
		Busy: c.Busy(c.self), Stopping: c.stopping.Load(), Generation: c.generation(), CertExpires: id.Expires(), Disk: c.Disk(),
	}
	r.Health, r.CertValid = c.health(r.Replicas), c.until(r.CertExpires) > 0
	c.settingsHealth(&r.Health)
	if c.Files != nil {
		r.Files = c.Files(r.Replicas)
		r.Health.Warnings = append(r.Health.Warnings, r.Files.warnings()...)
	}
	r.Unchecked = c.Scrubbed != nil && !c.Scrubbed()
	if r.Unchecked {
		r.Health.Warnings = append(r.Health.Warnings, "checking its stored data for damage")
	}
	if c.config.CoreWait != nil {
		r.CoreWait = c.config.CoreWait()
	}
	if c.Syncs != nil {
		r.Syncs = c.Syncs()
	}
	if c.LiveRoom != nil {
		r.Live.Held, r.Live.Room = c.LiveRoom()
	}
	for i := range c.applied {
		r.Work = append(r.Work, work{c.applied[i].Load(), c.served[i].Load()})
	}
	// Only a leader's list of members is read, and the rest would be most of the report.
	for i, shard := range r.Replicas.Shards {
		if shard.State != "leader" {
			r.Replicas.Shards[i].Members = nil
		}
	}
	return r
}

// reports holds the nodes that answered.
type reports map[peer.NodeID]report

// gather asks every node. They answer at different moments, so a shard that is being handed over can
// seem to have no leader; then it asks again.
func (c *Cluster) gather(ctx context.Context, view *placement.View) reports {
	for until := clock.Now().Add(handoverWait); ; {
		seen := c.ask(ctx, view)
		leaderless := slices.ContainsFunc(seen.leaders(view), func(s replica.ShardStatus) bool { return s.Leader == 0 })
		if !leaderless || clock.Now().After(until) || !loops.Sleep(ctx, retryEvery) {
			return seen
		}
	}
}

func (c *Cluster) ask(ctx context.Context, view *placement.View) reports {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	ids := make([]peer.NodeID, len(view.Nodes))
	for i, n := range view.Nodes {
		ids[i] = n.ID
	}
	seen, _ := rpc.Broadcast(ctx, c.linked(ids), stub[struct{}, report](c, methodReport, checksummed), struct{}{}) // the rest count as down
	seen[c.self] = c.report()
	return seen
}

func (r reports) up(id peer.NodeID) bool {
	report, ok := r[id]
	return ok && !report.Stopping
}

// leaders returns each shard as its leader sees it. A shard with none has a zero Leader.
func (r reports) leaders(view *placement.View) []replica.ShardStatus {
	leaders := make([]replica.ShardStatus, len(view.Placement))
	for _, report := range r {
		for _, shard := range report.Replicas.Shards {
			if int(shard.Shard) < len(leaders) && shard.State == "leader" && shard.Term > leaders[shard.Shard].Term {
				leaders[shard.Shard] = shard
			}
		}
	}
	return leaders
}

// holds reports whether a node says that its replica of a shard works.
func (r reports) holds(node peer.NodeID, shard replica.ShardID) bool {
	return slices.ContainsFunc(r[node].Replicas.Shards, func(s replica.ShardStatus) bool { return s.Shard == shard && s.Holds })
}

// mayHold counts the shards that are placed on a node, or that are not known to be rid of it.
func (r reports) mayHold(view *placement.View, id peer.NodeID) int {
	n, _ := view.Node(id)
	held := 0
	for shard, led := range r.leaders(view) {
		member := slices.ContainsFunc(led.Members, func(m replica.Member) bool { return m.Node == id })
		if member || view.Placement[shard].Includes(id) || led.Leader == 0 && n.State == placement.Draining && !n.Relay {
			held++
		}
	}
	return held
}

// votes reports whether a node has a working voter among a shard's members.
func votes(members []replica.Member, id peer.NodeID) bool {
	return slices.ContainsFunc(members, func(m replica.Member) bool { return m.Node == id && m.Voter && m.Alive })
}

// spareFailures is how many of a shard's working voters could stop with a majority left.
func spareFailures(members []replica.Member, works func(replica.Member) bool) int {
	without := func(node peer.NodeID) int {
		votes := func(m replica.Member) bool { return m.Voter && m.Node != node }
		working := placement.Count(members, func(m replica.Member) bool { return votes(m) && m.Alive && works(m) })
		return working - placement.Majority(placement.Count(members, votes))
	}
	joining, leaving := swapped(members)
	return min(without(joining), without(leaving))
}
