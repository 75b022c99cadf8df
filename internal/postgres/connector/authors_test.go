package connector

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

func TestNoRequestIsTakenWithoutTheConnectorsRule(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping).withRequests()
	mal, forged := s.tablet("mal", nil, []string{"north/*", home + "/*"}), (&technician{user: "boss", stream: "s"}).draft(1, `{"hours":100}`)
	for _, region := range []string{"north", home} {
		put := requestPut("forged", forged)
		put.Region = region
		must(t, mal.Apply(put))
	}
	s.held(mal)
	s.resync()
	s.wantTexts("SELECT author FROM timesheet")

	ana := s.crewMember("ana", "north")
	must(t, ana.Apply(client.Add(orderIn("north", 1), client.Fields{"hours": 8})))
	must(t, s.cluster.Admin().Call(t.Context(), http.MethodPost, rulebook.RemovePath, rules.Rule{Type: request.Type, Name: ruleName}, nil))
	s.held(ana)
	if problems, err := ana.Problems(); err != nil || len(problems) != 1 || problems[0].Edit.Type != "order" {
		t.Error(problems, err)
	}
}

func TestAConditionTellsNothingOfAColumnThatIsHiddenFromItsAuthor(t *testing.T) {
	checking := strings.Replace(applyFunction, "LOOP\n", "LOOP\nASSERT (SELECT to_jsonb(o) @> (e->'require') FROM work_order o WHERE o.id = (e->>'id')::int);", 1)
	s := newSite(t, utilitySchema+checking+someOrders+"UPDATE work_order SET phone = '555', contractor = id = 1", utilityMapping)
	s.withRequests().init().run()
	guess := func(a *technician, region, id, condition string) {
		r := a.draft(1, "{}")
		r.Edits = fmt.Appendf(nil, `[{"op":"add","region":%q,"type":"order","id":%q,"fields":{"hours":1},%s}]`, region, id, condition)
		must(t, a.queue(r))
	}
	const phone = `"require":{"phone":"555"}`
	ana, ben := s.technician("ana", []string{"north/*"}), s.technician("ben", []string{"crew-a/*"})
	guess(ana, "north", "2", phone)
	guess(ana, "north", "2", `"require":{"phone":"556"}`)
	guess(ana, "north", "2", `"require":{"crew":"a"}`)
	ana.wantCodes(",P0004,forbidden")
	guess(ben, "crew-a", "1", `"require":{"status":"open"}`)
	guess(ben, "crew-a", "1", phone)
	guess(ben, "crew-a", "01", phone)
	guess(ben, "crew-a", "2", phone)
	guess(ben, "crew-a", "1", `"\u0072equire":{"phone":"555"},"Require":null`)
	guess(ben, "crew-a", "2", `"require":{"status":"open"}`)
	ben.wantCodes(strings.Repeat(",forbidden", 5))
	guess(ben, "north", "2", phone)
	if _, codes := s.problemsOf(ben.Client); codes != "rule" {
		t.Error("a condition in a region that he does not read has the problems ", codes)
	}
	s.wantTexts("SELECT sum(hours) FROM work_order", "2")
}

func TestAReviewedRequestKeepsItsAuthorAndStaysListedUntilItHasApplied(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders+"ALTER TABLE work_order ADD CONSTRAINT overtime CHECK (hours < 5)", utilityMapping)
	s.withRequests().init()
	ana := s.tablet("ana", []string{"north/*"}, []string{"north/*"}, client.Need{Region: "north", Type: "order"})
	s.held(ana)
	must(t, ana.Apply(client.Add(orderIn("north", 1), client.Fields{"hours": 8})))
	must(t, ana.Apply(client.Patch(orderIn("north", 1), client.Fields{"hours": 1})))
	s.held(ana)
	reviewer := s.office()
	var list struct {
		Refused []struct {
			Region string          `json:"region"`
			ID     json.RawMessage `json:"id"`
		} `json:"refused"`
	}
	listed := func() int {
		must(t, reviewer.Do(t.Context(), office.Call{Path: []string{"refused"}}, &list))
		return len(list.Refused)
	}
	apply := func() error {
		if listed() == 0 {
			t.Fatal("the list is ", list)
		}
		path := []string{"refused", list.Refused[0].Region, strings.Trim(string(list.Refused[0].ID), `"`), "apply"}
		return reviewer.Do(t.Context(), office.Call{Method: http.MethodPost, Path: path}, new(office.Receipt))
	}
	wantError(t, apply(), "has yet to answer")
	wantError(t, apply(), "has yet to answer")
	r := s.run()
	s.eventually("the refusal", func() bool { return strings.Contains(fmt.Sprint(apply()), "overtime") })
	r.stop()
	s.sql("ALTER TABLE work_order DROP CONSTRAINT overtime")
	wantError(t, apply(), "has yet to answer")
	s.init()
	if err := apply(); err != nil || listed() != 1 {
		t.Error(err, list)
	}
	s.wantTexts("SELECT author FROM timesheet", "ana")

	// The next request rests on the one that has applied, and not on its first try.
	wantError(t, apply(), "has yet to answer")
	s.init().wantTexts("SELECT edits->0->'seen' FROM grouplog.request WHERE edits->0->>'op' = 'patch'", `{"hours": 8}`)
}

