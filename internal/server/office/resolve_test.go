package office

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

func recordAt(region, id string) string { return " /v1/tables/" + region + "/order/records/" + id }

// strandedAdd makes a record that has moved through these regions, and a conflict in the first that would add 1 to it. It returns the request that resolves that.
func (u user) strandedAdd(id string, regions ...string) (resolve string) {
	u.ok("PUT"+recordAt(regions[0], id), `{"fields":{"n":0}}`)
	for i, to := range regions[1:] {
		u.ok("POST"+recordAt(regions[i], id)+"/move", `{"to":"`+to+`"}`)
	}
	met := get[Receipt](u, "POST /v1/uploads", fmt.Sprintf(`{"region":%q,"edits":[{"op":"add","type":"order","id":%q,"fields":{"n":1}}]}`, regions[0], id))
	return "POST /v1/conflicts/" + regions[0] + "/" + met.Outcomes[0].Conflict.ID + "/resolve"
}

const keepLost, keepCurrent = `{"keep":"lost"}`, `{"keep":"current"}`

func TestLostValuesReachARecordThatHasMoved(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{})
	u := b.user(t, "desk", everything, everything)

	resolve := u.strandedAdd("1", "a", "b", "c")
	b.user(t, "local", everything, []string{"a/*", "b/*"}).refused("403 forbidden", resolve, keepLost)
	u.refused("412 precondition_failed", resolve, `{"keep":"lost","require_hash":"1"}`)
	u.ok("PATCH"+recordAt("c", "1"), `{"fields":{"n":"text"}}`)
	if status, reply := u.call(resolve, keepLost); status == http.StatusOK {
		t.Errorf("an add to text got %s", reply)
	}
	u.ok("PATCH"+recordAt("c", "1"), `{"fields":{"n":5}}`)
	u.ok(resolve, fmt.Sprintf(`{"keep":"lost","require_hash":"%s"}`, get[Record](u, "GET"+recordAt("c", "1"), "").Hash))
	u.refused("404 not_found", resolve, keepLost)
	u.shows(`{"n":6}`, "GET"+recordAt("c", "1"), "")

	resolve = u.strandedAdd("2", "a", "b")
	u.ok("DELETE"+recordAt("b", "2"), "")
	u.ok("PUT"+recordAt("b", "2"), `{"fields":{"n":7}}`)
	u.refused("409 impossible", resolve, keepLost)
	u.shows(`{"n":7}`, "GET"+recordAt("b", "2"), "")
	u.ok(resolve, keepCurrent)

	for round := range 6 {
		id := fmt.Sprint("raced-", round)
		resolve := u.strandedAdd(id, "a", "b")
		var rivals sync.WaitGroup
		var won, added atomic.Int32
		for i := range 6 {
			rivals.Go(func() {
				rival, choice := u, keepLost
				rival.node = i % b.Size()
				if i == 0 && round%2 == 0 {
					choice = keepCurrent
				}
				if status, _ := rival.call(resolve, choice); status == http.StatusOK {
					won.Add(1)
					if choice == keepLost {
						added.Add(1)
					}
				}
			})
		}
		rivals.Wait()
		if won.Load() != 1 {
			t.Errorf("%d resolutions succeeded", won.Load())
		}
		u.shows(fmt.Sprintf(`{"n":%d}`, added.Load()), "GET"+recordAt("b", id), "")
	}
	u.shows(`"conflicts":[]`, "GET /v1/conflicts", "")
}

func TestKeepingALostRowChangesOnlyWhatTheFileChanged(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1}).user(t, "desk", everything, everything)
	rows := sender.New(t.Context(), sender.Options{Options: u.access()})
	defer func() { u.check(rows.Close()) }()
	load := func(id, height string, overwrite bool) (resolve string) {
		fields := []*pb.Field{{Name: "height", Value: []byte(height)}, {Name: "kind", Value: []byte(`"wood"`)}}
		receipt, err := rows.Do("a", []*pb.Edit{{Type: "order", Id: id, Fields: fields, Import: &pb.Import{Overwrite: overwrite}}})
		u.check(err)
		for _, o := range receipt.Outcomes {
			resolve = "POST /v1/conflicts/a/" + o.Conflict.GetId() + "/resolve"
		}
		return resolve
	}
	for id, want := range map[string]string{
		"away": `{"finding":"rot","height":10,"kind":"steel"}`, "back": `{"finding":"rot","height":10,"kind":"steel"}`, "overwritten": `{"height":10,"kind":"wood"}`,
	} {
		load(id, "9", false)
		u.ok("PATCH"+recordAt("a", id), `{"fields":{"finding":"rot","kind":"steel"}}`)
		u.ok("POST"+recordAt("a", id)+"/move", `{"to":"b"}`)
		resolve, region := load(id, "10", id == "overwritten"), "b"
		if id != "away" {
			u.ok("POST"+recordAt("b", id)+"/move", `{"to":"a"}`)
			region = "a"
		}
		u.ok(resolve, keepLost)
		u.shows(want, "GET"+recordAt(region, id), "")
	}
	load("deleted", "9", false)
	u.ok("DELETE"+recordAt("a", "deleted"), "")
	resolve := load("deleted", "10", false)
	u.ok("PUT"+recordAt("a", "deleted"), `{"fields":{"finding":"rot"}}`)
	u.ok(resolve, keepLost)
	u.shows(`{"finding":"rot","height":10,"kind":"wood"}`, "GET"+recordAt("a", "deleted"), "")
}

