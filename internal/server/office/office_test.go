package office

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/regroup"
)

func TestOpenAPIListsExactlyTheEndpoints(t *testing.T) {
	spec, err := specification()
	if err != nil {
		t.Fatal(err)
	}
	var described, served []string
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			var query []string
			for _, p := range operation.Parameters {
				if p.Value.In == "query" {
					query = append(query, p.Value.Name)
				}
			}
			described = append(described, method+" "+path+"?"+strings.Join(query, " "))
		}
	}
	for _, e := range new(Server).endpoints() {
		served = append(served, e.pattern+"?"+e.query)
	}
	// internal/server/files serves these.
	served = append(served, "PUT /v1/files/{hash}?size offset staged", "GET /v1/files/{hash}?", "GET /v1/tables/{region}/{type}/records/{id}/files/{hash}?recheck")
	slices.Sort(described)
	slices.Sort(served)
	if !slices.Equal(described, served) {
		t.Errorf("described:\n%s\nserved:\n%s", strings.Join(described, "\n"), strings.Join(served, "\n"))
	}
}

// TestInterface sends every request to a relay, so that each operation crosses between nodes.
func TestInterface(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Relays: 1})
	cases := []struct {
		name string
		run  func(user)
	}{
		{"records", records}, {"names", oddNames}, {"pages", pages}, {"uploads", uploads}, {"keys", idempotencyKeys}, {"limits", limits},
		{"empty guards", emptyGuards}, {"atomic uploads", atomicUploads}, {"moves and revisions", moves}, {"calls in the feed", callsInTheFeed},
		{"previous and appended values", previousAndAppendedValues}, {"both sides of a conflict", bothSidesOfAConflict}, {"heartbeat", heartbeat},
		{"retried requests", retriedRequests},
		{"find", findsIDs}, {"refused edits", refusedEdits}, {"conflicts", conflicts}, {"feed", feed}, {"groups", groups}, {"consumers", consumers}, // the last two trim
	}
	ran := 0
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) { ran++; c.run(b.user(t, "desk", everything, everything)) })
	}
	for _, e := range new(Server).endpoints() {
		if _, answered := b.answered.Load(e.pattern); !answered && ran == len(cases) {
			t.Errorf("no reply of %s was checked against openapi.yaml", e.pattern)
		}
	}
}

func heartbeat(u user) {
	u.refused("403 forbidden", "POST /v1/connector", `{}`)
	connector := u.bed.user(u.T, ConnectorDevice, everything, everything)
	connector.refused("400 malformed", "POST /v1/connector", `{"report":{}}`)
	connector.shows(`"unavailable":[]`, "POST /v1/connector", `{"report":{"id":"1","database":"works","type":"t","lag_seconds":1}}`)
}

func records(u user) {
	const at = " /v1/tables/north/order/records/007"
	u.refused("404 not_found", "GET"+at, "")
	const put = `{"place":"f1","fields":{"n": 90071992547409931, "x":1.50, "s":"<\u00e9>", "o":{ "a":null }},"bytes":{"b":"AP8="}}`
	u.shows(`"changed":1`, "PUT"+at, put, "If-None-Match", "*")
	u.refused("412 precondition_failed", "PUT"+at, put, "If-None-Match", "*")
	u.shows(`"changed":0`, "PUT"+at, put)
	u.shows(`"fields":{"n":90071992547409931,"o":{"a":null},"s":"<\u00e9>","x":1.50},"bytes":{"b":"AP8="}`, "GET"+at, "")

	hash := `"` + get[Record](u, "GET"+at, "").Hash.String() + `"`
	u.ok("PATCH"+at, `{"fields":{"x":2},"absent":["o","s","b"],"require":{"fields":{"x":1.50},"absent":["z"]}}`, "If-Match", hash)
	u.refused("412 precondition_failed", "PATCH"+at, `{"fields":{"x":3}}`, "If-Match", hash)
	u.refused("412 precondition_failed", "PATCH"+at, `{"fields":{"x":3},"require":{"fields":{"x":1.50}}}`)
	u.refused("412 precondition_failed", "DELETE"+at, "", "If-Match", hash)
	if r := get[Record](u, "GET"+at, ""); r.Place != "f1" || r.Summary() != `{"n":90071992547409931,"x":2}` {
		u.Errorf("%+v", r)
	}
	u.shows(`{"region":"north","type":"order"}`, "GET /v1/tables?type=order", "")
	u.shows(`"changed":1`, "DELETE"+at, "")
	u.shows(`"changed":0`, "DELETE"+at, "")
	u.refused("404 not_found", "PATCH"+at, `{"fields":{"x":3}}`)
	u.refused("404 not_found", "GET"+at, "")
}

