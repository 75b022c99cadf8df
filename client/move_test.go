package client_test

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

var east = client.Need{Region: "east", Type: "order"}

func TestMoveToAnotherRegionAndBack(t *testing.T) {
	t.Parallel()
	site, ana, both := pair(t, north, south)
	onlyNorth, onlySouth := newApp(t, configFor(site, "cy", "north/*"), north).sync(), newApp(t, configFor(site, "di"), south).sync()

	must(t, ana.Move(seventeen, "south", "q"))
	ana.apply(client.Patch(inTheSouth, client.Fields{"moved": true})).want(seventeen, "none")
	// One edit reaches the old record before the move does, and one after.
	both.apply(client.Patch(seventeen, client.Fields{"early": 1})).sync()
	onlyNorth.apply(client.Patch(seventeen, client.Fields{"late": 1}))
	ana.sync().wantProblems()
	for _, a := range []*app{ana, both.sync(), onlySouth.sync()} {
		a.want(seventeen, "none")
		a.want(inTheSouth, `synced q {"early":1,"moved":true,"status":"open"}`)
	}
	onlyNorth.sync().want(seventeen, "none")
	late := onlyNorth.wantProblems(`conflict moved {"late":1} {"late":1}`)[0]
	if late.MovedTo != "south" || late.Edit.Ref != seventeen {
		t.Errorf("%+v", late)
	}

	for _, step := range []struct {
		from client.Ref
		to   string
	}{{inTheSouth, "north"}, {seventeen, "south"}, {inTheSouth, "north"}} {
		must(t, both.Move(step.from, step.to, "r"))
	}
	both.sync().wantProblems()
	must(t, onlyNorth.Resolve(late.ID))
	for _, a := range []*app{ana.sync(), both, onlyNorth.sync()} {
		a.want(inTheSouth, "none")
		a.want(seventeen, `synced r {"early":1,"moved":true,"status":"open"}`)
	}
	onlySouth.sync().want(inTheSouth, "none")
}

func TestMoveThatIsRefusedKeepsTheRecord(t *testing.T) {
	t.Parallel()
	site, _, _ := pair(t, north)
	site.Write("east", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "someone", `"else's"`))
	for region, code := range map[string]string{"south": "forbidden", "east": "id_taken"} {
		cy := newApp(t, configFor(site, "cy", "north/*", "east/*"), north).sync()
		cy.apply(client.Move(seventeen, region)).apply(client.Patch(order(region, 17), client.Fields{"after": true}))
		cy.sync().wantProblems(fmt.Sprint("rejected ", code, " null null"), `rejected aborted {"after":true} null`)
		cy.want(seventeen, `problem p {"status":"open"}`)
		cy.want(order(region, 17), "none")
	}
	newApp(t, configFor(site, "di"), east).sync().want(order("east", 17), `synced  {"someone":"else's"}`)
}

func TestRivalMovesLeaveOneRecord(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site, ana, ben := pair(t, north, south, east)
	agrees := newApp(t, configFor(site, "cy"), north, south).sync()
	ben.apply(client.Move(seventeen, "east"))
	agrees.apply(client.Move(seventeen, "south")).apply(client.Add(inTheSouth, client.Fields{"n": 1}))
	ana.apply(client.Move(seventeen, "south")).sync()
	agrees.sync().wantProblems()
	if lost := ben.sync().wantProblems("conflict moved null null")[0]; lost.MovedTo != "south" || lost.Edit.To != "east" {
		t.Errorf("%+v", lost)
	}
	ben.want(inTheSouth, `synced p {"n":1,"status":"open"}`)
	if got := ben.count("SELECT count(*) FROM records"); got != 1 {
		t.Errorf("there are %d records", got)
	}
}

func TestCallsFollowTheirRecordsInOrder(t *testing.T) {
	t.Parallel()
	_, ana, ben := pair(t, north, south, east)
	stays := order("north", "stays")
	ana.apply(client.Put(stays, client.Fields{})).sync()
	ben.sync().apply(client.Patch(seventeen, client.Fields{"status": "claimed"}).If(client.Fields{"status": "open"}))
	for i := range 12 {
		// Several uploads and requests' worth.
		ben.apply(client.Append(seventeen, client.Fields{"log": i}), client.Patch(seventeen, client.Fields{"scan": noise(10_000)}))
	}
	ben.apply(client.Add(seventeen, client.Fields{"n": 1}), client.Add(stays, client.Fields{"n": 1}))
	ben.apply(client.Patch(seventeen, client.Fields{"scan": client.Absent}))
	ana.apply(client.Move(seventeen, "south")).apply(client.Move(inTheSouth, "east")).sync()

	ben.sync().wantProblems(`conflict moved {"n":1} {"n":1}`, `rejected aborted {"n":1} null`)
	ana.sync().want(order("east", 17), `synced p {"log":[0,1,2,3,4,5,6,7,8,9,10,11],"status":"claimed"}`)
	ana.want(stays, "synced  {}")
	ana.want(seventeen, "none")
}

// A tablet's regions are not in step, so the row that it has in the target may be the moving record itself.
func TestOnlyTheServerSaysThatAnIDIsTaken(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "someone", `"else's"`))
	ana.sync().apply(client.Move(seventeen, "south")).apply(client.Patch(inTheSouth, client.Fields{"after": true}))
	ana.sync().wantProblems("rejected id_taken null null", `rejected aborted {"after":true} null`)

	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "p", "n", "1"))
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "18", "p", "n", "2"))
	ana.sync()
	site.Write("south", devicetest.Edit(pb.Edit_DELETE, "order", "18", ""))
	ana.apply(client.Move(order("north", 18), "south")).apply(client.Add(order("south", 18), client.Fields{"n": 10}))
	ana.want(order("south", 18), `pending p {"n":11}`)
	ana.sync().want(order("south", 18), `synced p {"n":11}`)
}
