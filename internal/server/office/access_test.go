package office

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// hidden is in every name and value that the tablet may not read.
const hidden = "HIDDEN"

// TestNeedToKnow is promise P8, on every path. There is one shard, so the tables lie side by side in its history and its rows.
func TestNeedToKnow(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1, Relays: 1, Shards: 1})
	desk := b.user(t, "desk", everything, everything)
	secret := `{"pay":"` + strings.Repeat(hidden+" salary ", 9) + `"}`
	for _, table := range []record.Table{{Region: "mine", Type: "pay"}, {Region: hidden, Type: "job"}, {Region: "mine", Type: hidden}} {
		desk.fill(table.Region, table.Type, 40, secret)
		desk.ok(fmt.Sprintf("PATCH /v1/tables/%s/records/r1", table), `{"fields":{"pay":"`+hidden+`"},"seen":{"absent":["pay"]}}`)
	}
	desk.fill("mine", "job", 40, `{"note":"`+strings.Repeat("plain text ", 9)+`"}`)
	desk.trim(time.Time{}) // compacts, and trims nothing
	desk.ok("POST /v1/uploads", `{"region":"mine","edits":[{"op":"patch","type":"job","id":"r1","fields":{"note":"new"},"seen":{"absent":["note"]}},
		{"op":"put","type":"pay","id":"`+hidden+`","fields":`+secret+`}]}`)
	desk.ok("PUT /v1/consumers/"+hidden, `{"region":"`+hidden+`"}`)

	for node := range b.Size() {
		for name, run := range map[string]func(tablet, desk user){"JSON": jsonPaths, "sync": syncPaths, "write-only": writeOnly} {
			t.Run(fmt.Sprint(name, " on node ", node), func(t *testing.T) {
				tablet := b.user(t, "tablet", []string{"mine/job"}, []string{"mine/job", "mine/pay"})
				tablet.node = node
				run(tablet, b.user(t, "desk", everything, everything))
			})
		}
	}
	t.Run("revoked", func(t *testing.T) {
		tablet := b.user(t, "lost", []string{"mine/job"}, nil)
		_, cursor := tablet.drain("", FromNow)
		revoke := time.AfterFunc(300*time.Millisecond, func() { _ = b.Admin().Revoke(t.Context(), "lost") })
		defer revoke.Stop()
		tablet.refused("401 revoked", "GET /v1/feed?wait=60&cursor="+cursor, "")
	})
}

var opaque = regexp.MustCompile(`"(?:next|cursor)":"([^"]*)"`)

func (u user) tellsNothing(what, reply string) {
	u.Helper()
	for _, match := range opaque.FindAllStringSubmatch(reply, -1) {
		decoded, err := base64.RawURLEncoding.DecodeString(match[1])
		u.check(err)
		reply += string(decoded)
	}
	if strings.Contains(reply, hidden) {
		u.Errorf("%s leaks: %.500q", what, reply)
	}
}

func jsonPaths(tablet, desk user) {
	for request, want := range map[string]string{
		"GET /v1/tables": `[{"region":"mine","type":"job"}]`, "GET /v1/tables?region=" + hidden: `[]`, "GET /v1/tables?type=pay": `[]`,
		"GET /v1/feed": `"note":"new"`, "GET /v1/feed?limit=1": `plain text`, "GET /v1/feed?region=" + hidden: `[]`, "GET /v1/feed?type=pay": `[]`,
		"GET /v1/conflicts": `plain text`, "GET /v1/conflicts?limit=1": `"next"`, "GET /v1/conflicts?region=" + hidden: `[]`, "GET /v1/consumers": `[]`,
		"GET /v1/tables/mine/job/records?limit=3": `"next"`, "GET /v1/tables/mine/job/groups/1?from=0": `"note":"new"`,
		"GET /v1/tables/_fleet/any/records": `[]`, "GET /v1/conflicts/count?region=" + hidden: `"count":0`, "GET /v1/conflicts/count?type=pay": `"count":0`,
	} {
		tablet.shows(want, request, "")
		tablet.tellsNothing(request, tablet.ok(request, ""))
	}
	// A cursor made with a wider token widens nothing.
	_, wide := desk.drain("", FromOldest)
	tablet.tellsNothing("a borrowed cursor", tablet.ok("GET /v1/feed?cursor="+get[Feed](desk, "GET /v1/feed?limit=1", "").Cursor, ""))
	tablet.tellsNothing("a borrowed page", tablet.ok("GET /v1/conflicts?after="+get[Conflicts](desk, "GET /v1/conflicts?limit=1", "").Next, ""))

	// A refusal is the same whether or not the thing exists.
	same := func(want, request, body, real, unreal string) {
		tablet.Helper()
		message := func(name string) string {
			return strings.ReplaceAll(tablet.refused(want, strings.ReplaceAll(request, "*", name), body), name, "*")
		}
		if a, b := message(real), message(unreal); a != b {
			tablet.Errorf("%s: %q differs from %q", request, a, b)
		}
	}
	for _, path := range []string{"/records", "/records/r1", "/groups", "/groups/1", "/groups/1?from=99"} {
		same("403 forbidden", "GET /v1/tables/*"+path, "", "mine/pay", "mine/none")
		same("403 forbidden", "GET /v1/tables/*"+path, "", hidden+"/job", "none/job")
	}
	same("403 forbidden", "DELETE /v1/tables/*/job/records/r1", "", hidden, "none")
	same("403 forbidden", "GET /v1/feed?region=*&type=job", "", hidden, "none")
	same("404 not_found", "GET /v1/feed?consumer=*", "", hidden, "none")
	same("404 not_found", "POST /v1/consumers/*/commit", `{"cursor":"`+wide+`"}`, hidden, "none")
	same("403 forbidden", "PUT /v1/consumers/*", "", hidden, "none")
	same("403 forbidden", "DELETE /v1/consumers/*", "", hidden, "none")
	conflict := get[Conflicts](desk, "GET /v1/conflicts?region=mine&type=pay", "").Conflicts[0]
	same("404 not_found", "POST /v1/conflicts/mine/*/resolve", `{"keep":"lost"}`, conflict.ID, "9999-0")

	conflict = get[Conflicts](desk, "GET /v1/conflicts?region=mine&type=job", "").Conflicts[0]
	reader := tablet.bed.user(tablet.T, "reader", []string{"mine/job"}, nil)
	reader.refused("403 forbidden", "POST /v1/conflicts/mine/"+conflict.ID+"/resolve", `{"keep":"current"}`)
	reader.shows(`"code":"forbidden"`, "POST /v1/uploads", `{"region":"mine","edits":[{"op":"delete","type":"job","id":"r1"}]}`)
	desk.ok("GET /v1/tables/mine/job/records/r1", "")
}

