package office

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

func emptyGuards(u user) {
	const path = "/v1/tables/guard/order/records/1"
	u.ok("PUT "+path, `{"fields":{"status":"done"}}`)
	for _, body := range []string{
		``, `null`, `{}`, `{"fields":null}`, `{"bytes":{}}`, `{"place":"p"}`, `{"fields":{},"require":{}}`, `{"fields":{},"require":null}`,
		`{"fields":{},"require":{"fields":null}}`, `{"fields":{},"require_hash":null}`, `{"fields":{},"require_hash":""}`, `{"fields":{},"seen":{}}`,
		`{"fields":{},"require":{"fields":{"status":"x"}},"require":{"fields":{"status":"done"}}}`,
	} {
		u.refused("400 malformed", "PUT "+path, body)
		if members, ok := strings.CutPrefix(body, `{"`); ok {
			u.refused("400 malformed", "POST /v1/uploads", `{"region":"guard","edits":[{"op":"put","type":"order","id":"1","`+members+`]}`)
		}
	}
	for _, header := range []string{"If-Match", "If-None-Match", "Idempotency-Key"} {
		u.refused("400 malformed", "DELETE "+path, "", header, "")
	}
	u.shows(`"status":"done"`, "GET "+path, "")
	u.shows(`"changed":1`, "PUT "+path, `{"bytes":{"b":"AA=="}}`)
	u.shows(`"changed":1`, "PUT "+path, `{"fields":{}}`)
}

func atomicUploads(u user) {
	u.fill("atomic", "t", 2, `{"n":1}`)
	const edits = `"edits":[{"op":"add","type":"t","id":"r0","fields":{"n":1}},{"op":"patch","type":"t","id":"r1","require":{"fields":{"n":%d}},"fields":{"m":1}},{"op":"delete","type":"t","id":"x"}]}`
	receipt := get[Receipt](u, "POST /v1/uploads", `{"region":"atomic","atomic":true,`+fmt.Sprintf(edits, 0))
	var codes []string
	for _, o := range receipt.Outcomes {
		codes = append(codes, fmt.Sprint(o.Edit, o.Rejection.Code))
	}
	if fmt.Sprint(codes) != "[0aborted 1precondition_failed 2aborted]" || receipt.Changed != 0 {
		u.Errorf("%d changed: %v", receipt.Changed, codes)
	}
	u.shows(`"changed":1`, "POST /v1/uploads", `{"region":"atomic",`+fmt.Sprintf(edits, 0))
	u.ok("PUT /v1/tables/atomic/t/records/x", `{"fields":{}}`)
	for range 2 {
		u.shows(`"changed":3`, "POST /v1/uploads", `{"region":"atomic","atomic":true,`+fmt.Sprintf(edits, 1), "Idempotency-Key", "k")
	}
	u.shows(`{"n":3}`, "GET /v1/tables/atomic/t/records/r0", "")
}

func moves(u user) {
	regions := []string{"m0", "m1", "m2", "m3", "m0"}
	path := func(region string) string { return "/v1/tables/" + region + "/moving/records/1" }
	u.ok("PUT "+path("m0"), `{"place":"p","fields":{"n":0}}`)
	for i, to := range regions[1:] {
		u.shows(`"target_position"`, "POST "+path(regions[i])+"/move", `{"to":"`+to+`"}`)
		u.ok("PATCH "+path(to), fmt.Sprintf(`{"fields":{"n":%d}}`, i+1))
		u.refused("404 not_found", "PUT "+path(regions[i]), `{"fields":{}}`, "If-None-Match", "*")
	}
	changes, _ := u.drain("&type=moving", "")
	byRevision := map[uint64]FeedChange{}
	for _, c := range changes {
		byRevision[c.Revision] = c
	}
	var story []string
	for _, revision := range slices.Sorted(maps.Keys(byRevision)) {
		c := byRevision[revision]
		story = append(story, c.Op+" "+c.Region+c.MovedTo+c.MovedFrom)
	}
	const want = "put m0,delete m0m1,put m1m0,patch m1,delete m1m2,put m2m1,patch m2,delete m2m3,put m3m2,patch m3,delete m3m0,put m0m3,patch m0"
	if got := strings.Join(story, ","); got != want {
		u.Errorf("by revision, the feed gives %s", got)
	}
	u.ok("PUT "+path("taken"), `{"fields":{}}`)
	u.refused("409 id_taken", "POST "+path("m0")+"/move", `{"to":"taken"}`)
	u.refused("412 precondition_failed", "POST "+path("m0")+"/move", `{"to":"m1"}`, "If-Match", "1")
	u.refused("400 malformed", "POST "+path("m0")+"/move", `{}`)
	u.bed.user(u.T, "local", everything, []string{"m0/*"}).refused("403 forbidden", "POST "+path("m0")+"/move", `{"to":"m1"}`)
	u.shows(`"place":"p"`, "GET "+path("m0"), "")
}

