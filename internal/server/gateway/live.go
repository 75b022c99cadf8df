package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const (
	// liveGather lets changes that come close together share a round.
	liveGather = 100 * time.Millisecond
	// livePoll is how often a peer is asked about tables that this node does not hold.
	livePoll = 500 * time.Millisecond
	// liveWait is how long a round waits for memory before it refuses its tables, and liveRetry when it then tries them again.
	liveWait, liveRetry = 30 * time.Second, 2 * time.Second
	// claimsFactor is the memory of a token's claims and scopes, decoded, for each byte.
	claimsFactor = 8
	// renewalSpread keeps the live replies that a change of roster ends from all coming back at once.
	renewalSpread = 3 * time.Second
)

// Only a reply's start can tell a device of new CAs and addresses, and one that never reconnected would be shut out by them.
var errRosterChanged = wire.Refuse(wire.CodeUnavailable, "the cluster's addresses or keys have changed: connect again to learn them")

// follow sends the tables again whenever one changes. The cursors live only as long as the connection.
func (s *session) follow(ctx context.Context, numbers []int) error {
	wake := make(chan struct{}, 1)
	// A quiet round now and then passes a barrier, and so tells the device if this node has been cut off.
	// It comes just before the heartbeat would, and takes its place.
	_, idle := heartbeats(s.http)
	s.reply.setHeartbeat(idle)
	watches := make([]func(), len(numbers))
	defer func() {
		for _, stop := range watches {
			if stop != nil {
				stop()
			}
		}
	}()
	for {
		next := idle - idle/16
		if all, err := s.watchHeld(numbers, watches, wake); err != nil {
			return err
		} else if !all {
			next = livePoll
		}
		if s.postponed.Swap(false) {
			next = min(next, liveRetry)
		}
		if err := s.awaitRound(ctx, wake, next); err != nil {
			return err
		}
		if err := s.grant.CheckExpiry(); err != nil {
			return err
		}
		s.lanes = nil
		if err := s.round(ctx, numbers, true); err != nil {
			return err
		}
		if err := s.goLive(); err != nil { // it may hold more cursors now
			return err
		}
	}
}

// watchHeld starts a watch, and notes how to stop it, on each table that this node has come to hold. It reports whether it holds all.
// Replicas come and go, so it is asked before every round.
func (s *session) watchHeld(numbers []int, watches []func(), wake chan struct{}) (all bool, _ error) {
	all = true
	for i, n := range numbers {
		table := s.request.Tables[n]
		id := s.router.ShardOf(table.Region)
		if !s.host.Holds(id) {
			all = false
		} else if watches[i] == nil {
			local, err := s.router.Local(id)
			if err != nil {
				return false, err
			}
			watches[i] = local.Watch(record.Table{Region: table.Region, Type: table.Type}, wake)
			loops.Signal(wake) // for what changed before the watch began
		}
	}
	return all, nil
}

// awaitRound waits for a change, or for so long. A device may have asked for half an hour, so the roster is looked at meanwhile.
func (s *session) awaitRound(ctx context.Context, wake <-chan struct{}, left time.Duration) error {
	for ; left > 0; left -= idleHeartbeat {
		if !s.told.stillHolds(s.cluster) {
			loops.Sleep(ctx, rand.N(renewalSpread))
			return errRosterChanged
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-wake:
			time.Sleep(liveGather)
			return nil
		case <-time.After(min(left, idleHeartbeat)):
		}
	}
	return nil
}

// goLive charges the reply for all that it keeps between rounds.
func (s *session) goLive() error {
	kept := proto.Size(s.request) + len(s.request.UploadsTo)*nameBytes + len(s.request.Codecs)*packedFactor + len(s.grant.ClaimsJSON)*claimsFactor
	for _, table := range s.request.Tables {
		kept += tableBytes + (len(table.Needs)+len(table.Cursors)+len(table.Staged)+len(table.Summaries))*cursorBytes + len(table.Models)*packedFactor
	}
	for name, values := range s.http.Header {
		for _, value := range values {
			kept += len(name) + len(value)
		}
	}
	return s.ticket.GoLiveKeeping(int64(kept + len(s.http.RequestURI)))
}
