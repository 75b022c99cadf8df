package client_test

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestPutLeavesAParkedAddToTheOtherCopy(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config, restore := configFor(site, "ana"), site.BackUp()
	original := newApp(t, config, north).sync().apply(addHours(5)).apply(client.Put(order("north", 18), client.Fields{}))
	clone := original.clone(config)
	original = reopen(t, original.path, config).sync().uploadTwice()
	clone.apply(client.Put(seventeen, client.Fields{"hours": 15, "status": "done"})).sync()

	site = restore()
	clone.returnsTo(site, "ana")
	original.returnsTo(site, "ana")
	newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"hours":15,"status":"done"}`)
}

// The original saves both calls. On the clone, Ben's is still in the north when Ana's is parked in the south.
func TestCloneParksAFollowerOfAParkedCondition(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	original := newApp(t, configFor(site, "ana"), north, south).sync().apply(addHours(1).If(client.Fields{"hours": 10}))
	original = original.as(configFor(site, "ben")).apply(addHours(5))
	clone := original.clone(configFor(site, "ana"))
	officeMoves(site, "north", "south")
	original = reopen(t, original.path, configFor(site, "ana")).apply(client.Put(order("south", 18), client.Fields{}))
	original.returnsTo(site, "ana").returnsTo(site, "ben").wantProblems()

	clone.apply(client.Put(order("south", 19), client.Fields{})).sync()
	clone.wantProblems(`parked sequence_reused {"hours":1} null`, `parked sequence_reused {"hours":5} null`)
	clone.want(inTheSouth, `problem p {"hours":16}`)
}

// The move finds its record in the south already. By the time of the add, the record is back in the north.
func TestEditInItsSourceFailsWithAnArrivedMoveAfterARestore(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := newApp(t, configFor(site, "ana"), north, south, east).sync().apply(client.Move(seventeen, "south").At("q"))
	restore := officeMoves(site, "north", "south").BackUp()
	ana.sync().wantProblems()
	officeMoves(site, "south", "north")
	ana.sync().apply(addHours(5))

	site = officeMoves(restore(), "south", "east")
	ana.returnsTo(site, "ana").wantParked("null", `{"hours":5}`)
	wantInDoubt(t, site, 2)
}

func TestEditAfterAnUploadThatOneOfTwoRestoresRefusedIsSaved(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"monday", "tuesday"} {
		t.Run(last, func(t *testing.T) {
			t.Parallel()
			site := siteWithHours(t)
			backups := map[string]func() *devicetest.Site{"monday": site.BackUp()}
			ana := newApp(t, configFor(site, "ana"), north).sync().apply(client.Put(order("north", 18), client.Fields{})).sync()
			backups["tuesday"] = site.BackUp()

			site = backups["monday"]()
			ana = ana.as(only(site, "ana", "south/*"))
			if err := ana.Sync(t.Context()); client.Code(err) != "forbidden" {
				t.Fatalf("a sync without the north: %v", err)
			}
			ana = ana.returnsTo(site, "ana").apply(addHours(5))
			if last == "tuesday" {
				site = backups[last]()
			}
			ana.returnsTo(site, "ana")
			wantHours(t, site, "15")
		})
	}
}

func TestAddShowsOnceWhenARestoreLosesTwoMovesOfARecordThatCameBack(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ana"), north, south, east).sync()
	tablet.apply(client.Move(seventeen, "east")).apply(client.Move(order("east", 17), "south")).sync()
	tablet = tablet.as(configFor(site, "ben")).apply(client.Add(inTheSouth, client.Fields{"hours": 5})).sync()
	officeMoves(site, "south", "east")
	tablet.sync()

	site = restore()
	tablet = tablet.returnsTo(site, "ana")
	tablet.want(inTheSouth, `pending p {"hours":15}`)
	tablet.returnsTo(site, "ben").want(inTheSouth, `synced p {"hours":15}`)
}