func callsInTheFeed(u user) {
	u.fill("calls", "order", 1, `{"status":"open"}`)
	_, cursor := u.drain("&region=calls", FromNow)
	token, err := u.bed.IssueToken(auth.Claims{Device: "tablet-7", User: "ana", Read: everything, Write: everything})
	u.check(err)
	var edits []*pb.Edit
	for _, status := range []string{`"enroute"`, `"done"`, `"open"`} {
		edits = append(edits, &pb.Edit{Op: pb.Edit_PATCH, Type: "order", Id: "r0", Fields: []*pb.Field{{Name: "status", Value: []byte(status)}}})
	}
	upload, _, err := wire.SealUpload("calls", 0, edits, &pb.Call{Edits: 1, TimeMs: 1e12}, &pb.Call{Edits: 1, TimeMs: 60_000}, &pb.Call{Edits: 1, TimeMs: 1 << 60})
	u.check(err)
	tablet := sender.New(u.Context(), sender.For(u.bed.Profile().ForDevice(token)))
	u.check(tablet.SendUpload(upload, nil))
	u.check(tablet.Close())
	changes, _ := u.drain("&region=calls&limit=1", cursor)
	var got string
	for _, c := range changes {
		got += fmt.Sprintf("%s %s %s %s\n", c.Fields, c.Author, c.Writer, c.Made.Format(time.TimeOnly))
	}
	if got != `{"status":"enroute"} ana tablet-7 01:46:40
{"status":"done"} ana tablet-7 01:47:40
{"status":"open"} ana tablet-7 00:00:00
` {
		u.Errorf("the feed gives\n%s", got)
	}
}

func previousAndAppendedValues(u user) {
	u.operate(func() error {
		return u.bed.Admin().Call(u.Context(), http.MethodPost, PreviousPath, PreviousSetting{"bridged", true}, nil)
	})
	for _, address := range u.bed.Addrs() { // listing brings a node up to date
		u.operate(func() error {
			return u.bed.Admin().At(address).Call(u.Context(), http.MethodGet, PreviousPath, nil, nil)
		})
	}
	const path = "/v1/tables/previous/bridged/records/1"
	long := `["` + strings.Repeat("x", 2000) + `"]`
	u.ok("PUT "+path, `{"place":"p","fields":{"a":1,"b":2}}`)
	u.ok("PUT "+path, `{"place":"q","fields":{"a":1,"c":3}}`)
	u.ok("DELETE "+path, "")
	u.fill("previous", "other", 1, `{"list":`+long+`}`)
	u.ok("POST /v1/uploads", `{"region":"previous","edits":[{"op":"append","type":"other","id":"r0","fields":{"list":7}}]}`)
	feed := u.ok("GET /v1/feed?region=previous", "")
	for _, want := range []string{
		`"previous":{"exists":false,"fields":{}}`, `"previous":{"exists":true,"place":"p","fields":{"b":2},"absent":["c"]}`,
		`"previous":{"exists":true,"place":"q","fields":{"a":1,"c":3}}`, `"appended":{"list":[7]},"appended_at":{"list":1},"writer"`,
	} {
		if !strings.Contains(feed, want) {
			u.Errorf("the feed lacks %s:\n%s", want, strings.ReplaceAll(feed, long, "[...]"))
		}
	}
}

