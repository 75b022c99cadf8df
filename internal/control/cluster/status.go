package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Status is the whole cluster's health, as one node can see it.
type Status struct {
	Cluster   pki.Charter   `json:"cluster"`
	SeenFrom  string        `json:"seen_from"`
	Copies    int           `json:"copies"`
	DeadAfter time.Duration `json:"dead_after"`
	// Time is the later bound of the cluster's, and Keys marks the latest that the node has heard of. Releases up to 0.5.0 give neither.
	Time time.Time `json:"time,omitzero"`
	// ClocksDiffer says that the nodes cannot agree on the time.
	ClocksDiffer bool     `json:"clocks_differ,omitempty"`
	Keys         pki.Mark `json:"keys,omitzero"`
	// SpareFailures is how many more nodes, whichever they are, can fail with every shard still
	// working and every attachment within reach. It is negative when some shard has no quorum.
	SpareFailures int `json:"spare_failures"`
	// CannotLose names the sites and zones whose loss would leave some shard without the quorum that it has now, or an attachment without a copy.
	CannotLose []string `json:"cannot_lose,omitempty"`
	// MayLose names the sites of which any one can be lost now, with every shard still working and every attachment within reach.
	MayLose []string `json:"may_lose,omitempty"`
	// Settled means that every shard has a leader and all its copies, none is moving, and every node
	// that is up can serve and has checked its stored data.
	Settled bool `json:"settled"`
	// Unsettled says why not.
	Unsettled string `json:"unsettled,omitempty"`
	// MovesDue means that replicas will move to repair shards or to fill a node that has none.
	MovesDue bool `json:"moves_due"`
	// Upgraded says that the cluster has this release's format. Until then, NotUpgraded names the nodes that are down or run an earlier release.
	Upgraded    bool     `json:"upgraded"`
	NotUpgraded []string `json:"not_upgraded,omitempty"`
	// TabletsHeld means that syncs wait for `grouplog tablets release`.
	TabletsHeld bool     `json:"tablets_held"`
	Published   []string `json:"published,omitempty"` // see View
	// Restoration is zero unless the cluster was restored.
	Restoration Restoration `json:"restoration,omitzero"`
	// FolderGaps are the folders whose backups would, if restored, bring back access that has been withdrawn.
	FolderGaps []FolderGap `json:"folder_gaps,omitempty"`
	// Backups is nil unless continuous backups are on.
	Backups *BackupStatus `json:"backups,omitempty"`
	// Connectors has one entry for each PostgreSQL database that is published.
	Connectors []ConnectorStatus `json:"connectors,omitempty"`
	// Findings say all this in words. See Assess.
	Findings []Finding `json:"findings"`
	// LeadersAway counts the shards that are led by another node than usual, which tablets reach through one more hop.
	LeadersAway int           `json:"leaders_away"`
	Nodes       []NodeStatus  `json:"nodes"`
	Shards      []ShardStatus `json:"shards"`
}

// NodeStatus is one node's part of Status. The fields after Lag are set only while it is up.
type NodeStatus struct {
	placement.Node
	Up       bool `json:"up"`
	Replicas int  `json:"replicas"`
	Leaders  int  `json:"leaders"`
	// Lag counts the committed entries that its replicas lack, over all shards.
	Lag uint64 `json:"lag"`
	Health
	Version     string    `json:"version,omitempty"`
	Started     time.Time `json:"started,omitzero"`
	Elections   uint64    `json:"elections"` // won since it started, in shards that had lost their leader
	Handovers   uint64    `json:"handovers"` // leaderships that it was given since it started
	Generation  int       `json:"generation,omitempty"`
	CertExpires time.Time `json:"cert_expires,omitzero"`
	Disk        Disk      `json:"disk,omitzero"`
	Live        LiveRoom  `json:"live,omitzero"`

	Files FileHealth `json:"files,omitzero"`
}

