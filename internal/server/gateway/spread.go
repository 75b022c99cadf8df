package gateway

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

const (
	fillMethod   = "live-fill"
	spreadPeriod = 5 * time.Second
	// A node sheds live replies if they fill over crowdedFill of its room, and unevenFill more than on the average node.
	// Below that a device is better off where it is, which is mostly its home region's leader.
	crowdedFill, unevenFill = 0.5, 0.1
	// shedShare of them go in each period.
	shedShare = 0.02
)

var errCrowded = wire.Refuse(wire.CodeUnavailable, "other nodes have more room for live replies: connect to one of them")

func (g *Gateway) tellFill(context.Context, peer.NodeID, []byte) ([]byte, error) {
	return strconv.AppendFloat(nil, g.budgets.LiveFill(), 'g', -1, 64), nil
}

// spread sends a few devices away from a node that is much fuller than the others, as it is after they have been down.
func (g *Gateway) spread(ctx context.Context) {
	fill := g.budgets.LiveFill()
	if fill <= crowdedFill || fill <= g.meanFill(ctx)+unevenFill {
		return
	}
	replies := g.crowd.all()
	for _, l := range replies[:int(math.Ceil(shedShare*float64(len(replies))))] {
		time.AfterFunc(rand.N(spreadPeriod), func() { l.end(errCrowded) })
	}
}

// meanFill is over this node and the active ones that answer.
func (g *Gateway) meanFill(ctx context.Context) float64 {
	ctx, cancel := context.WithTimeout(ctx, spreadPeriod)
	defer cancel()
	sum, count := g.budgets.LiveFill(), 1.0
	for _, node := range g.cluster.View().Nodes {
		if !node.ServesTablets() || node.ID == g.transport.Self() || !g.transport.Alive(node.ID) {
			continue
		}
		answer, _ := g.transport.Call(ctx, node.ID, fillMethod, nil) // after a failure there is nothing to parse
		if fill, err := strconv.ParseFloat(string(answer), 64); err == nil {
			sum, count = sum+fill, count+1
		}
	}
	return sum / count
}
