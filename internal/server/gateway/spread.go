package gateway

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/proto/pb"
)

// A node moves a live reply by a referral: the device connects to another node while the reply goes on, and then leaves.

const (
	spreadPeriod = 5 * time.Second
	// movedShare of a node's live replies move in each period at most, unless it is stopping.
	movedShare = 0.02
	// A node sheds live replies if they fill over crowdedFill of its room, and unevenFill more than on the average node.
	crowdedFill, unevenFill = 0.5, 0.1
	// None is sent to a node at fullFill.
	fullFill = 0.95
	// A device goes back to its first choice if that has under emptierShare of this node's live replies, less a few.
	// Anywhere between, it is not worth a handshake.
	emptierShare, fewReplies = 0.8, 8
	// steadyFor is how long a node must have been back before devices that are well served move to it. A site may flap.
	steadyFor = 2 * time.Minute

	// referralGrace is how long a device that must go has to connect elsewhere, before its reply ends.
	referralGrace = 3 * time.Second
	// A stopping node refers movesPerCore devices a second for each core that the others have, if they are like it. That takes
	// about a twentieth of their time. It goes faster if it would take over longestHandOver.
	movesPerCore, longestHandOver = 50, 20 * time.Second
)

var (
	errCrowded  = wire.Refuse(wire.CodeUnavailable, "other nodes have more room for live replies: connect to one of them")
	errStopping = wire.Refuse(wire.CodeUnavailable, "this node is stopping: connect to another")
)

// spread moves a few live replies: from a node that is much fuller than the others, or else to where they are better served.
func (g *Gateway) spread(context.Context) {
	s, own, replies := g.survey.Load(), g.ownLoad(), g.crowd.all()
	left := int(math.Ceil(movedShare * float64(len(replies))))
	roomier := func(n placement.Node) bool { return g.mayMoveTo(n.ID) && s.loads[n.ID].Fill < s.meanFill }
	crowded := own.Fill > crowdedFill && own.Fill > s.meanFill+unevenFill && slices.ContainsFunc(g.cluster.View().Nodes, roomier)
	for _, l := range replies {
		if left == 0 || !own.Open {
			return
		}
		if crowded {
			left--
			time.AfterFunc(rand.N(spreadPeriod), func() { l.sendAway(l.referralTo(roomier), errCrowded) })
		} else if first, better := l.betterNode(s, own); better && g.mayMoveTo(first.ID) {
			left--
			time.AfterFunc(rand.N(spreadPeriod), func() {
				if g.mayMoveTo(first.ID) && !l.referred.Swap(true) { // it may have failed since
					l.refer(&pb.Referral{Addresses: []string{first.Address}})
				}
			})
		}
	}
}

// mayMoveTo reports whether devices that are served here may be moved to a node.
func (g *Gateway) mayMoveTo(id peer.NodeID) bool {
	s := g.survey.Load()
	return s.loads[id].Open && g.transport.Alive(id) && !s.downWithin(id, steadyFor) && !g.cluster.ShortOfCPU(id) && !g.cluster.Swamped(id)
}

// betterNode returns a device's first choice, and whether it should move there: that node is much emptier, as one that has been
// added or has returned, or this one has to ask others for the device's home region.
func (l *liveReply) betterNode(s *survey, own load) (_ placement.Node, better bool) {
	view := l.cluster.View()
	if !l.referable || l.referred.Load() || len(view.Published) > 0 {
		return placement.Node{}, false
	}
	usual, _ := l.cluster.PreferredLeaders(l.seat.home)
	first, known := view.Node(usual)
	if s.hot[l.seat.home] {
		if home := l.homeNodes(view, l.seat); len(home) > 0 {
			first = home[0]
		}
	}
	there := s.loads[first.ID]
	emptier := there.Fill < own.Fill*emptierShare && there.Live+fewReplies < own.Live
	homeless := !l.cluster.Self().Relay && !slices.Contains(view.Holders(l.seat.home), l.transport.Self())
	return first, known && (emptier || homeless && there.Fill < max(own.Fill, crowdedFill-unevenFill))
}

