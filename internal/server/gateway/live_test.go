package gateway_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	sharedPlans = "grouplog_live_shared_plans_total"
	ownRounds   = "grouplog_live_own_rounds_total"
	// Without heartbeats, only a change can bring a round.
	rareHeartbeats = wire.HeartbeatHeader + ": 1800000\r\n"
)

var cables = &pb.TableRequest{Region: "east", Type: "cable"}

func (n *node) metric(i int, name string) (value float64) {
	response := must(n.cluster.Admin().At(n.cluster.Addrs()[i]).Do(n.Context(), http.MethodGet, "/metrics", nil))
	defer response.Body.Close()
	_, line, _ := strings.Cut(string(must(io.ReadAll(response.Body))), "\n"+name+" ")
	must(fmt.Sscan(line, &value))
	return value
}

func (n *node) allReach(readers []*reader, position uint64) {
	n.Helper()
	for i, r := range readers {
		if err := r.reach(len(r.versions)-1, position); err != nil {
			n.Fatalf("reader %d: %v", i, err)
		}
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}

func TestAChangeIsPlannedOnceForAllItsReaders(t *testing.T) {
	t.Parallel()
	n := startNodeWith(t, localcluster.Options{Nodes: 1, Relays: 1})
	const each, writes = 40, 10
	var readers []*reader
	for i := range 2 * each {
		var tables []*pb.TableRequest
		for range i * 2 { // the table's number takes no bytes, one or two
			tables = append(tables, cables)
		}
		readers = append(readers, must(n.follow(n.dial(i%2), auth.Claims{Device: fmt.Sprint(i)}, rareHeartbeats, append(tables, poles[0])...)))
	}
	for i := range writes {
		n.allReach(readers, n.write(poles[0], fmt.Sprint(i), random(100)))
	}
	for i := range 2 {
		if plans, rounds := n.metric(i, sharedPlans), n.metric(i, ownRounds); plans < writes || plans > 4*writes || rounds > 0 {
			t.Errorf("node %d made %v shared plans and %v other rounds for %d writes", i, plans, rounds, writes)
		}
	}
}

func TestAReaderThatStallsHoldsUpNobodyAndMissesNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := startNode(t)
	var tables []*pb.TableRequest // so many that no region's changes have to gather
	for i := range 99 {
		tables = append(tables, &pb.TableRequest{Region: fmt.Sprint("r", i), Type: "pole"})
	}
	tables = append(tables, poles[0])
	stalled := must(n.follow(n.dial(0), auth.Claims{Device: "stalled"}, rareHeartbeats, tables...))
	quick := must(n.follow(n.dial(0), auth.Claims{Device: "quick"}, rareHeartbeats, tables...))
	positions := make([]uint64, len(tables))
	for i := range 300 { // more than sockets buffer
		table := i % len(tables)
		positions[table] = n.write(tables[table], "a", random(40_000))
		_ = must(0, quick.reach(table, positions[table]))
	}
	for table, position := range positions {
		_ = must(0, stalled.reach(table, position))
	}
	both := []*reader{stalled, quick}
	if n.metric(0, ownRounds) == 0 {
		t.Error("the node kept every update for the stalled reader")
	}
	n.allReach(both, n.write(poles[0], "a", random(100_000))) // too large to share
	n.allReach(both, n.write(poles[0], "a", nil))
}

func TestALiveReplyGetsNoChangeOnceItsTokenIsBad(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := startNode(t)
	const lifetime = 5 * time.Second
	good := must(n.follow(n.dial(0), auth.Claims{Device: "good"}, rareHeartbeats, poles...))
	readers := map[string]*reader{
		wire.CodeRevoked:      must(n.follow(n.dial(0), auth.Claims{Device: "lost"}, rareHeartbeats, poles...)),
		wire.CodeTokenExpired: must(n.follow(n.dial(0), auth.Claims{Device: "former", Lifetime: lifetime}, rareHeartbeats, poles...)),
	}
	_ = must(0, n.cluster.Admin().Revoke(t.Context(), "lost"))
	time.Sleep(lifetime)
	n.allReach([]*reader{good}, n.write(poles[0], "a", nil))
	for code, r := range readers {
		if err := r.round(); err == nil || wire.RefusalFor(err).Code != code || r.versions[0] != 0 {
			t.Errorf("want %s, got version %d and %v", code, r.versions[0], err)
		}
	}
}

func TestLiveRepliesOutlastChangesOfLeadersAndMembers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := startNodeWith(t, localcluster.Options{Nodes: 4, Relays: 1, Copies: 3})
	c := n.cluster
	readers := []*reader{
		must(n.follow(n.dial(0), auth.Claims{Device: "ana"}, rareHeartbeats, poles...)),
		must(n.follow(n.dial(4), auth.Claims{Device: "ben"}, rareHeartbeats, poles...)),
	}
	must(c.Add(t.Context(), false))
	added := time.Now()
	// A reply that had to learn of the new node would have been ended within that time.
	for i := 0; i < 3 || time.Since(added) < 20*time.Second; i++ {
		_ = must(0, c.WaitSettled(t.Context()))
		n.allReach(readers, n.write(poles[0], "a", random(10)))
		_ = must(0, c.Kill(1+i%3))
		n.allReach(readers, n.write(poles[0], "a", random(10)))
		_ = must(0, c.Start(1+i%3))
	}
}

func TestLiveRepliesOnDeadLinksDoNotLockTheirDeviceOut(t *testing.T) {
	t.Parallel()
	n := startNode(t)
	var readers []*reader
	for i := range 200 { // none of them is closed, as after a change of network
		r, err := n.follow(n.dial(0), auth.Claims{Device: "ana"}, rareHeartbeats, poles...)
		if err != nil {
			t.Fatalf("reply %d: %v", i, err)
		}
		readers = append(readers, r)
	}
	if err := readers[0].round(); wire.RefusalFor(err).Code != wire.CodeOverloaded {
		t.Errorf("the oldest got %v", err)
	}
	n.allReach(readers[len(readers)-8:], n.write(poles[len(poles)-1], "1", random(10)))
}

func TestALiveReplyIsToldWhenItsNodeIsCutOff(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := startNodeWith(t, localcluster.Options{})
	r := must(n.follow(n.dial(0), auth.Claims{Device: "ana"}, rareHeartbeats, poles...))
	_, _ = must(0, n.cluster.Kill(1)), must(0, n.cluster.Kill(2))
	if refusal, _ := r.round().(*wire.Refusal); refusal == nil || refusal.Code != wire.CodeUnavailable { //nolint:errorlint // it is not wrapped
		t.Errorf("got %v", refusal)
	}
}

func TestAFullNodeShedsLiveRepliesSlowlyToEmptyOnes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := startNodeWith(t, localcluster.Options{Memory: "64MiB"})
	devices := int(n.metric(0, `grouplog_budget_size{budget="live"}`)) * 6 / 10
	var dropped atomic.Int64
	causes := make(chan error, devices)
	for i := range devices {
		r := must(n.follow(n.dial(0), auth.Claims{Device: fmt.Sprint(i)}, rareHeartbeats, poles...))
		go func() {
			causes <- r.round()
			dropped.Add(1)
		}()
	}
	if err := <-causes; !strings.Contains(fmt.Sprint(err), "other nodes have more room") {
		t.Fatalf("the first reply ended with %v", err)
	}
	time.Sleep(time.Second)
	if int(dropped.Load()) > devices/10 {
		t.Errorf("%d of %d were sent away at once", dropped.Load(), devices)
	}
}
