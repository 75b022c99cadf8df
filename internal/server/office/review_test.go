package office

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	cel "github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/proto/pb"
)

// TestReview is of what the office is told of its writes, and of the edits and values that it has to decide on.
func TestReview(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{})
	for _, c := range []struct {
		name string
		run  func(user)
	}{
		{"seen", seenIsOnlyForPatches}, {"bearer", lowerCaseBearer}, {"revoked writers", revokedWriters},
		{"refused moves", refusedMoves}, {"failed reviews", failedReviewLeavesNoConflict}, {"stalled clients", stalledClientsShutNobodyOut},
		{"moved records", conflictOfAMovedRecord}, {"appends", appendsSayWhere}, {"widened consumers", widenedConsumerSkipsNothing},
		{"widened cursors", widenedCursorSkipsNothing},
		{"writers", moversAreNotWriters}, {"holds", holdDespiteUnreadableChanges}, // these two trim
	} {
		t.Run(c.name, func(t *testing.T) { c.run(b.user(t, "desk", everything, everything)) })
	}
}

func TestAnEmptyPlaceCrossesBetweenNodes(t *testing.T) {
	conflict := echoed(t, &pb.Conflict{LostPlace: new("")})
	edit := echoed(t, &pb.Refused{Edits: []*pb.Edit{{Place: new(""), SeenPlace: new("")}, {}}}).Edits
	if conflict.LostPlace == nil || edit[0].Place == nil || edit[0].SeenPlace == nil || edit[1].Place != nil {
		t.Errorf("got %v and %v", conflict, edit)
	}
}

func echoed[M any](t *testing.T, message M) M {
	echo := rpc.Stub[M, M](storedJSON, func(_ context.Context, _ int, data []byte) ([]byte, error) { return data, nil })
	back, err := echo(t.Context(), 0, message)
	if err != nil {
		t.Fatal(err)
	}
	return back
}

func seenIsOnlyForPatches(u user) {
	const at = " /v1/tables/seen/order/records/1"
	u.ok("PUT"+at, `{"fields":{"n":2}}`)
	u.refused("400 malformed", "PUT"+at, `{"fields":{"n":3},"seen":{"fields":{"n":1}}}`)
	for _, edit := range []string{`"op":"delete"`, `"op":"add","fields":{"n":1}`} {
		u.refused("400 malformed", "POST /v1/uploads", `{"region":"seen","edits":[{`+edit+`,"type":"order","id":"1","seen":{"fields":{"n":1}}}]}`)
	}
	u.shows(`"n":2`, "GET"+at, "")
}

