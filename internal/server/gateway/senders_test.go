package gateway

import (
	"slices"
	"testing"
)

func TestAHeartbeatOvertakesTheUpdatesThatWait(t *testing.T) {
	t.Parallel()
	g := &Gateway{crowd: new(crowd)}
	replies := make([]*liveReply, 1000)
	for i := range replies {
		replies[i] = &liveReply{session: &session{Gateway: g}}
	}
	s, last := &g.crowd.senders, replies[len(replies)-1]
	s.wake(replies...)
	last.beat()
	var sent []*liveReply
	for len(s.queue) > 0 {
		sent = append(sent, s.take(make([]*liveReply, sendsAtOnce))...)
	}
	if sent[0] != last || !slices.Equal(sent[1:], replies) {
		t.Errorf("the heartbeat was number %d of %d sends", slices.Index(sent, last), len(sent))
	}
}
