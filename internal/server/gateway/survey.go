package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
)

// A node that has devices asks the others how they are, to know where to send them. An idle cluster asks nothing.

const (
	loadMethod = "gateway-load.v1"
	// It asks at each check while it is crowded, holding devices, paused or stopping, or a node is absent.
	calmSurveys = 5 * time.Second
	// busyWait is added to the waits on a node that is busy, and so would have a queue as soon as others sent it their devices.
	busyWait = time.Second
)

// A load is what a node says of itself.
type load struct {
	Open   bool                    `json:"open"` // it takes live replies
	Fill   float64                 `json:"fill"` // of its room for them
	Live   int                     `json:"live"`
	Waits  admission.Waits         `json:"waits,omitzero"`
	Absent []peer.NodeID           `json:"absent,omitempty"` // those that it does not hear from
	Syncs  map[replica.ShardID]int `json:"syncs,omitempty"`  // see demand
}

// A survey is the other nodes at one moment. It must not be changed.
type survey struct {
	at       time.Time
	loads    map[peer.NodeID]load      // a node that has not answered keeps its last, but is not open
	meanFill float64                   // of the open nodes and this one
	downAt   map[peer.NodeID]time.Time // the latest survey in which no node heard from each
	hot      map[replica.ShardID]bool
}

func (g *Gateway) tellLoad(context.Context, peer.NodeID, struct{}) (load, error) {
	return g.ownLoad(), nil
}

func (g *Gateway) ownLoad() load {
	open := !g.stopping.Load() && !g.host.CatchingUp() && !g.host.SlowDisk() && !g.paused() && HasQuorum(g.cluster, g.transport)
	return load{open, g.budgets.LiveFill(), g.crowd.size(), g.budgets.Waits(), g.absent(), g.demand.read()}
}

func (g *Gateway) absent() (nodes []peer.NodeID) {
	for _, n := range g.cluster.View().Nodes {
		if n.State != placement.Joining && !g.transport.Alive(n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

func (g *Gateway) surveyIfDue(ctx context.Context) {
	holding := g.budgets.Waits().Ordinary > 0
	if g.crowd.size() == 0 && !g.demand.grown.Load() && !holding {
		return
	}
	defer func() { g.budgets.SetWaitsElsewhere(g.waitsElsewhere()) }()
	if clock.Since(g.survey.Load().at).Abs() >= calmSurveys || holding || g.paused() || g.stopping.Load() || g.budgets.LiveFill() > crowdedFill || len(g.absent()) > 0 {
		g.demand.grown.Store(false)
		g.takeSurvey(ctx)
	}
}

// waitsElsewhere returns the mean of the other nodes that serve devices. One that is too busy to answer counts with its last word.
func (g *Gateway) waitsElsewhere() (mean admission.Waits) {
	nodes, loads := g.otherNodes(seat{}), g.survey.Load().loads
	if len(nodes) == 0 {
		return admission.Waits{Urgent: time.Hour, Ordinary: time.Hour}
	}
	for _, n := range nodes {
		there, extra := loads[n.ID].Waits, time.Duration(0)
		if g.cluster.Busy(n.ID) > pressed || !loads[n.ID].Open {
			extra = busyWait
		}
		mean.Urgent += (there.Urgent + extra) / time.Duration(len(nodes))
		mean.Ordinary += (there.Ordinary + extra) / time.Duration(len(nodes))
	}
	return mean
}

func (g *Gateway) takeSurvey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkPeriod)
	defer cancel()
	view := g.cluster.View()
	var peers []peer.NodeID
	for _, n := range view.Nodes {
		if n.ID != g.transport.Self() && g.transport.Alive(n.ID) {
			peers = append(peers, n.ID)
		}
	}
	answers, _ := rpc.Broadcast(ctx, peers, g.askLoad, struct{}{})
	g.survey.Store(g.survey.Load().next(view, g.ownLoad(), answers, clock.Now()))
}

// next returns the survey that follows from the other nodes' answers.
func (s *survey) next(view *placement.View, own load, answers map[peer.NodeID]load, now time.Time) *survey {
	next := &survey{at: now, loads: map[peer.NodeID]load{}, meanFill: own.Fill, downAt: map[peer.NodeID]time.Time{}}
	syncs, open := []map[replica.ShardID]int{own.Syncs}, 1.0
	for _, n := range view.Nodes {
		l, answered := answers[n.ID]
		if !answered {
			l = s.loads[n.ID]
		}
		l.Open = l.Open && answered && n.ServesTablets()
		next.loads[n.ID], syncs = l, append(syncs, l.Syncs)
		if l.Open {
			next.meanFill, open = next.meanFill+l.Fill, open+1
		}
		hears := func(l load) bool { return !slices.Contains(l.Absent, n.ID) }
		if len(answers) > 0 && !hears(own) && !slices.ContainsFunc(slices.Collect(maps.Values(answers)), hears) {
			next.downAt[n.ID] = now
		} else if at, was := s.downAt[n.ID]; was {
			next.downAt[n.ID] = at
		}
	}
	next.meanFill /= open
	next.hot = hotShards(syncs, placement.Count(view.Nodes, placement.Node.Leads))
	return next
}

func (s *survey) downWithin(id peer.NodeID, d time.Duration) bool {
	at, was := s.downAt[id]
	return was && s.at.Sub(at) <= d
}