// ShardStatus is one shard's part of Status.
type ShardStatus struct {
	Shard         replica.ShardID `json:"shard"`
	Leader        string          `json:"leader"` // empty if it has none
	Term          uint64          `json:"term"`
	Commit        uint64          `json:"commit"`
	Holders       []string        `json:"holders"`
	MovingTo      []string        `json:"moving_to,omitempty"`
	Lag           uint64          `json:"lag"` // of the replica furthest behind
	SpareFailures int             `json:"spare_failures"`
	CannotLose    []string        `json:"cannot_lose,omitempty"`
	Settled       bool            `json:"settled"`
}

// Node finds a node by name.
func (s *Status) Node(name string) (NodeStatus, bool) {
	if at := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == name }); at >= 0 {
		return s.Nodes[at], true
	}
	return NodeStatus{}, false
}

// Status asks every node how it is. It needs no quorum, since that is when it is wanted most.
func (c *Cluster) Status(ctx context.Context) (*Status, error) {
	_ = c.refreshBriefly(ctx) // without a quorum the last view will do
	return c.statusAsSeen(ctx)
}

// confirmedStatus fails on a node that is cut off or was removed, whose picture would mislead.
func (c *Cluster) confirmedStatus(ctx context.Context, _ struct{}) (*Status, error) {
	if err := c.refreshBriefly(ctx); err != nil {
		return nil, err
	}
	return c.statusAsSeen(ctx)
}

func (c *Cluster) refreshBriefly(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pullEvery)
	defer cancel()
	return c.Refresh(ctx)
}

func (c *Cluster) statusAsSeen(ctx context.Context) (*Status, error) {
	view := c.View()
	if len(view.Nodes) == 0 {
		return nil, errors.New("this node has not heard from the cluster yet")
	}
	seen := c.gather(ctx, view)
	seen.warnOfRefusals()
	status := summarize(view, seen)
	status.Cluster, status.SeenFrom = c.Charter(), c.Self().Name
	earliest, latest := c.knownTime()
	status.ClocksDiffer = !earliest.IsZero() && latest.Sub(earliest) > ClockTolerance
	status.Time, status.Keys = latest.UTC(), c.config.Keyring.Trust().Mark()
	status.TabletsHeld, status.Published = c.TabletsHeld(), view.Published
	for i, n := range status.Nodes {
		if advice := c.LeftFull(n.ID); advice != "" {
			status.Nodes[i].Notices = append(n.Notices, advice)
		}
	}
	status.Unsettled = Unsettled(status)
	status.FolderGaps = c.folderGaps(c.withdrawers()...)
	status.Connectors = c.connectors()
	status.Backups = c.backupStatus()
	if setting := c.takeoverSetting(); setting != nil {
		status.Restoration = setting.Restoration
	}
	status.Assess()
	return status, nil
}