func findsIDs(u user) {
	for _, id := range []string{"stays", "moves", "goes"} {
		u.ok("PUT /v1/tables/north/meter/records/"+id, `{"fields":{}}`)
	}
	u.ok("POST /v1/tables/north/meter/records/moves/move", `{"to":"south"}`)
	u.ok("DELETE /v1/tables/north/meter/records/goes", "")
	const ids = `["stays","moves","goes","never"]`
	find := func(u user, search, want string) {
		var got []string
		for _, f := range get[Finds](u, "POST /v1/find", `{"type":"meter",`+search+`}`).Found {
			got = append(got, f.ID+" "+f.State+" in "+f.Region)
		}
		slices.Sort(got)
		if strings.Join(got, ", ") != want {
			u.Errorf("%s: %q", search, got)
		}
	}
	find(u, `"in":[{"region":"north","ids":`+ids+`}]`, "goes deleted in north, moves moved in north, stays present in north")
	find(u, `"anywhere":`+ids, "goes deleted in north, moves present in south, stays present in north")
	outsider := u.bed.user(u.T, "outsider", []string{"south/*"}, everything)
	find(outsider, `"in":[{"region":"north","ids":`+ids+`}],"anywhere":`+ids, "moves present in south")
	u.refused("413 too_large", "POST /v1/find", `{"type":"meter","anywhere":[`+strings.Repeat(`"a",`, maxFindIDs)+`"a"]}`)
}

func oddNames(u user) {
	client := NewClient(u.access())
	defer client.Close()
	for _, name := range []string{"Allston / Brighton", "..", ".", "/", "/a/", "a?b#c%2F", "é\n"} {
		path := []string{"tables", name, name, "records", name}
		u.check(client.Do(u.Context(), Call{Method: http.MethodPut, Path: path, Key: "k", Body: Content{Fields: []byte("{}")}}, new(Receipt)))
		var r Record
		u.check(client.Do(u.Context(), Call{Path: path}, &r))
		tables, err := client.Tables(u.Context(), Filter{Region: name})
		if err != nil || r.ID != name || !slices.Equal(tables, []record.Table{{Region: name, Type: name}}) {
			u.Errorf("%q: %+v %v %v", name, r, tables, err)
		}
	}
}

func pages(u user) {
	u.fill("paged", "t", 250, `{"a":1}`)
	u.regroup(regroup.Client.Split, "paged", "t")
	list := func(query string) (places []string) {
		for after := ""; ; {
			page := get[Records](u, "GET /v1/tables/paged/t/records?limit=37&after="+after+query, "")
			for _, r := range page.Records {
				places = append(places, r.Place)
			}
			after = page.Next
			if after == "" {
				return places
			}
		}
	}
	if all := list(""); len(slices.Compact(all)) != 250 || !slices.IsSorted(all) {
		u.Errorf("%q", all)
	}
	if some := list("&place=p1"); len(some) != 111 {
		u.Errorf("%q", some)
	}
	u.shows(`"records":[]`, "GET /v1/tables/paged/none/records", "")
}

func uploads(u user) {
	const first = `{"region":"up","sequence":1,"edits":[{"op":"put","type":"t","id":"1","fields":{"n":1,"s":"x"}},
		{"op":"add","type":"t","id":"1","fields":{"s":1}},{"op":"append","type":"t","id":"1","fields":{"log":"made"}},{"op":"put","type":"t","id":"","fields":{}}]}`
	receipt := get[Receipt](u, "POST /v1/uploads", first)
	if o := receipt.Outcomes; receipt.Changed != 1 || len(o) != 2 || o[0].Edit != 1 || o[0].Rejection.Code != record.CodeWrongKind || o[1].Rejection.Code != record.CodeInvalid {
		u.Errorf("%+v", receipt)
	}
	const add = `{"region":"up","sequence":2,"stored_through":1,"edits":[{"op":"add","type":"t","id":"1","fields":{"n":5}}]}`
	if a, b := u.ok("POST /v1/uploads", add), u.ok("POST /v1/uploads", add); a != b {
		u.Errorf("a retry got %s, not %s", b, a)
	}
	u.refused("409 sequence_reused", "POST /v1/uploads", strings.Replace(add, `"n":5`, `"n":6`, 1))
	u.refused("409 below_mark", "POST /v1/uploads", first)
	u.shows(`{"log":["made"],"n":6,"s":"x"}`, "GET /v1/tables/up/t/records/1", "")
}