func TestARestoredClusterIsNotHandedARequestThatPostgresHasRefused(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	b, ana := s.withRequests().init().backUpCluster(), s.crewMember("ana", "north")
	s.addHours(ana, 99, 1)
	s.init().held(ana)
	s.restoreCluster(b)
	s.resync()
	s.run()
	if _, codes := s.problemsOf(ana); codes != "23503" {
		t.Error("the problems are ", codes)
	}
	var list map[string]json.RawMessage
	must(t, s.office().Do(t.Context(), office.Call{Path: []string{"refused"}}, &list))
	if listed := string(list["refused"]); listed != "[]" {
		t.Error("the office has ", listed)
	}
}

func TestAConditionIsJudgedOnceTheRequestsBeforeItHaveApplied(t *testing.T) {
	creating := strings.Replace(applyFunction, "LOOP\n", "LOOP\nINSERT INTO work_order (id, district) VALUES ((e->>'id')::int, 'north') ON CONFLICT DO NOTHING;", 1)
	s := newSite(t, utilitySchema+creating+someOrders, utilityMapping)
	s.withRequests().init().run()
	ana, free := s.crewMember("ana", "north"), s.lock(1)
	s.addHours(ana, 1, 1)
	must(t, ana.Apply(client.Put(orderIn("north", 9), client.Fields{"phone": nil})))
	must(t, ana.Apply(client.Patch(orderIn("north", 9), client.Fields{"status": "onsite"}).If(client.Fields{"phone": nil})))
	s.held(ana)
	s.awaitSQL("SELECT count(*) = 3 FROM grouplog.waiting")
	free()
	if _, codes := s.problemsOf(ana); codes != "" {
		t.Error("the problems are ", codes)
	}
}

func TestAConditionFollowsItsRowToAnyRegionThatItsAuthorReads(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	ana, ben := s.tablet("ana", []string{"north/*", "south/*"}, mayAsk, northsOrders), s.crewMember("ben", "north")
	s.held(ana)
	s.sql("UPDATE work_order SET district = 'south'; INSERT INTO work_order VALUES (9)")
	open := client.Fields{"status": "open"}
	must(t, ana.Apply(client.Put(orderIn("north", 9), open).IfNew(), client.Patch(orderIn("north", 9), client.Fields{"status": "onsite"}).If(open)))
	for tablet, want := range map[*client.Client]string{ana: "", ben: "forbidden"} {
		must(t, tablet.Apply(client.Add(orderIn("north", 1), client.Fields{"hours": 1}).If(open)))
		if _, codes := s.problemsOf(tablet); codes != want {
			t.Errorf("got the problems %q, want %q", codes, want)
		}
	}
	cy := s.technician("cy", nil)
	forged := requestPut("forged", cy.draft(1, "{}"))
	forged.Fields["Reads"] = []string{"*/*"}
	must(t, cy.Apply(forged))
	if _, codes := s.problemsOf(cy.Client); codes != "rule" {
		t.Error("a request that names its scopes has the problems ", codes)
	}
}

func TestAConditionOnALockedTableHoldsUpOnlyItsOwnTablet(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	ana := s.tablet("ana", []string{"north/*"}, mayAsk, client.Need{Region: "north", Type: "step"})
	s.held(ana)
	s.caughtUp()
	maintenance := s.connect()
	defer disconnect(maintenance)
	_, err := maintenance.Exec(t.Context(), "BEGIN; LOCK step")
	must(t, err)
	must(t, ana.Apply(client.Patch(client.Ref{Region: "north", Type: "step", ID: "1"}, client.Fields{"note": "t"}).If(client.Fields{"note": "s"})))
	s.held(ana)
	s.awaitSQL("SELECT count(*) = 1 AND bool_and(cause LIKE '%locked%') FROM grouplog.waiting")
	s.addHours(s.crewMember("ben", "north"), 1, 1)
	s.awaitSQL("SELECT sum(hours) = 1 FROM work_order")
	disconnect(maintenance)
	s.awaitSQL("SELECT count(*) = 2 FROM timesheet")
}