// Each conflict is resolved until it is gone, while the other nodes crash.
func TestLostValuesReachAMovedRecordOnceThroughCrashes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	b := newBed(t, localcluster.Options{})
	u := b.user(t, "desk", everything, everything)
	var resolvers sync.WaitGroup
	var stop atomic.Bool
	for worker := range 12 {
		resolvers.Go(func() {
			id, from, to := fmt.Sprint(worker), fmt.Sprint("from-", worker), fmt.Sprint("to-", worker)
			u.ok("PUT"+recordAt(from, id), `{"fields":{"n":0}}`)
			u.ok("POST"+recordAt(from, id)+"/move", `{"to":"`+to+`"}`, "Idempotency-Key", id)
			adds := 0
			for ; !stop.Load(); adds++ {
				add := fmt.Sprintf(`{"region":%q,"edits":[{"op":"add","type":"order","id":%q,"fields":{"n":1}}]}`, from, id)
				met := get[Receipt](u, "POST /v1/uploads", add, "Idempotency-Key", fmt.Sprint(id, "-", adds))
				status, reply := u.call("POST /v1/conflicts/"+from+"/"+met.Outcomes[0].Conflict.ID+"/resolve", keepLost)
				if status != http.StatusOK && status != http.StatusNotFound {
					t.Errorf("got %d %s", status, reply)
				}
			}
			u.shows(fmt.Sprintf(`{"n":%d}`, adds), "GET"+recordAt(to, id), "")
		})
	}
	defer func() {
		stop.Store(true)
		resolvers.Wait()
		u.shows(`"conflicts":[]`, "GET /v1/conflicts", "")
	}()
	for round := range 4 {
		time.Sleep(time.Second)
		u.check(b.Kill(round % 2))
		u.check(b.Start(round % 2))
		u.check(b.WaitSettled(t.Context()))
	}
}

func TestALostPutReplacesItsRecordOnlyIfItWasMeantTo(t *testing.T) {
	for _, c := range []struct {
		conflict *pb.Conflict
		want     pb.Edit_Op
	}{
		{&pb.Conflict{Code: record.ConflictMoved, Replaces: true}, pb.Edit_PUT},
		{&pb.Conflict{Code: record.ConflictChanged}, pb.Edit_PUT},
		// These are how release 0.3.0 stored an imported row.
		{&pb.Conflict{Code: record.ConflictMoved}, pb.Edit_PATCH},
		{&pb.Conflict{Code: record.ConflictDeleted}, pb.Edit_PATCH},
	} {
		if got := lostEdit(c.conflict).Op; got != c.want {
			t.Errorf("%v is applied as %v", c.conflict, got)
		}
	}
}

