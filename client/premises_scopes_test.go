package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
)

// Ben's call has told the store that the record is in the east, and could not follow it there.
func TestDependentFailsWithItsPremiseAfterTheRecordHasMovedOn(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ben"), north).sync().apply(client.Patch(seventeen, client.Fields{"job": 1}))
	tablet = tablet.as(configFor(site, "ana")).apply(addHours(1).If(client.Fields{"hours": 10})).as(configFor(site, "cy")).apply(addHours(5))
	officeAdds(site, "100")
	officeMoves(officeMoves(site, "north", "south"), "south", "east")
	tablet = tablet.as(configFor(site, "ben", "north/*", "south/*"))
	must(t, tablet.Sync(t.Context()))
	officeMoves(site, "east", "south")

	tablet = tablet.returnsTo(site, "ana").returnsTo(site, "cy")
	newApp(t, configFor(site, "di"), south).sync().want(inTheSouth, `synced p {"hours":110}`)
	tablet.wantProblems(`conflict moved {"job":1} {"job":1}`, `rejected precondition_failed {"hours":1} null`, `rejected aborted {"hours":5} null`)
}

func TestEditInItsTargetFailsWithAMoveThatLostItsValues(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ben"), north, south).sync().apply(client.Move(seventeen, "south")).sync()
	tablet = tablet.as(configFor(site, "ben", "south/*"))
	if err := tablet.Sync(t.Context()); client.Code(err) != "forbidden" {
		t.Fatalf("a sync without the north: %v", err)
	}
	tablet = tablet.as(configFor(site, "ana")).apply(client.Add(inTheSouth, client.Fields{"hours": 5}))

	site = officeMoves(restore(), "north", "south")
	tablet = tablet.returnsTo(site, "ben").returnsTo(site, "ana")
	tablet.want(inTheSouth, `problem p {"hours":10}`)
	tablet.wantProblems(`rejected forbidden null null`, `rejected aborted {"hours":5} null`)
}

// Ana's call has followed the record south. The restore takes the record back, and she can no longer write there.
func TestCallInItsOriginFailsWithAPremiseThatIsShutOutAfterARestore(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(1).If(client.Fields{"hours": 10}))
	officeMoves(site, "north", "south")
	tablet.sync().wantProblems()

	site = restore()
	tablet = tablet.returnsTo(site, "ben").apply(addHours(5)).as(only(site, "ana", "north/*"))
	must(t, tablet.Sync(t.Context()))
	tablet = tablet.returnsTo(site, "ben")
	wantHours(t, site, "10")
	tablet.wantProblems(`conflict moved {"hours":1} {"hours":1}`, `rejected aborted {"hours":5} null`)
}