// once makes a request without trying again, and returns its status, or 0 if its connection broke.
func (u user) once(method, path, body string) int {
	r, err := http.NewRequestWithContext(u.Context(), method, "https://"+u.bed.Addrs()[u.node]+path, strings.NewReader(body))
	if err != nil {
		return 0
	}
	r.Header.Set("Authorization", "Bearer "+u.token)
	response, err := u.bed.http.Do(r)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func lowerCaseBearer(u user) {
	u.shows(`"tables"`, "GET /v1/tables", "", "Authorization", "bearer "+u.token)
}

func revokedWriters(u user) {
	writer := u.bed.user(u.T, "leaver", everything, everything)
	var started, ended sync.WaitGroup
	refused := make([]string, 16)
	for i := range refused {
		started.Add(1)
		ended.Go(func() {
			for n := 0; u.Context().Err() == nil && refused[i] == ""; n++ {
				path := fmt.Sprintf("/v1/tables/revoked/order/records/%d-%d", i, n)
				if writer.once(http.MethodPut, path, `{"fields":{}}`) == http.StatusUnauthorized {
					refused[i] = path
				}
				if n == 0 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	u.operate(func() error { return u.bed.Admin().Revoke(u.Context(), "leaver") })
	ended.Wait()
	u.fill("revoked", "other", 1, "{}") // after whatever was still on its way
	for _, path := range refused {
		u.refused("404 "+wire.CodeNotFound, "GET "+path, "")
	}
}

func moversAreNotWriters(u user) {
	ana, ben := u.bed.user(u.T, "ana", everything, everything), u.bed.user(u.T, "ben", everything, everything)
	at := func(region, id string) string { return " /v1/tables/" + region + "/order/records/" + id }
	notBen := func(region, id string) {
		u.Helper()
		met := get[Receipt](u, "PATCH"+at(region, id), `{"fields":{"status":"done"},"seen":{"fields":{"status":"open"}}}`)
		if w := get[Sides](u, "GET /v1/conflicts/"+region+"/"+met.Outcomes[0].Conflict.ID, "").LostWriters["status"]; w.Device == "ben" {
			u.Errorf("the status of %q is credited to one who never wrote it", id)
		}
	}
	for _, id := range []string{"moved", "placed"} {
		ana.ok("PUT"+at("east", id), `{"fields":{"status":"unsafe"}}`)
	}
	ben.ok("POST"+at("east", "moved")+"/move", `{"to":"west"}`)
	notBen("west", "moved")

	ana.ok("PUT"+at("east", "listed"), `{"fields":{"status":["`+strings.Repeat("x", 2000)+`"]}}`)
	ana.ok("POST /v1/uploads", `{"region":"east","edits":[{"op":"append","type":"order","id":"listed","fields":{"status":["y"]}}]}`)
	ben.ok("PATCH"+at("east", "listed"), `{"place":"b"}`)
	notBen("east", "listed")

	u.trim(time.Now())
	ben.ok("PATCH"+at("east", "placed"), `{"place":"b"}`)
	notBen("east", "placed")
}

func holdDespiteUnreadableChanges(u user) {
	worker := u.bed.user(u.T, "worker", []string{"quiet/mine"}, nil)
	u.ok("PUT /v1/consumers/narrow", `{"region":"quiet","device":"worker","hold_seconds":3600}`)
	u.fill("quiet", "other", 1, "{}")
	u.trim(time.Now().Add(2 * time.Hour))
	u.fill("quiet", "mine", 1, `{"a":1}`)
	u.trim(time.Now())
	u.shows(`"state":"unused"`, "GET /v1/consumers", "")
	worker.shows(`"a":1`, "GET /v1/feed?consumer=narrow", "")
	u.shows(`"state":"behind"`, "GET /v1/consumers", "")
	u.trim(time.Now().Add(2 * time.Hour))
	u.shows(`"state":"expired"`, "GET /v1/consumers", "")
}

func widenedConsumerSkipsNothing(u user) {
	reader := func(scopes ...string) user { return u.bed.user(u.T, "ledger", scopes, nil) }
	const read = "GET /v1/feed?consumer=ledger"
	commit := func(by user, page Feed) { by.ok("POST /v1/consumers/ledger/commit", `{"cursor":"`+page.Cursor+`"}`) }
	start := get[Consumer](u, "PUT /v1/consumers/ledger", `{"region":"books","device":"ledger"}`)
	defer u.ok("DELETE /v1/consumers/ledger", "")
	u.fill("books", "refund", 1, `{"sum":7}`)
	u.fill("shelves", "refund", 1, "{}")
	narrow, wide := reader("books/invoice"), reader("books/*")
	page := get[Feed](narrow, read, "")
	reader("books/invoice", "books/unused", "shelves/*").ok(read, "") // it has passed nothing of these
	commit(wide, page)
	for range 2 {
		if reply := wide.refused("409 impossible", read, ""); !strings.Contains(reply, "refund") {
			u.Error(reply)
		}
		u.ok("PUT /v1/consumers/ledger", `{"hold_seconds":60}`)
	}
	u.ok("PUT /v1/consumers/ledger", `{"cursor":"`+start.Cursor+`"}`)
	wide.shows(`"sum":7`, read, "")

	commit(narrow, get[Feed](narrow, read, "")) // a role is taken away for a while
	wide.refused("409 impossible", read, "")
	u.ok("PUT /v1/consumers/ledger", `{"device":"ledger"}`)
	wide.shows(`"changes":[]`, read, "")
}

func refusedMoves(u user) {
	const here, there = " /v1/tables/live/job/records/1", " /v1/tables/archive/job/records/1"
	clerk := u.bed.user(u.T, "clerk", everything, everything)
	rule := cel.Rule{Type: "job", Name: "archive", Check: `region == old_region || user == "desk"`, Message: "No."}
	u.operate(func() error { return u.bed.Admin().Call(u.Context(), http.MethodPost, rulebook.Path, rule, nil) })
	for _, address := range u.bed.Addrs() { // listing brings a node up to date
		u.operate(func() error { return u.bed.Admin().At(address).Call(u.Context(), http.MethodGet, PolicyPath, nil, nil) })
	}
	u.ok("PUT"+here, `{"fields":{"status":"done"}}`)
	clerk.refused("409 rule", "POST"+here+"/move", `{"to":"archive","require":{"fields":{"status":"done"}}}`)
	listed := u.ok("GET /v1/refused?type=job", "")
	apply := "POST /v1/refused/live/" + get[RefusedList](u, "GET /v1/refused?type=job", "").Refused[0].ID + "/apply"

	u.ok("PUT"+there, `{"fields":{}}`)
	u.refused("409 id_taken", apply, "")
	u.ok("DELETE"+there, "")
	u.bed.user(u.T, "other", everything, everything).refused("409 rule", apply, "")
	u.ok("PATCH"+here, `{"fields":{"status":"reopened"}}`)
	u.refused("412 precondition_failed", apply, "")
	u.shows(listed, "GET /v1/refused?type=job", "")

	u.ok("PATCH"+here, `{"place":"later","fields":{"status":"done"}}`)
	first := u.ok(apply, "", "Idempotency-Key", "review")
	if again := u.ok(apply, "", "Idempotency-Key", "review"); again != first {
		u.Errorf("the review got %s, and its repeat %s", first, again)
	}
	u.refused("404 not_found", apply, "", "Idempotency-Key", "another")
	u.shows(`"place":"later"`, "GET"+there, "")
	u.shows(`"refused":[]`, "GET /v1/refused?type=job", "")
}

func conflictOfAMovedRecord(u user) {
	at := func(region string) string { return " /v1/tables/" + region + "/order/records/1" }
	u.ok("PUT"+at("first"), `{"fields":{"n":2}}`)
	met := get[Receipt](u, "PATCH"+at("first"), `{"fields":{"n":3},"seen":{"fields":{"n":1}}}`)
	conflict := " /v1/conflicts/first/" + met.Outcomes[0].Conflict.ID
	u.ok("POST"+at("first")+"/move", `{"to":"second"}`)
	u.ok("POST"+at("second")+"/move", `{"to":"third"}`)
	u.shows(`"fields":{"n":3}},"current_region":"third"`, "GET"+conflict, "")
	if reply := u.bed.user(u.T, "local", []string{"first/*"}, nil).ok("GET"+conflict, ""); strings.Contains(reply, `"n":3`) || strings.Contains(reply, "third") {
		u.Errorf("a token for the first region is shown %s", reply)
	}
	keep := func() string {
		return fmt.Sprintf(`{"keep":"current","require_hash":"%s"}`, get[Record](u, "GET"+at("third"), "").Hash)
	}
	stale := keep()
	u.ok("PATCH"+at("third"), `{"fields":{"n":2}}`)
	u.refused("412 precondition_failed", "POST"+conflict+"/resolve", stale)
	u.ok("POST"+conflict+"/resolve", keep())
}

func appendsSayWhere(u user) {
	u.fill("appends", "log", 1, `{"list":[{"a":[1,2]},"`+strings.Repeat("x,", 1000)+`"]}`)
	u.ok("POST /v1/uploads", `{"region":"appends","edits":[{"op":"append","type":"log","id":"r0","fields":{"list":7}}]}`)
	u.shows(`"appended":{"list":[7]},"appended_at":{"list":2}`, "GET /v1/feed?region=appends", "")
}

func failedReviewLeavesNoConflict(u user) {
	const at = " /v1/tables/failing/order/records/17"
	outsider := u.bed.user(u.T, "outsider", nil, []string{"other/*"})
	outsider.refused("403 forbidden", "POST /v1/uploads", `{"region":"failing","sequence":1,"edits":[{"op":"add","type":"order","id":"17","fields":{"hours":8}}]}`)
	apply := "POST /v1/refused/failing/" + get[RefusedList](u, "GET /v1/refused?region=failing", "").Refused[0].ID + "/apply"
	u.refused("409 impossible", apply, "")
	if got := get[Conflicts](u, "GET /v1/conflicts?region=failing", "").Conflicts; len(got) > 0 {
		u.Errorf("the call is still on the list, and also in %+v", got)
	}
	u.ok("PUT"+at, `{"fields":{"hours":0}}`)
	u.ok(apply, "")
	u.shows(`"hours":8`, "GET"+at, "")
}