func idempotencyKeys(u user) {
	const at, add = " /v1/tables/keyed/t/records/1", `{"region":"keyed","edits":[{"op":"add","type":"t","id":"1","fields":{"n":1,"m":1}}]}`
	put := u.ok("PUT"+at, `{"fields":{"n":0}}`, "Idempotency-Key", "make")
	u.ok("POST /v1/uploads", add, "Idempotency-Key", "a")
	u.ok("POST /v1/uploads", strings.Replace(add, `"n":1,"m":1`, `"m": 1, "n": 1`, 1), "Idempotency-Key", "a")
	u.bed.user(u.T, "other", nil, everything).ok("POST /v1/uploads", add, "Idempotency-Key", "a")
	u.shows(put, "PUT"+at, `{"fields":{"n":0}}`, "Idempotency-Key", "make")
	u.refused("409 sequence_reused", "DELETE"+at, "", "Idempotency-Key", "make")
	u.shows(`"n":2`, "GET"+at, "")
}

func limits(u user) {
	const at = "PUT /v1/tables/limits/t/records/1"
	nested := func(depth int) string {
		return `{"fields":{"a":` + strings.Repeat("[", depth) + strings.Repeat("]", depth) + "}}"
	}
	for _, c := range [][3]string{
		{"400 malformed", at, ``}, {"400 malformed", at, `{"status":"open"}`}, {"400 malformed", at, `{"fields":[1]}`},
		{"400 malformed", at, `{"fields":{"a":1,"a":2}}`}, {"400 malformed", at, `{"fields":{"a":"` + "\xff" + `"}}`},
		{"400 malformed", at, `{"fields":{}} x`}, {"400 malformed", at, `{"bytes":{"a":"?"}}`}, {"400 malformed", at, `{"fields":{},"require_hash":"x"}`},
		{"400 invalid_edit", at, `{"fields":{"a":1},"bytes":{"a":""}}`}, {"400 invalid_edit", at, nested(record.MaxDepth + 1)},
		{"413 too_large", at, `{"fields":{"a":"` + strings.Repeat("x", record.MaxSize) + `"}}`},
		{"400 malformed", "GET /v1/tables/%FF/t/records", ``},
		{"400 malformed", "POST /v1/uploads", `{"edits":[]}`}, {"400 malformed", "POST /v1/uploads", `{"region":"limits","edits":[{"op":"set"}]}`},
		{"400 malformed", "POST /v1/uploads", `{"region":"limits","edits":[{"op":"put","field":{}}]}`},
		{"413 too_large", "POST /v1/uploads", `{"region":"limits","edits":[` + strings.Repeat(`{"op":"patch"},`, 50_001) + `{}]}`},
		{"400 malformed", "GET /v1/feed?regoin=x", ``}, {"400 malformed", "GET /v1/feed?limit=0", ``}, {"400 malformed", "GET /v1/feed?cursor=AQEAAAAAAAA", ``},
		{"400 malformed", "GET /v1/conflicts?after=eA", ``}, {"404 not_found", "GET /v1/tables/limits/t/groups/9", ``}, {"404 not_found", "GET /v1/nothing", ``},
	} {
		u.refused(c[0], c[1], c[2])
	}
	u.shows(`"tables":[]`, "GET /v1/tables?region=limits", "")
	u.ok(at, nested(record.MaxDepth))
	u.ok("PUT /v1/tables/limits/t/records/2", `{"fields":{"a":"`+strings.Repeat("x", record.MaxSize-100)+`"}}`)
	if changes, _ := u.drain("&region=limits", ""); len(changes) != 2 {
		u.Errorf("the feed has %d of the 2 records at the limits", len(changes))
	}
	for _, size := range []int{1, 1 << 20} { // in chunks, since the reader hides its length
		body := io.MultiReader(strings.NewReader(`{"fields":{"a":"` + strings.Repeat("x", size) + `"}}`))
		r, err := http.NewRequestWithContext(u.Context(), http.MethodPut, "https://"+u.bed.Addrs()[0]+"/v1/tables/limits/t/records/3", body)
		u.check(err)
		r.Header.Set("Authorization", "Bearer "+u.token)
		response, err := u.bed.http.Do(r)
		u.check(err)
		u.check(response.Body.Close())
		if got := get[Record](u, "GET /v1/tables/limits/t/records/3", ""); len(got.Fields) != size+len(`{"a":""}`) {
			u.Errorf("a chunked body of %d bytes was stored as %d", size, len(got.Fields))
		}
	}
	anonymous := u
	anonymous.token = "x"
	anonymous.refused("401 unauthorized", "GET /v1/tables", "")
}