func bothSidesOfAConflict(u user) {
	const path = "/v1/tables/sides/order/records/1"
	as := func(device string) user { return u.bed.user(u.T, device, everything, everything) }
	as("creator").ok("PUT "+path, `{"place":"a","fields":{"status":"open","crew":1}}`)
	as("ana").ok("PATCH "+path, `{"fields":{"status":"done"}}`)
	as("mover").ok("PATCH "+path, `{"place":"b"}`)
	met := get[Receipt](as("ben"), "PATCH "+path, `{"fields":{"status":"held","crew":2},"seen":{"fields":{"status":"open","crew":0}}}`)
	conflict := "/v1/conflicts/sides/" + met.Outcomes[0].Conflict.ID
	shown := get[Sides](u, "GET "+conflict, "")
	as("cleo").ok("PATCH "+path, `{"fields":{"status":"closed"}}`)
	for _, keep := range []string{KeepLost, KeepCurrent} {
		u.refused("412 precondition_failed", "POST "+conflict+"/resolve", fmt.Sprintf(`{"keep":%q,"require_hash":"%s"}`, keep, shown.Current.Hash))
	}
	s := get[Sides](u, "GET "+conflict, "")
	got := fmt.Sprintln(s.LostWriters["status"].Device, s.LostWriters["crew"].Device, s.CurrentWriters["status"].Device, s.CurrentWriters["crew"].Device)
	if got != "ana creator cleo ben\n" {
		u.Errorf("the writers are %s", got)
	}
	u.ok("POST "+conflict+"/resolve", fmt.Sprintf(`{"keep":"lost","require_hash":"%s"}`, s.Current.Hash))
	u.shows(`{"crew":1,"status":"done"}`, "GET "+path, "")
	u.refused("404 not_found", "GET "+conflict, "")
}

// manyMembers returns an object's members, without its braces.
func manyMembers(count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, `,"%x":0`, i)
	}
	return text.String()[1:]
}

func TestABodyIsDecodedInMemoryThatFollowsItsSize(t *testing.T) {
	edit := func(members string) string { return `{"op":"put","type":"t","id":"1",` + members + `}` }
	for name, c := range map[string]struct{ edits, code string }{
		"fields":  {edit(`"fields":{` + manyMembers(2_000_000) + `}`), wire.CodeTooLarge},
		"absent":  {edit(`"absent":[""` + strings.Repeat(`,""`, 5_000_000) + `]`), wire.CodeTooLarge},
		"members": {edit(manyMembers(2_000_000)), wire.CodeMalformed},
		"nested":  {edit(`"fields":{"a":{` + manyMembers(1_000_000) + `}}`), ""},
		"spread":  {strings.Repeat(edit(`"fields":{`+manyMembers(4000)+`}`)+",", 249) + edit(`"fields":{}`), ""},
	} {
		body := `{"edits":[` + c.edits + `]}`
		r := request{Request: httptest.NewRequest(http.MethodPost, "/", nil), body: [][]byte{[]byte(body)}, decoding: newBudget(0)}
		arrived := r.body // so that freeing it does not hide what decoding keeps
		var before, after runtime.MemStats
		var u upload
		runtime.GC()
		runtime.ReadMemStats(&before)
		err := r.decode(&u)
		if err == nil {
			runtime.GC() // what it keeps
		}
		runtime.ReadMemStats(&after)
		grown := int64(after.HeapAlloc - before.HeapAlloc)
		if (err == nil) != (c.code == "") || err != nil && wire.RefusalFor(err).Code != c.code || grown > 2*int64(len(body)) {
			t.Errorf("%s: %v, with %d bytes held for a body of %d", name, err, grown, len(body))
		}
		runtime.KeepAlive(u)
		runtime.KeepAlive(arrived)
		runtime.KeepAlive(&r)
	}
}