func summarize(view *placement.View, seen reports) *Status {
	status := &Status{Copies: view.Copies(), DeadAfter: view.DeadAfter, SpareFailures: view.MaxCopies}
	status.MovesDue = placement.MovesDue(view, seen.up)
	status.Upgraded = view.Format >= Format
	if !status.Upgraded {
		status.NotUpgraded = view.Names(seen.notUpgraded(view))
	}
	// With no node left to wait for, the format is about to be raised.
	status.Settled = !status.MovesDue && (status.Upgraded || len(status.NotUpgraded) > 0)
	leaders, usual := seen.leaders(view), placement.UsualLeaders(view)
	for i, led := range leaders {
		if usual[i] != 0 && led.Leader != usual[i] {
			status.LeadersAway++
		}
		shard := summarizeShard(view, replica.ShardID(i), led, seen)
		status.Shards = append(status.Shards, shard)
		status.SpareFailures = min(status.SpareFailures, shard.SpareFailures)
		status.CannotLose = append(status.CannotLose, shard.CannotLose...)
		status.Settled = status.Settled && shard.Settled
	}
	for _, n := range view.Nodes {
		r, up := seen[n.ID]
		node := NodeStatus{
			Node: n, Up: up, Replicas: seen.mayHold(view, n.ID), Health: r.Health, Files: r.Files, Version: r.Version, Started: r.Started,
			Elections: r.Replicas.Elections, Handovers: r.Replicas.Handovers, Generation: r.Generation, CertExpires: r.CertExpires, Disk: r.Disk, Live: r.Live,
		}
		for _, led := range leaders {
			if led.Leader == n.ID {
				node.Leaders++
			}
			if at := slices.IndexFunc(led.Members, func(m replica.Member) bool { return m.Node == n.ID }); at >= 0 {
				node.Lag += led.Members[at].Lag
			}
		}
		status.Nodes, status.CannotLose = append(status.Nodes, node), append(status.CannotLose, r.Files.CannotLose...)
		status.Settled = status.Settled && len(r.Health.Faults) == 0 && !r.Unchecked && (n.State != placement.Joining || !up) && (n.State != placement.Draining || node.Replicas == 0)
	}
	slices.Sort(status.CannotLose)
	status.CannotLose = slices.Compact(status.CannotLose)
	status.Settled = status.Settled && status.filesPending() == ""
	status.SpareFailures = status.filesSpare(status.SpareFailures)
	status.MayLose = status.mayLose()
	return status
}

func (s *Status) mayLose() (sites []string) {
	if s.filesMoving() != "" { // some may be in one site only
		return nil
	}
	for _, n := range s.Nodes {
		if site := "site " + n.Site(); s.SpareFailures >= 0 && n.Site() != "" && n.Up && n.Replicas > 0 && !slices.Contains(s.CannotLose, site) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func summarizeShard(view *placement.View, id replica.ShardID, led replica.ShardStatus, seen reports) ShardStatus {
	p := view.Placement[id]
	shard := ShardStatus{Shard: id, Term: led.Term, Commit: led.Commit, Holders: view.Names(p.Holders), MovingTo: view.Names(p.Target)}
	members := led.Members
	if led.Leader != 0 {
		shard.Leader = view.Name(led.Leader)
	} else {
		for _, holder := range p.Holders {
			members = append(members, replica.Member{Node: holder, Voter: true, Alive: true})
		}
	}
	holds := func(m replica.Member) bool { return seen.holds(m.Node, id) }
	// A leader may not have noticed a failure yet, so each replica must also speak for itself. One whose certificate
	// has expired works only until it has to connect again, and one that is unchecked until it finds its damage.
	shard.SpareFailures = spareFailures(members, func(m replica.Member) bool {
		return holds(m) && !seen[m.Node].Unchecked && seen[m.Node].CertValid
	})
	shard.SpareFailures = max(shard.SpareFailures, min(spareFailures(members, holds), 0)) // till then there is a quorum
	if shard.SpareFailures >= 0 {
		shard.CannotLose = cannotLose(view, members, holds)
	}
	for _, m := range members {
		shard.Lag = max(shard.Lag, m.Lag)
	}
	copies := view.Copies()
	shard.Settled = led.Leader != 0 && p.Target == nil && len(members) == copies && len(p.Holders) == copies && shard.SpareFailures == copies/2
	for _, holder := range p.Holders {
		shard.Settled = shard.Settled && votes(members, holder)
	}
	return shard
}

// cannotLose names the sites and zones without which too few of a shard's working members would be left.
func cannotLose(view *placement.View, members []replica.Member, works func(replica.Member) bool) []string {
	in := func(m replica.Member) []string {
		n, _ := view.Node(m.Node)
		return n.FailureDomains()
	}
	var vital []string
	for _, member := range members {
		for _, domain := range in(member) {
			elsewhere := func(m replica.Member) bool { return works(m) && !slices.Contains(in(m), domain) }
			if !slices.Contains(vital, domain) && spareFailures(members, elsewhere) < 0 {
				vital = append(vital, domain)
			}
		}
	}
	return vital
}
