package client_test

import (
	"bufio"
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnAbsentUsersLostCallCanBeWithdrawnAndMadeAgain(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	without := site.BackUp()
	tablet.apply(addHours(5)).sync()
	with := site.BackUp()

	site = without()
	tablet = tablet.as(only(site, "ben"))
	must(t, tablet.Sync(t.Context()))
	if err := tablet.apply(addHours(1)).Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Fatal(err)
	}
	calls, err := tablet.Unsaved()
	if err != nil || len(calls) != 2 || calls[0].Sent {
		t.Fatalf("%+v, %v", calls, err)
	}
	must(t, tablet.Withdraw(calls[0].ID))
	problem := tablet.sync().wantProblems(`rejected lost_by_restore {"hours":5} null`)[0]
	must(t, tablet.Resolve(problem.ID, problem.Edit))

	// It counts once if its author returns after all, and with a backup that holds it.
	for _, next := range []func() *devicetest.Site{func() *devicetest.Site { return site }, with} {
		site := next()
		for _, user := range []string{"ben", "ana"} {
			tablet = tablet.as(only(site, user)).sync()
			tablet.want(seventeen, `synced p {"hours":6,"status":"open"}`)
		}
	}
}

func TestALostMoveIsWithdrawnOnlyAfterTheCallsBehindIt(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north, south)
	restore := site.BackUp()
	tablet.apply(client.Move(seventeen, "south")).sync().apply(client.Patch(order("south", 17), client.Fields{"hazard": "gas"})).sync()
	tablet = tablet.as(only(restore(), "ben"))
	must(t, tablet.Sync(t.Context()))
	calls, err := tablet.Unsaved()
	if err != nil || len(calls) != 2 || !errors.Is(tablet.Withdraw(calls[0].ID), client.ErrSent) {
		t.Fatalf("%+v, %v", calls, err)
	}
	must(t, errors.Join(tablet.Withdraw(calls[1].ID), tablet.Withdraw(calls[0].ID)))
	tablet.sync().wantProblems(`rejected lost_by_restore {"hazard":"gas"} null`, "rejected lost_by_restore null null")
}

func TestASavedEditIsNotOfferedAgainByTheHeirOfItsAuthorsLogin(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"", "lopez"} { // by which the app knows the heir
		for _, heirCameBefore := range []bool{false, true} {
			site := siteWithHours(t)
			user := func(uid, login, name string) client.Config {
				config := oktaUser(t, site, uid, login)
				config.User, config.Dial = name, site.Dial
				return config
			}
			a := newApp(t, user("00u1", "lopez", "lopez"), north).sync().apply(addHours(1)).sync()
			restore := site.BackUp()
			a.apply(addHours(100)).sync()
			if heirCameBefore {
				a = a.as(user("00u2", "lopez", name)).sync().apply(addHours(1000)).sync()
			}
			site = restore()
			a = a.as(user("00u2", "lopez", name)).sync()
			if !heirCameBefore {
				a.apply(addHours(1000)).sync()
			}
			lost := a.wantProblems(`parked author_unknown {"hours":100} null`)[0]
			wantHours(t, site, "1011")
			a = a.as(user("00u1", "diaz", ""))
			must(t, a.Resolve(lost.ID, lost.Edit))
			a.sync().wantProblems()
			wantHours(t, site, "1111")
		}
	}
}

// A recovery may have kept such an edit in its record, and only the answer keeps it from showing twice.
func TestTheRecordOfAnAbsentUsersLostEditIsAskedAfterAheadOfItsTable(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	restore := site.BackUp()
	tablet.apply(addHours(5)).sync()
	site = restore()
	var asked atomic.Bool
	proxy := site.NewProxy()
	proxy.Rewrite = func(body []byte) []byte {
		var request pb.SyncRequest
		_, payload, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(body)))
		if err != nil || proto.Unmarshal(payload, &request) != nil || request.Epoch == 1 {
			return body
		}
		if asked.Store(asked.Load() || len(request.Locate) > 0); len(request.Tables) > 0 && !asked.Load() {
			t.Error("the table is asked for first")
		}
		return body
	}
	must(t, tablet.through(proxy, only(site, "ben"), func(int32) {}).Sync(t.Context()))
	if !asked.Load() {
		t.Error("the record is never asked after")
	}
}

// askedAhead syncs as Ben with a restored site, and returns the records that are asked after before any table is asked for.
func (a *app) askedAhead(site *devicetest.Site) map[string]bool {
	var mu sync.Mutex
	asked, tables := map[string]bool{}, false
	proxy := site.NewProxy()
	proxy.Rewrite = func(body []byte) []byte {
		var request pb.SyncRequest
		_, payload, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(body)))
		mu.Lock()
		defer mu.Unlock()
		if err == nil && proto.Unmarshal(payload, &request) == nil && request.Epoch != 1 && !tables {
			for _, ref := range request.Locate {
				asked[ref.Region+"/"+ref.Id] = true
			}
			tables = len(request.Tables) > 0
		}
		return body
	}
	must(a.t, a.through(proxy, only(site, "ben"), func(int32) {}).Sync(a.t.Context()))
	mu.Lock()
	defer mu.Unlock()
	return asked
}

// Only the server knows whether a recovery has kept a lost add in its record, on which it must then not be shown again.
func TestAllRecordsOfAnAbsentUsersLostEditsAreAskedAfterAheadOfTheirTable(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north)
	var puts, adds []client.Edit
	for i := range 2*wire.MaxLocated + 1 {
		puts, adds = append(puts, client.Put(order("north", 100+i), client.Fields{})), append(adds, client.Add(order("north", 100+i), client.Fields{"hours": 5}))
	}
	tablet.apply(puts...).sync()
	restore := site.BackUp()
	if asked := tablet.apply(adds...).sync().askedAhead(restore()); len(asked) != len(adds) {
		t.Errorf("%d of %d records are asked after", len(asked), len(adds))
	}
}

func TestALostEditThatHadFollowedItsRecordIsAskedAfterWhereItWasSaved(t *testing.T) {
	t.Parallel()
	site, tablet, _ := pair(t, north, south)
	restore := site.BackUp()
	tablet.apply(addHours(5))
	officeMoves(site, "north", "south")
	if asked := tablet.sync().askedAhead(restore()); !asked["south/17"] {
		t.Errorf("only %v are asked after", asked)
	}
}
