package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAPutLeavesAloneTheValuesThatItOnlyRespells(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "2.0", "name", `"caf\u00e9"`, "parts", `{"b": 1e2, "2": 0}`, "price", "19.90"))
	ana := newApp(t, configFor(site, "ana"), north).sync()
	ana.apply(client.Put(seventeen, client.Fields{"hours": 2, "name": "café", "parts": json.RawMessage(`{"2":0,"b":100}`), "price": 19.9, "status": "done"}))
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "hours", "5", "name", `"bar"`, "parts", "{}", "price", "25"))
	ana.sync().want(seventeen, `synced p {"hours":5,"name":"bar","parts":{},"price":25,"status":"done"}`)
}

func TestARetryThatRespellsItsAmountCountsOnce(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	officeSetsHours(site, "9")
	older := site.BackUp()
	officeSetsHours(site, "10")
	tablet := newApp(t, configFor(site, "ben"), north).sync()
	tablet.apply(client.Add(seventeen, client.Fields{"hours": json.RawMessage("5.00")}).If(client.Fields{"hours": 10})).sync()
	newer := site.BackUp()

	tablet = tablet.returnsTo(older(), "ben")
	must(t, tablet.Resolve(tablet.wantParked(`{"hours":5.00}`)[0].ID, addHours(5)))
	tablet = tablet.sync().returnsTo(newer(), "ben")
	if hours := tablet.count("SELECT CAST(field(fields, 'hours') AS INTEGER) FROM records"); hours != 15 {
		t.Errorf("%d hours, not 15", hours)
	}
}

func TestACreateHasNotSeenTheEditsThatReadsDidNotShow(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "status", `"old"`), devicetest.Edit(pb.Edit_PUT, "order", "18", "y", "status", `"old"`))
	if !site.Split(record.Table{Region: "north", Type: "order"}, "y") {
		t.Fatal("no split")
	}
	tablet := newApp(t, configFor(site, "ben"), client.Need{Region: "north", Type: "order", Under: "p"}).sync().apply(client.Delete(seventeen))
	tablet = tablet.as(configFor(site, "ana")).apply(client.Put(seventeen, client.Fields{"note": "leak", "reading": 7}))
	// Her create becomes a patch, and then its record leaves the copy.
	tablet = tablet.as(configFor(site, "ben")).withdrawFirst()
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "z"))
	officeMoves(site, "north", "south")
	must(t, tablet.Sync(t.Context()))
	officeMoves(site, "south", "north")
	tablet.want(seventeen, "none")
	tablet.applyAsShown(client.Put(seventeen, client.Fields{"note": "good"}), client.Put(seventeen, client.Fields{"note": "fine"}))
	if err := tablet.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Fatal(err)
	}
	must(t, tablet.SetNeeds(north))
	tablet = tablet.returnsTo(site, "ana").returnsTo(site, "ben")
	tablet.want(seventeen, `problem z {"note":"fine","reading":7}`)
	tablet.wantProblems(`conflict overwrote {"note":"good"} {"note":"leak"}`)
}

func TestARetriedPutChangesOnlyWhatItsAuthorChanged(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "crew", `"a"`, "gone", "1", "old", "1", "status", `"open"`))
	ana := newApp(t, configFor(site, "ana"), north).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"by": "ana"}).If(client.Fields{"crew": "a"}))
	ana.apply(client.Put(seventeen, client.Fields{"by": "ana", "crew": "a", "gone": 1, "status": "done"}).At("p"))
	change := devicetest.Edit(pb.Edit_PATCH, "order", "17", "q", "crew", `"b"`, "hazard", `"gas"`)
	change.Fields = append(change.Fields, &pb.Field{Name: "gone", Kind: pb.Field_ABSENT})
	site.Write("north", change)

	problems, err := ana.sync().Problems()
	must(t, err)
	put := problems[1].Edit
	put.Fields["permit"] = 7
	must(t, errors.Join(ana.Resolve(problems[0].ID), ana.Resolve(problems[1].ID, put)))
	ana.sync().want(seventeen, `problem q {"by":"ana","crew":"b","hazard":"gas","permit":7,"status":"done"}`)
	ana.wantProblems(`conflict kept_server {"by":"ana","crew":"a","gone":1,"permit":7,"status":"done"} {"crew":"a","gone":1,"hazard":null}`)
}

func TestARetriedPutDoesNotSetASumThatItHadTakenOver(t *testing.T) {
	t.Parallel()
	site, other := siteWithHours(t), order("north", 18)
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(other, client.Fields{})).sync()
	doomed := client.Patch(other, client.Fields{"n": 1})
	ana.apply(addHours(5), doomed).apply(client.Put(seventeen, client.Fields{"hours": 15, "note": "x"}), doomed)
	site.Write("north", devicetest.Edit(pb.Edit_DELETE, "order", "18", ""))
	officeSetsHours(site, "13")
	for _, p := range ana.sync().problems() {
		if p.Edit.Ref == seventeen {
			must(t, ana.Resolve(p.ID, p.Edit))
		}
	}
	ana.sync().want(seventeen, `problem p {"hours":18,"note":"x"}`)
}

func TestARetriedPutLeavesASumToTheRetryOfItsAdd(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5).If(client.Fields{"hours": 10}))
	ana.apply(client.Put(seventeen, client.Fields{"hours": 15, "note": "x"}))
	officeSetsHours(site, "13")
	for _, p := range ana.sync().problems() {
		p.Edit.Require = nil
		must(t, ana.Resolve(p.ID, p.Edit))
	}
	ana.sync().want(seventeen, `synced p {"hours":18,"note":"x"}`)
}

func TestEveryConflictOfALongQueueHasTheValueThatItReplaced(t *testing.T) {
	t.Parallel()
	const records = 14
	site := devicetest.NewSite(t, 1)
	ana := newApp(t, configFor(site, "ana"))
	for i := range records {
		site.Write("north", &pb.Edit{Type: "order", Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "survey", Kind: pb.Field_BYTES, Value: make([]byte, 2<<20+i)}}})
		ana.apply(client.Put(order("north", i), client.Fields{"survey": "skipped"}))
	}
	problems, err := ana.sync().Problems()
	if err != nil || len(problems) != records {
		t.Fatal(len(problems), err)
	}
	for i, p := range problems {
		if lost, _ := p.Lost["survey"].([]byte); len(lost) != 2<<20+i {
			t.Errorf("conflict %d has %d bytes", i, len(lost))
		}
	}
}

func TestAConflictThatTheOfficeHasResolvedStillSaysWhatLost(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	ben.apply(client.Patch(seventeen, client.Fields{"hours": 1})).sync()
	ana.sync().apply(client.Add(seventeen, client.Fields{"hours": 2, "miles": 3}))
	ben.apply(client.Patch(seventeen, client.Fields{"hours": client.Absent})).sync()
	ana = ana.loseReceipts(site, "ana")
	var list struct{ Conflicts []struct{ ID string } }
	must(t, json.Unmarshal([]byte(site.Office("/v1/conflicts")), &list))
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/conflicts/north/"+list.Conflicts[0].ID+"/resolve", map[string]string{"keep": "current"}, nil))
	ana.sync().wantProblems(`conflict removed {"hours":2,"miles":3} {"hours":2}`)
}