var positions = regexp.MustCompile(`"position":\d+|"id":"\d+|"time":"[^"]*`)

// writeOnly tries a right and a wrong guess at a value. The receipts must be alike.
func writeOnly(tablet, desk user) {
	const at = " /v1/tables/mine/pay/records/guess"
	for _, winner := range []string{WinnerLatest, WinnerServer} {
		desk.setRule(Rule{Type: "pay", Winner: winner})
		for _, edit := range []string{
			`"op":"put","fields":{"pay":?}`, `"op":"patch","fields":{"pay":?}`, `"op":"patch","fields":{"x":1},"require":{"fields":{"pay":?}}`,
			`"op":"delete","require":{"fields":{"pay":?}}`, `"op":"delete","require_hash":"#"`,
			`"op":"patch","fields":{"pay":1},"seen":{"fields":{"pay":?}}`, `"op":"patch","fields":{"pay":?},"seen":{"absent":["pay"]}`,
		} {
			var receipts [2]string
			for i, guess := range []string{"50000", "60000"} {
				desk.ok("PUT"+at, `{"fields":{"pay":50000,"of":"`+hidden+`"}}`)
				hash := get[Record](desk, "GET"+at, "").Hash + Hash(i)
				text := strings.NewReplacer("?", guess, "#", hash.String()).Replace(edit)
				if strings.Contains(edit, `"put"`) {
					desk.ok("PATCH"+at, `{"absent":["of"]}`)
				}
				// The second edit's conflict is one that the token may see, and its id must not count the first's.
				receipts[i] = tablet.ok("POST /v1/uploads", `{"region":"mine","edits":[{"type":"pay","id":"guess",`+text+`},{"op":"patch","type":"job","id":"none"}]}`)
				tablet.tellsNothing(edit, receipts[i])
			}
			if positions.ReplaceAllString(receipts[0], "") != positions.ReplaceAllString(receipts[1], "") {
				tablet.Errorf("with the winner %s, %s confirms a guess:\n%s%s", winner, edit, receipts[0], receipts[1])
			}
		}
	}
	desk.ok("PUT"+at, `{"fields":{}}`)
	desk.ok("POST /v1/uploads", `{"region":"mine","edits":[{"op":"move","type":"pay","id":"guess","moved_to":"`+hidden+`"}]}`)
	tablet.tellsNothing("a moved record", tablet.refused("404 not_found", "PATCH"+at, `{"fields":{"x":1}}`))
	desk.ok("POST /v1/uploads", `{"region":"`+hidden+`","edits":[{"op":"delete","type":"pay","id":"guess"}]}`)

	// A receipt that was stored for a wider token of the same device is cut down when it is given again.
	wider := tablet.bed.user(tablet.T, "tablet", everything, everything)
	desk.setRule(Rule{Type: "pay", Winner: WinnerLatest})
	upload := fmt.Sprintf(`{"region":"mine","sequence":%d,"edits":[{"op":"patch","type":"pay","id":"r2%[1]d","fields":{"pay":1},"seen":{"absent":["pay"]}}]}`, tablet.node+1)
	wider.shows(hidden, "POST /v1/uploads", upload)
	tablet.tellsNothing("a repeated receipt", tablet.ok("POST /v1/uploads", upload))
}

