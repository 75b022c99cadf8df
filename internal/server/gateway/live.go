package gateway

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	// liveGather lets changes that come close together share a round.
	liveGather = 100 * time.Millisecond
	// livePoll is how often a peer is asked about tables that this node does not hold.
	livePoll = 500 * time.Millisecond
)

// follow sends the tables again whenever one changes. The cursors live only as long as the connection.
func (s *session) follow(ctx context.Context, numbers []int) error {
	wake := make(chan struct{}, 1)
	wake <- struct{}{} // for what changed before the watch began
	// A quiet round now and then passes a barrier, and so tells the device if this node has been cut off.
	// It comes just before the heartbeat would, and takes its place.
	_, idle := heartbeats(s.http)
	period := idle - idle/16
	for _, n := range numbers {
		table := s.request.Tables[n]
		id := s.router.ShardOf(table.Region)
		if !s.host.Holds(id) {
			period = livePoll
			continue
		}
		local, err := s.router.Local(id)
		if err != nil {
			return err
		}
		defer local.Watch(record.Table{Region: table.Region, Type: table.Type}, wake)()
	}
	s.reply.setHeartbeat(idle)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-wake:
			time.Sleep(liveGather)
		case <-time.After(period):
		}
		if err := s.grant.CheckExpiry(); err != nil {
			return err
		}
		s.lanes = nil
		if err := s.round(ctx, numbers, true); err != nil {
			return err
		}
		if err := s.ticket.GoLive(); err != nil { // it may have been a bulk download for that round
			return err
		}
	}
}
