package device_test

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// roamers are records that keep changing groups, and count their moves.
type roamers struct {
	site   *devicetest.Site
	random *rand.Rand
	moves  [12]int
}

func newRoamers(t *testing.T, seed uint64) *roamers {
	r := &roamers{site: devicetest.NewSite(t, 1), random: rand.New(rand.NewPCG(seed, 0))}
	load(r.site, orders, 200, 500)
	for i := range r.moves {
		r.site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, fmt.Sprint("roamer", i), r.place(), "n", "0", "own", "0"))
	}
	for i := 1; i < 10; i++ {
		r.site.Split(orders, fmt.Sprint("p", i))
	}
	return r
}

func (r *roamers) place() string { return fmt.Sprint("p", r.random.IntN(10)) }

// stir moves some roamers, and rewrites so many other records.
func (r *roamers) stir(others int) {
	var edits []*pb.Edit
	for range 3 {
		i := r.random.IntN(len(r.moves))
		r.moves[i]++
		edits = append(edits, edit(pb.Edit_PATCH, orders.Type, fmt.Sprint("roamer", i), r.place(), "n", strconv.Itoa(r.moves[i])))
	}
	for range others {
		i := r.random.IntN(200)
		edits = append(edits, devicetest.Noise(orders.Type, fmt.Sprint("r", i), fmt.Sprint("p", i%10), 500))
	}
	r.site.Write(orders.Region, edits...)
}

// The link drops every 15 kB, and records change groups at each drop. A sync may be given up there, and the store opened again.
// What a ready tablet shows after any commit is what it would show after a kill, a full disk or another error.
func TestRecordsThatKeepChangingGroupsNeverVanishOrGoBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r, stop := newRoamers(t, seed), new(stopper)
			var tab *tablet
			var least [len(r.moves)]int
			added, drops := 0, 0
			look := func() {
				if !tab.Groups(orders).Ready(device.Need{}) {
					return
				}
				shown := map[string]record.Body{}
				for key, body := range tab.shown(orders) {
					shown[key.ID()] = record.Body(body)
				}
				for i := range least {
					n, err := strconv.Atoi(string(shown[fmt.Sprint("roamer", i)].Get("n").Value))
					if err != nil || n < least[i] {
						t.Fatalf("after %d drops, roamer %d has gone from move %d to %d: %v", drops, i, least[i], n, err)
					}
					least[i] = n
				}
				if own := string(shown["roamer0"].Get("own").Value); own != strconv.Itoa(added) {
					t.Fatalf("%d adds show as %s", added, own)
				}
			}
			config := r.site.Config("ana")
			config.Dial = (&devicetest.Link{Allow: func(string) (int, int, error) { return 15_000, 0, nil }}).Dial
			config.Observer.Commit = func(*device.Commit) { look() }
			config.Observer.Failure = func(address string, cause error) {
				if drops++; drops > 1000 {
					t.Fatal("the syncs do not finish")
				}
				r.stir(2)
				switch r.random.IntN(12) {
				case 0:
					r.site.Merge(orders, r.place())
				case 1:
					r.site.Split(orders, r.place())
				case 2, 3:
					stop.failure(address, cause)
				}
			}
			tab = newTablet(t, config, orders)
			for range 8 {
				before := r.moves
				for !stop.attempt(r.site.Ctx, tab) {
					must(t, tab.store.Close())
					tab, before = open(t, tab.path, config), r.moves
					look()
				}
				for i := range least {
					least[i] = max(least[i], before[i])
				}
				if look(); !tab.Groups(orders).Ready(device.Need{}) || len(tab.shown(orders)) != 200+len(least) {
					t.Fatalf("a sync has ended with %d records", len(tab.shown(orders)))
				}
				_, err := tab.store.Enqueue(orders.Region, edit(pb.Edit_ADD, orders.Type, "roamer0", "", "own", "1"))
				must(t, err)
				added++
				r.stir(80)
			}
		})
	}
}