func syncPaths(tablet, desk user) {
	// The wider token first, which fills the caches and shows that the test can see what it looks for.
	forbidden := []*pb.TableRequest{{Region: "mine", Type: "pay"}, {Region: hidden, Type: "job"}, {Region: "mine", Type: "none"}}
	if text, _ := desk.sync(&pb.SyncRequest{Tables: forbidden}); !strings.Contains(text, hidden+" salary") {
		desk.Fatalf("the test cannot read a sync: %.300q", text)
	}
	for name, vary := range map[string]func(*pb.SyncRequest, *pb.TableRequest){
		"first sync":   func(*pb.SyncRequest, *pb.TableRequest) {},
		"log":          func(_ *pb.SyncRequest, t *pb.TableRequest) { t.Cursors = []*pb.Cursor{{Group: 1}} },
		"snapshot":     func(_ *pb.SyncRequest, t *pb.TableRequest) { t.Cursors = []*pb.Cursor{{Group: 1, Repair: true}} },
		"cursor ahead": func(_ *pb.SyncRequest, t *pb.TableRequest) { t.Cursors = []*pb.Cursor{{Group: 1, Version: 1 << 40}} },
		"other epoch":  func(_ *pb.SyncRequest, t *pb.TableRequest) { t.Cursors = []*pb.Cursor{{ForeignRange: &pb.Range{}}} },
		"resume":       func(_ *pb.SyncRequest, t *pb.TableRequest) { t.Staged = []*pb.Staged{{Group: 1, LogThrough: 1}} },
		"heads":        func(r *pb.SyncRequest, _ *pb.TableRequest) { r.HeadsOnly = true },
		"live":         func(r *pb.SyncRequest, _ *pb.TableRequest) { r.Live = true },
	} {
		request := proto.CloneOf(&pb.SyncRequest{Tables: append([]*pb.TableRequest{{Region: "mine", Type: "job"}}, forbidden...)})
		for _, table := range request.Tables {
			vary(request, table)
		}
		text, verdicts := tablet.sync(request, func() {
			desk.ok("PATCH /v1/tables/mine/pay/records/r3", fmt.Sprintf(`{"fields":{"%s":%d}}`, hidden, time.Now().UnixNano()))
			desk.ok("PATCH /v1/tables/mine/job/records/r3", fmt.Sprintf(`{"fields":{"at":%d}}`, time.Now().UnixNano()))
		})
		tablet.tellsNothing(name, text)
		if want := strings.Repeat(wire.CodeForbidden, len(forbidden)); verdicts[1]+verdicts[2]+verdicts[3] != want || verdicts[0] == wire.CodeForbidden {
			tablet.Errorf("%s: %v", name, verdicts)
		}
	}
}

// sync returns all the text of a reply's snapshots and logs, and what became of each table.
// A live reply is followed for one more round, after change.
func (u user) sync(request *pb.SyncRequest, change ...func()) (string, map[uint32]string) {
	u.Helper()
	options := u.access()
	options.Addresses, options.Stall = options.Addresses[u.node:u.node+1], time.Minute
	client := exchange.New(options)
	defer client.Close()
	frames, err := wire.AppendFrame(nil, wire.SyncRequest, request)
	u.check(err)
	reply, err := client.Sync(u.Context(), frames)
	u.check(err)
	defer reply.Close()

	var text bytes.Buffer
	verdicts := map[uint32]string{}
	for live := request.Live; ; {
		kind, payload, err := reply.Next()
		u.check(err)
		switch kind {
		case wire.TableStart:
			var start pb.TableStart
			u.check(proto.Unmarshal(payload, &start))
			verdicts[start.Table] += "started"
			text.Write(payload)
		case wire.Part:
			var part pb.Part
			u.check(proto.Unmarshal(payload, &part))
			size := part.Snapshot.GetSize() - part.Snapshot.GetOffset()
			raw := make([]byte, size+part.LogSize)
			_, err := io.ReadFull(reply, raw)
			u.check(err)
			text.Write(payload)
			u.check(wire.ReadChunks(raw[:size], nil, func(records []record.Record) error { _, err := fmt.Fprintf(&text, "%s", records); return err }))
			u.check(wire.ReadBlocks(raw[size:], nil, func(updates []record.Update) error {
				for _, update := range updates {
					text.Write(update.Append(nil))
				}
				return nil
			}))
		case wire.TableEnd:
			var end pb.TableEnd
			u.check(proto.Unmarshal(payload, &end))
			verdicts[end.Table] += end.Error.GetCode()
		case wire.End:
			if !live {
				return text.String(), verdicts
			}
			live = false
			change[0]()
		}
	}
}
