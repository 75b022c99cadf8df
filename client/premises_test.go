package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestEditOfAFailedCreateSparesTheOldRecordThatHasMoved(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := newApp(t, configFor(site, "ana"), north, south).sync()
	ana.apply(client.Delete(seventeen)).apply(client.Put(seventeen, client.Fields{"job": "new"}).At("p")).apply(addHours(5))
	officeMoves(site, "north", "south").Write("south", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "crew", "4"))
	ana.sync().want(inTheSouth, `problem p {"crew":4,"hours":10}`)
}

// Each of the two calls fails through another record.
func TestEditOfAFailedCreateSparesTheOldRecordThatHasStayed(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	a, b := order("north", "a"), order("north", "b")
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(a, client.Fields{}), client.Put(b, client.Fields{})).sync()
	ana.apply(client.Delete(seventeen), client.Patch(a, client.Fields{"n": 1}))
	ana.apply(client.Put(seventeen, client.Fields{"job": "new"}).At("p"), client.Patch(b, client.Fields{"n": 1})).apply(addHours(5))
	newApp(t, configFor(site, "ben"), north).sync().apply(client.Delete(a), client.Delete(b)).sync()
	ana.sync()
	wantHours(t, site, "10")
}

func TestFollowedCallFailsWithItsMoveAfterARestore(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south, east)
	restore := site.BackUp()
	ana.apply(client.Move(seventeen, "south")).sync().apply(client.Patch(inTheSouth, client.Fields{"status": "done"}))
	officeMoves(site, "south", "east")
	ana.sync().wantProblems()

	site = officeMoves(restore(), "north", "east")
	ana = ana.as(only(site, "ana")).sync()
	ana.wantParked("null", `{"status":"done"}`)
	wantListed(t, site, map[string]int{`"author":"ana"`: 2, `"move"`: 1, "done": 1})
	ana.want(order("east", 17), `problem p {"status":"open"}`)
}

func TestFollowedCallFailsWithItsConditionAfterARestore(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south, east)
	restore := site.BackUp()
	ana.apply(addHours(1).If(client.Fields{"status": "open"})).sync().apply(addHours(5))
	officeMoves(site, "north", "south")
	ana.sync().wantProblems()

	site = restore()
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "status", `"closed"`))
	ana.as(only(site, "ana")).sync().wantParked(`{"hours":1}`, `{"hours":5}`)
	wantInDoubt(t, site, 2)
}

// The original has seen the move fail, and the patch with it. By the time that the clone syncs, the record is in the move's target.
func TestCloneParksAnEditInTheTargetOfAParkedMove(t *testing.T) {
	t.Parallel()
	site, original, _ := pair(t, north, south, east)
	config := configFor(site, "ana")
	original.apply(client.Move(seventeen, "south")).apply(client.Patch(inTheSouth, client.Fields{"status": "done"}))
	clone := original.clone(config)
	officeMoves(site, "north", "east")
	original = reopen(t, original.path, config).sync()
	original.wantProblems(`conflict moved null null`, `rejected aborted {"status":"done"} null`)
	officeMoves(site, "east", "south")

	clone.apply(client.Put(order("north", 18), client.Fields{})).sync()
	clone.wantProblems(`parked sequence_reused null null`, `parked sequence_reused {"status":"done"} null`)
	original.sync().want(inTheSouth, `problem p {"status":"open"}`)
}

// Ben's last call is made on the record in the south, while his first is still queued for the north.
func TestCallMadeAfterItsPremiseHasFollowedTheRecordFailsWithIt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	proxy, config := site.NewProxy(), configFor(site, "ana")
	tablet := newApp(t, config, north, south).sync().apply(addHours(1).If(client.Fields{"hours": 10})).as(configFor(site, "ben"))
	tablet.apply(addHours(5))
	officeAdds(site, "100")
	officeMoves(site, "north", "south")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requests atomic.Int32
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		if requests.Add(1) > 1 {
			cancel()
			devicetest.Cut(w, nil)
		}
		_, _ = w.Write(forward())
	})
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	tablet = tablet.as(config)
	if tablet.Sync(ctx) == nil {
		t.Fatal("the call that followed was answered")
	}
	tablet = tablet.as(configFor(site, "ben")).apply(client.Add(inTheSouth, client.Fields{"hours": 7})).returnsTo(site, "ana").returnsTo(site, "ben")
	tablet.wantProblems(`rejected precondition_failed {"hours":1} null`, `rejected aborted {"hours":5} null`, `rejected aborted {"hours":7} null`)
}