func conflicts(u user) {
	const at = " /v1/tables/clash/job/records/1"
	u.setRule(Rule{Type: "job", Winner: WinnerServer})
	u.setRule(Rule{Type: "job", Field: "note", Winner: WinnerLatest})
	u.ok("PUT"+at, `{"fields":{"status":"closed","note":"office"}}`)
	ana := u.bed.user(u.T, "ana", everything, everything)
	ana.ok("PATCH"+at, `{"fields":{"status":"done","note":"ana","crew":7},"seen":{"fields":{"status":"open","note":""},"absent":["crew"]}}`)
	u.shows(`{"crew":7,"note":"ana","status":"closed"}`, "GET"+at, "")
	u.ok("PUT /v1/tables/clash/job/records/2", `{"fields":{}}`)
	u.ok("POST /v1/tables/clash/job/records/2/move", `{"to":"south"}`)
	u.ok("POST /v1/uploads", `{"region":"clash","edits":[{"op":"add","type":"job","id":"2","fields":{"n":1}}]}`)
	u.refused("404 not_found", "PATCH /v1/tables/clash2/job/records/1", `{"fields":{"a":1}}`)

	var found []Conflict
	for after := ""; ; {
		page := get[Conflicts](u, "GET /v1/conflicts?type=job&limit=1&after="+after, "")
		found, after = append(found, page.Conflicts...), page.Next
		if after == "" {
			break
		}
	}
	slices.SortStableFunc(found, func(a, b Conflict) int { return strings.Compare(a.Region, b.Region) })
	var got []string
	for _, c := range found {
		got = append(got, fmt.Sprint(c.Code, " ", c.Writer, " ", c.Lost.Summary(), c.MovedTo))
	}
	if want := []string{`overwrote ana {"note":"office"}`, `kept_server ana {"status":"done"}`, `moved desk {"n":1}south`, `deleted desk {"a":1}`}; !slices.Equal(got, want) {
		u.Fatalf("%q", got)
	}
	u.shows(`"count":4`, "GET /v1/conflicts/count?type=job", "")
	u.shows(`"count":2`, "GET /v1/conflicts/count?type=job&writer=ana", "")
	resolve := func(i int) string { return "POST /v1/conflicts/" + found[i].Region + "/" + found[i].ID + "/resolve" }
	u.refused("400 malformed", resolve(0), `{}`)
	u.refused("412 precondition_failed", resolve(0), `{"fields":{"note":"both"},"require_hash":"1"}`)
	u.ok(resolve(0), `{"fields":{"note":"both"}}`)
	u.ok(resolve(1), `{"keep":"lost"}`)
	u.refused("404 not_found", resolve(0), `{"keep":"lost"}`)
	u.shows(`"changed":1`, resolve(2), `{"keep":"lost"}`)
	u.shows(`"fields":{"n":1}`, "GET /v1/tables/south/job/records/2", "")
	u.refused("404 not_found", "GET /v1/tables/clash/job/records/2", "")
	u.shows(`{"crew":7,"note":"both","status":"done"}`, "GET"+at, "")
	u.shows(`"conflicts":[]`, "GET /v1/conflicts?region=clash", "")

	u.setRule(Rule{Type: "job", Winner: WinnerDefault})
	ana.shows(`"code":"overwrote"`, "PATCH"+at, `{"fields":{"status":"again"},"seen":{"fields":{"status":"open"}}}`)
}

