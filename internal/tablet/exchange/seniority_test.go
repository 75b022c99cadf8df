package exchange

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
)

func TestSeniorityCountsFromTheFirstRefusalOfAnOverload(t *testing.T) {
	var s seniority
	start := time.Now()
	expect := func(at time.Duration, want string) {
		t.Helper()
		if got := s.claim(syncHeader, start.Add(at)).Get(wire.WaitedHeader); got != want {
			t.Errorf("after %v it claims %q, not %q", at, got, want)
		}
	}
	expect(0, "")
	s.sentAway(start)
	s.sentAway(start.Add(time.Minute))
	expect(150*time.Second, "150")
	expect(time.Hour, "")
	s.sentAway(start.Add(time.Hour))
	expect(time.Hour+time.Second, "1")
}

func TestAClientThatHasJustLostALiveReplyStandsBeforeOthers(t *testing.T) {
	start := time.Now()
	s := seniority{heardLive: start}
	soon, later := start.Add(10*time.Second), start.Add(time.Hour)
	if s.claimed(soon) != overloadEnds || s.waited(soon) != 0 || s.claimed(later) != 0 {
		t.Errorf("it claims %v having waited %v, and %v an hour later", s.claimed(soon), s.waited(soon), s.claimed(later))
	}
}
