package office

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestTheOrderOfListedCalls(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	for name, run := range map[string]func(user){"two tablets": twoTabletsWaitInNoCircle, "behind a move": callsBehindAMoveThatNeverCame} {
		t.Run(name, func(t *testing.T) { run(b.user(t, "desk", everything, everything)) })
	}
}

// handIn has a tablet give up a call, which it has made after the calls with these ids.
func (u user) handIn(tablet, region string, call *pb.Call, e *pb.Edit, after ...uint64) {
	u.Helper()
	site := devicetest.SiteOf(u.T, u.bed.Cluster)
	call.Edits, call.HandedIn = 1, true
	upload, _, err := wire.SealUpload(region, 0, []*pb.Edit{e}, call)
	u.check(err)
	upload.Writer, upload.Sequence, upload.ReviewAfter = rand.Uint64(), 1, after
	site.Upload(site.Token(tablet), upload)
}

func twoTabletsWaitInNoCircle(u user) {
	u.ok("PUT"+recordAt("pool", "1"), `{"fields":{"notes":[]}}`)
	note := func(tablet string, id uint64, after ...uint64) {
		u.handIn(tablet, "pool", &pb.Call{Id: id, TimeMs: madeMS}, devicetest.Edit(pb.Edit_APPEND, "order", "1", "", "notes", fmt.Sprint(id)), after...)
	}
	note("van1", 12, 11)
	note("van2", 22, 21)
	note("van1", 11)
	note("van2", 21)
	note("van1", 13) // it is on no circle, so it keeps its place
	list := get[RefusedList](u, "GET /v1/refused?region=pool", "").Refused
	u.refused("409 impossible", "POST /v1/refused/pool/"+list[len(list)-1].ID+"/apply", "")
	for range list {
		for _, item := range list {
			u.call("POST /v1/refused/pool/"+item.ID+"/apply", "") // it may have to wait for the next turn
		}
	}
	u.shows(`[11,12,21,22,13]`, "GET"+recordAt("pool", "1"), "")
}

func callsBehindAMoveThatNeverCame(u user) {
	for id, c := range map[string]struct {
		meanwhile func(id string)
		holder    string // or none, if the call must not apply
	}{
		"stayed":     {func(string) {}, "north"},
		"reassigned": {func(id string) { u.ok("POST"+recordAt("north", id)+"/move", `{"to":"east"}`) }, "east"},
		"namesake":   {func(id string) { u.travel(id, "south-"+id) }, "north"},
		"created again": {meanwhile: func(id string) {
			u.ok("DELETE"+recordAt("north", id), "")
			u.travel(id, "north")
		}},
		"created again after a move": {meanwhile: func(id string) {
			u.ok("POST"+recordAt("north", id)+"/move", `{"to":"east"}`)
			u.ok("DELETE"+recordAt("east", id), "")
			u.travel(id, "north")
		}},
	} {
		id = strings.ReplaceAll(id, " ", "-")
		south, behind := "south-"+id, addOne(id)
		behind.SeenAt = uint64(get[Receipt](u, "PUT"+recordAt("north", id), `{"fields":{"n":0}}`).Position)
		behind.Followed = &pb.Followed{Origin: "north", From: "north", Position: behind.SeenAt}
		u.travel("own", south)
		c.meanwhile(id)
		u.handIn("ana", "north", &pb.Call{Id: rand.Uint64(), TimeMs: madeMS - 1}, &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: id, MovedTo: south})
		apply := u.strand(south, behind, addOne("own"))
		u.refused("409 impossible", apply, "") // the move is still listed
		u.ok("DELETE /v1/refused/north/"+get[RefusedList](u, "GET /v1/refused?region=north", "").Refused[0].ID, "")
		if c.holder == "" {
			u.refused("409 impossible", apply+"?force=1", "")
			u.shows(`{"n":0}`, "GET"+recordAt("north", id), "")
			continue
		}
		u.shows(`"changed":2`, apply, "")
		u.shows(`{"n":1}`, "GET"+recordAt(c.holder, id), "")
		u.shows(`{"n":1}`, "GET"+recordAt(south, "own"), "")
	}
}