// A commit is all that a kill or a full disk can come between.
func TestARecordShowsBetweenTheCommitsOfLargeGroups(t *testing.T) {
	t.Parallel()
	site := threeGroups(t)
	var tab *tablet
	commits := 0
	config := site.Config("ana")
	newTab := newTablet(t, config, orders)
	newTab.sync(site.Ctx)
	config.Observer.Commit = func(*device.Commit) {
		if commits++; tab.field(orders, "a", "n") != "1" {
			t.Errorf("the record is gone after commit %d", commits)
		}
	}
	tab = open(t, newTab.backUp()(), config)
	site.Write(orders.Region, replace("a", "c"), edit(pb.Edit_DELETE, orders.Type, "c", ""), devicetest.Noise(orders.Type, "large", "a", 3<<20))
	tab.sync(site.Ctx)
	tab.sameAsFresh(site, orders)
}

func TestOwnNewRecordShowsWhileAnotherMovesIt(t *testing.T) {
	t.Parallel()
	site, stop := threeGroups(t), new(stopper)
	proxy, config := site.NewProxy(), site.Config("ana")
	config.Dial, config.TLS, config.Observer.Failure = proxy.Dial, proxy.TLS(), stop.failure
	var tab *tablet
	created := false
	config.Observer.Commit = func(*device.Commit) {
		if created && tab.field(orders, "own", "n") != "1" {
			t.Error("the tablet's own record has vanished")
		}
	}
	tab = newTablet(t, config, orders)
	tab.sync(site.Ctx)
	_, err := tab.store.Enqueue(orders.Region, edit(pb.Edit_PUT, orders.Type, "own", "a", "n", "1"))
	must(t, err)
	created = true
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		at, _ := findFrame(t, reply, wire.TableStart)
		devicetest.Cut(w, reply[:at])
	})
	stop.attempt(site.Ctx, tab)
	site.Write(orders.Region, replace("own", "c"))
	proxy.Pass()
	tab.sync(site.Ctx)
	tab.sameAsFresh(site, orders)
}

// findFrame returns where a reply's first frame of a kind starts and ends. No part may come before it.
func findFrame(t *testing.T, reply []byte, kind wire.Kind) (start, end int) {
	source := bytes.NewReader(reply)
	for r := bufio.NewReader(source); ; start = end {
		found, _, err := wire.ReadFrame(r)
		if err != nil {
			t.Errorf("the reply has no frame of kind %d", kind)
			return 0, 0
		}
		if end = len(reply) - source.Len() - r.Buffered(); found == kind {
			return start, end
		}
	}
}

// withStart returns a reply whose first TableStart has been changed.
func withStart(t *testing.T, reply []byte, change func(*pb.TableStart)) []byte {
	from, to := findFrame(t, reply, wire.TableStart)
	var start pb.TableStart
	_, payload, _ := wire.ReadFrame(bufio.NewReader(bytes.NewReader(reply[from:to])))
	must(t, proto.Unmarshal(payload, &start))
	change(&start)
	changed, _ := wire.AppendFrame(bytes.Clone(reply[:from]), wire.TableStart, &start)
	return append(changed, reply[to:]...)
}

// Such a node does not say that it follows records, so the tablet brings the table to one position.
func TestATableIsLevelledAfterAnOlderNodeLeftGroupsBehind(t *testing.T) {
	t.Parallel()
	site := threeGroups(t)
	site.Write(orders.Region, devicetest.Noise(orders.Type, "large", "b", 100_000))
	proxy, config := site.NewProxy(), site.Config("ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var requests atomic.Int64
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := withStart(t, forward(), func(start *pb.TableStart) { start.FollowsRecords, start.Goals, start.AllGoals = false, nil, false })
		site.Write(orders.Region, edit(pb.Edit_ADD, orders.Type, "a", "", "n", "1"))
		if requests.Add(1) == 1 {
			devicetest.Cut(w, reply[:len(reply)/2])
		}
		_, _ = w.Write(reply)
	})
	tab := newTablet(t, config, orders)
	tab.sync(site.Ctx)
	groups := tab.Groups(orders)
	for _, g := range groups {
		if g.Position != groups[0].Position || g.Early {
			t.Fatalf("the sync has ended with %+v", groups)
		}
	}
}
