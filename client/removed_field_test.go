package client_test

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

const lostFiveHours = `conflict removed {"hours":5} {"hours":5}`

func officeRemoves(site *devicetest.Site, region, field string) {
	site.Write(region, &pb.Edit{Op: pb.Edit_PATCH, Type: "order", Id: "17", Fields: []*pb.Field{{Name: field, Kind: pb.Field_ABSENT}}})
}

func TestAnAddThatWaitsForAnotherUserDoesNotBringBackARemovedField(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ben"), north).sync().apply(client.Patch(seventeen, client.Fields{"status": "open"}))
	tablet = tablet.as(configFor(site, "ana")).apply(step(seventeen, "ana"))
	officeRemoves(site, "north", "hours")
	tablet.apply(addHours(5)).want(seventeen, `pending p {"hours":15,"status":"open","steps":["ana"]}`)
	tablet = tablet.returnsTo(site, "ana")
	tablet.want(seventeen, `pending p {"status":"open","steps":["ana"]}`)
	tablet = tablet.returnsTo(site, "ben").as(configFor(site, "ana")).sync()
	tablet.wantProblems(lostFiveHours)
	tablet.want(seventeen, `problem p {"status":"open","steps":["ana"]}`)
}

func TestAnAddDoesNotBringBackARemovedFieldThatAnUnsavedEditHadMade(t *testing.T) {
	t.Parallel()
	for name, makes := range map[string]client.Edit{
		"add":       addHours(10),
		"patch":     client.Patch(seventeen, client.Fields{"hours": 10}),
		"overwrite": client.Put(seventeen, client.Fields{"status": "open", "hours": 10}).Overwriting(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, tablet, _ := pair(t, north)
			tablet = tablet.as(configFor(site, "ben")).apply(makes).as(configFor(site, "ana")).apply(addHours(5)).returnsTo(site, "ben")
			officeRemoves(site, "north", "hours")
			tablet = tablet.as(configFor(site, "ana")).sync()
			tablet.wantProblems(lostFiveHours)
			tablet.want(seventeen, `problem p {"status":"open"}`)
		})
	}
}

func TestAnAppendDoesNotBringBackARemovedListWhoseReceiptWasLost(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"short", strings.Repeat("long", 2000)} {
		site, ana, _ := pair(t, north)
		ana = ana.apply(step(seventeen, first)).loseReceipts(site, "ana").apply(step(seventeen, "second"))
		officeRemoves(site, "north", "steps")
		ana.sync().wantProblems(`conflict removed {"steps":"second"} {"steps":"second"}`)
		ana.want(seventeen, `problem p {"status":"open"}`)
	}
}

func TestAnAddBehindAnOwnMoveDoesNotBringBackARemovedField(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := newApp(t, configFor(site, "ana"), north, south).sync().apply(client.Move(seventeen, "south"))
	officeRemoves(site, "north", "hours")
	ana.apply(client.Add(inTheSouth, client.Fields{"hours": 5})).sync().wantProblems(lostFiveHours)
	ana.want(inTheSouth, `problem p {}`)
}

func TestAnAddMakesAFieldThatItsWriterHadRemoved(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	ana = ana.apply(addHours(10)).loseReceipts(site, "ana").apply(client.Patch(seventeen, client.Fields{"hours": client.Absent}))
	ana.apply(addHours(5)).apply(addHours(1)).sync().wantProblems()
	ana.want(seventeen, `synced p {"hours":6,"status":"open"}`)
}