func TestAResolutionReachesNoRecordThatHasPassedThroughItsRegion(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1}).user(t, "desk", everything, everything)
	conflictOf := func(id, edit string) (resolve string) {
		met := get[Receipt](u, "POST /v1/uploads", fmt.Sprintf(`{"region":"a","edits":[{"type":"order","id":%q,%s}]}`, id, edit))
		return "POST /v1/conflicts/a/" + met.Outcomes[0].Conflict.ID + "/resolve"
	}
	for kind, orphan := range map[string]func(id string) (resolve string){
		"moved": func(id string) string {
			defer u.ok("DELETE"+recordAt("b", id), "")
			return u.strandedAdd(id, "a", "b")
		},
		"field": func(id string) string {
			u.ok("PUT"+recordAt("a", id), `{"fields":{"n":0}}`)
			defer u.ok("DELETE"+recordAt("a", id), "")
			return conflictOf(id, `"op":"patch","fields":{"n":1},"seen":{"fields":{"n":5}}`)
		},
		"deleted": func(id string) string {
			u.ok("PUT"+recordAt("a", id), `{"fields":{"n":0}}`)
			u.ok("DELETE"+recordAt("a", id), "")
			return conflictOf(id, `"op":"patch","fields":{"n":1}`)
		},
	} {
		for _, holder := range []string{"a", "b"} {
			id := kind + "-" + holder
			resolve := orphan(id)
			u.ok("PUT"+recordAt("c", id), `{"fields":{"n":7}}`)
			u.ok("POST"+recordAt("c", id)+"/move", `{"to":"a"}`)
			if holder != "a" {
				u.ok("POST"+recordAt("a", id)+"/move", `{"to":"b"}`)
			}
			if shown := get[Sides](u, "GET"+strings.TrimSuffix(strings.TrimPrefix(resolve, "POST"), "/resolve"), ""); shown.Current != nil || shown.CurrentRegion != "" {
				t.Errorf("%s: the conflict shows %+v in %q", id, shown.Current, shown.CurrentRegion)
			}
			u.refused("409 impossible", resolve, keepLost)
			u.shows(`{"n":7}`, "GET"+recordAt(holder, id), "")
			u.ok(resolve, `{"keep":"current","require_hash":"0"}`)
		}
	}
}

func TestAResolutionReachesNoRecordThatAnImportHasMovedInOrNamed(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1}).user(t, "desk", everything, everything)
	rows := sender.New(t.Context(), sender.Options{Options: u.access()})
	defer func() { u.check(rows.Close()) }()
	for id, byImport := range map[string]bool{"moved-in": true, "named": false} {
		u.ok("PUT"+recordAt("a", id), `{"fields":{"n":0}}`)
		met := get[Receipt](u, "PATCH"+recordAt("a", id), `{"fields":{"n":1},"seen":{"fields":{"n":5}}}`)
		resolve := "POST /v1/conflicts/a/" + met.Outcomes[0].Conflict.ID + "/resolve"
		u.ok("DELETE"+recordAt("a", id), "")

		u.ok("PUT"+recordAt("c", id), `{"fields":{"n":7}}`)
		_, err := rows.Do("c", []*pb.Edit{{Op: pb.Edit_MOVE, Type: "order", Id: id, MovedTo: "a", ByImport: byImport}})
		u.check(err)
		_, err = rows.Do("a", []*pb.Edit{{Type: "order", Id: id, Fields: []*pb.Field{{Name: "n", Value: []byte("7")}}, Import: &pb.Import{}}})
		u.check(err)
		u.refused("409 impossible", resolve, keepLost)
		u.shows(`{"n":7}`, "GET"+recordAt("a", id), "")

		u.ok("DELETE"+recordAt("a", id), "")
		u.ok("PUT"+recordAt("a", id), `{"fields":{"n":8}}`)
		u.ok(resolve, keepLost)
		u.shows(`{"n":0}`, "GET"+recordAt("a", id), "")
	}
}

func TestARefusedCallWhoseFollowedRecordIsDeletedSaysSo(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	u, local := b.user(t, "desk", everything, everything), b.user(t, "local", everything, []string{"a/*"})
	tablet := sender.New(t.Context(), sender.Options{Options: local.access()})
	defer func() { _ = tablet.Close() }() // it repeats the refusal
	u.ok("PUT"+recordAt("a", "1"), `{"fields":{"n":0}}`)
	u.ok("POST"+recordAt("a", "1")+"/move", `{"to":"b"}`)
	followed := &pb.Followed{Origin: "a", From: "a", Position: 1 << 40}
	_, _ = tablet.Do("b", []*pb.Edit{{Op: pb.Edit_DELETE, Type: "order", Id: "1", Followed: followed}}) // the list shows its refusal
	apply := "POST /v1/refused/b/" + get[RefusedList](u, "GET /v1/refused", "").Refused[0].ID + "/apply"
	u.ok("POST"+recordAt("b", "1")+"/move", `{"to":"a"}`)
	u.ok("POST"+recordAt("a", "1")+"/move", `{"to":"b"}`)
	u.ok("DELETE"+recordAt("b", "1"), "")
	if status, reply := u.call(apply, ""); status != http.StatusConflict || !strings.Contains(string(reply), "has been deleted") {
		t.Errorf("after a delete: %d %s", status, reply)
	}
}