// referralTo names the first nodes for the device that pass a test, with the crowded ones last. It returns nil if there is none,
// if the device follows no referral, or if the operator has published addresses: a balancer then chooses.
func (s *session) referralTo(takes func(placement.Node) bool) *pb.Referral {
	if !s.referable || len(s.cluster.View().Published) > 0 {
		return nil
	}
	now := s.survey.Load()
	nodes := slices.DeleteFunc(s.otherNodes(s.seat), func(n placement.Node) bool { return !takes(n) })
	crowded := func(n placement.Node) bool { return now.loads[n.ID].Fill > max(crowdedFill, now.meanFill+unevenFill) }
	nodes = append(slices.DeleteFunc(slices.Clone(nodes), crowded), slices.DeleteFunc(nodes, func(n placement.Node) bool { return !crowded(n) })...)
	if len(nodes) == 0 {
		return nil
	}
	return &pb.Referral{Addresses: addressesOf(nodes[:min(len(nodes), mostNamed)])}
}

func (g *Gateway) hasRoom(n placement.Node) bool {
	there := g.survey.Load().loads[n.ID]
	return there.Open && there.Fill < fullFill
}

// takeRoom makes a request count as live. If there is no room here, but there is elsewhere, it refers the device before it refuses.
func (s *session) takeRoom(keptBytes int64) error {
	stopping := s.stopping.Load()
	var elsewhere *pb.Referral
	if stopping || s.budgets.LiveFill() >= fullFill {
		elsewhere = s.referralTo(s.hasRoom)
	}
	var err error
	switch {
	case stopping:
		err = errStopping
	case elsewhere != nil:
		err = s.ticket.GoLiveOrElsewhere(keptBytes)
	default:
		err = s.ticket.GoLiveKeeping(keptBytes)
	}
	if err != nil && elsewhere != nil {
		_ = s.reply.frame(wire.Referral, elsewhere) // the error stays in the reply
	}
	return err
}

// refer sends a referral with the next round.
func (l *liveReply) refer(to *pb.Referral) {
	l.mu.Lock()
	l.queue.due, l.queue.referral = true, to
	l.mu.Unlock()
	l.crowd.senders.wake(l)
}

// sendAway ends a reply, after time to follow the referral if there is one.
func (l *liveReply) sendAway(to *pb.Referral, cause error) {
	if to == nil {
		l.end(cause)
		return
	}
	l.refer(to)
	time.AfterFunc(referralGrace, func() { l.end(cause) })
}

// HandOver moves the live replies to other nodes, at a pace that those can take, and lets no more go live.
// It returns once they have gone, or at once if no node has room.
func (g *Gateway) HandOver(ctx context.Context) {
	g.stopping.Store(true)
	if g.crowd.size() == 0 {
		return
	}
	g.takeSurvey(ctx)
	replies := g.crowd.all()
	rate := movesPerCore * cores.All * placement.Count(g.cluster.View().Nodes, g.hasRoom)
	var window time.Duration
	if rate > 0 {
		window = min(time.Second*time.Duration(len(replies))/time.Duration(rate), longestHandOver)
	}
	for i, l := range replies {
		time.AfterFunc(window*time.Duration(i)/time.Duration(len(replies)), func() { l.sendAway(l.referralOnStop(), errStopping) })
	}
	ctx, cancel := context.WithTimeout(ctx, window+referralGrace)
	defer cancel()
	for g.crowd.size() > 0 && slices.ContainsFunc(g.cluster.View().Nodes, g.hasRoom) && loops.Sleep(ctx, 20*time.Millisecond) {
	}
}

// referralOnStop may name a balancer, which no longer finds this node.
func (l *liveReply) referralOnStop() *pb.Referral {
	if published := l.cluster.View().Published; l.referable && len(published) > 0 {
		return &pb.Referral{Addresses: []string{published[rand.N(len(published))]}}
	}
	return l.referralTo(l.hasRoom)
}