func feed(u user) {
	_, start := u.drain("", FromNow)
	began := time.Now().Add(-time.Second)
	u.fill("fed", "t", 10, `{"a":"long enough for a patch to be shorter","b":1}`)
	u.regroup(regroup.Client.Split, "fed", "t")
	ana := u.bed.user(u.T, "ana", nil, everything)
	ana.ok("PATCH /v1/tables/fed/t/records/r0", `{"place":"zz"}`) // to the other group
	u.regroup(regroup.Client.Merge, "fed", "t")
	patched := get[Receipt](ana, "PATCH /v1/tables/fed/t/records/r1", `{"absent":["b"]}`)
	u.ok("DELETE /v1/tables/fed/t/records/r2", "")

	changes, end := u.drain("&limit=1", start)
	var got []string
	for _, c := range changes[min(9, len(changes)):] {
		got = append(got, fmt.Sprint(c.Writer, " ", c.Op, " ", c.ID, c.Absent))
	}
	if want := []string{"desk put r9[]", "ana put r0[]", "ana patch r1[b]", "desk delete r2[]"}; !slices.Equal(got, want) {
		u.Fatalf("%q", got)
	}
	if c := changes[11]; c.Position != record.Position(patched.Position) || c.Time.Before(began) || c.Time.After(time.Now()) || *changes[10].Place != "zz" {
		u.Errorf("%+v", changes[10:12])
	}
	u.refused("400 malformed", "GET /v1/feed?type=t&cursor="+end, "")

	var late sync.WaitGroup
	defer late.Wait()
	late.Go(func() {
		time.Sleep(300 * time.Millisecond)
		u.call("DELETE /v1/tables/fed/t/records/r3", "")
	})
	u.shows(`"id":"r3"`, "GET /v1/feed?wait=60&cursor="+end, "")
}

func groups(u user) {
	const table = "GET /v1/tables/grouped/t/groups"
	u.fill("grouped", "t", 20, `{"a":1}`)
	u.ok("DELETE /v1/tables/grouped/t/records/r5", "")
	head, whole := get[Groups](u, table, "").Groups[0], get[Catchup](u, table+"/1", "")
	var digest Hash
	for _, r := range whole.Snapshot {
		digest += r.Hash
	}
	if head.Version != 2 || head.Count != 19 || digest != head.Digest || whole.Digest != digest || whole.Log != nil {
		u.Errorf("%+v\n%+v", head, whole)
	}
	u.shows(`"log":[{"version":2,"updates":[{"op":"delete","id":"r5"}]}]`, table+"/1?from=1", "")
	u.shows(`"log":[]`, table+"/1?from=2", "")
	u.refused("409 cursor_ahead", table+"/1?from=3", "")
	u.refused("409 epoch_changed", table+"/1?from=1&epoch=999", "")
	u.regroup(regroup.Client.Split, "grouped", "t")
	u.shows(`"children":[2,3],"log":[]`, table+"/1?from=2", "")
	u.ok("DELETE /v1/tables/grouped/t/records/r0", "")
	u.trim(time.Now())
	u.refused("410 cursor_expired", table+"/1?from=1", "")
	u.shows(`"snapshot":[{"id":"r1"`, table+"/2?from=3", "")
}

func consumers(u user) {
	worker := u.bed.user(u.T, "worker", []string{"held/*"}, nil)
	u.ok("PUT /v1/consumers/billing", `{"region":"held","device":"worker","hold_seconds":3600}`)
	u.shows(`"state":"current"`, "GET /v1/consumers", "")
	u.fill("held", "t", 1, `{"a":1}`)
	first := get[Feed](worker, "GET /v1/feed?consumer=billing", "")
	u.fill("held", "t", 1, `{"a":2}`)
	u.trim(time.Now())
	both := get[Feed](worker, "GET /v1/feed?consumer=billing", "")
	if len(first.Changes) != 1 || len(both.Changes) != 2 {
		u.Fatalf("the consumer did not hold back the trim: %+v", both)
	}
	commit := func(page Feed) { worker.ok("POST /v1/consumers/billing/commit", `{"cursor":"`+page.Cursor+`"}`) }
	commit(both)
	commit(first) // late, and so without effect
	worker.shows(`"changes":[]`, "GET /v1/feed?consumer=billing", "")
	u.trim(time.Now())
	worker.refused("410 cursor_expired", "GET /v1/feed?region=held&cursor="+first.Cursor, "")

	u.fill("held", "t", 1, `{"a":3}`)
	u.trim(time.Now().Add(50 * time.Minute))
	worker.shows(`"state":"behind"`, "GET /v1/consumers", "")
	u.trim(time.Now().Add(70 * time.Minute)) // past its cap
	worker.refused("410 cursor_expired", "GET /v1/feed?consumer=billing", "")
	worker.shows(`"state":"expired"`, "GET /v1/consumers", "")
	u.refused("410 cursor_expired", "GET /v1/feed", "")

	u.fill("held", "t", 1, `{"a":4}`)
	u.ok("PUT /v1/consumers/billing", `{"cursor":"oldest"}`)
	worker.shows(`"a":4`, "GET /v1/feed?consumer=billing", "")
	u.refused("409 impossible", "PUT /v1/consumers/billing", `{"region":"other"}`)
	u.ok("DELETE /v1/consumers/billing", "")
	worker.refused("404 not_found", "GET /v1/feed?consumer=billing", "")
}
