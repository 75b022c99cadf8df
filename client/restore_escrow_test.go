package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestSavedEditsOfALostTableReachTheOfficeAfterARestore(t *testing.T) {
	t.Parallel()
	for _, scopeThen := range []string{"*/*", "east/*"} {
		site, ana, _ := pair(t, north)
		restore := site.BackUp()
		ana.apply(client.Patch(seventeen, client.Fields{"hazard": "gas-leak"}), addHours(2)).sync()
		ana.apply(client.Put(order("north", "scan"), client.Fields{"scan": noise(600_000)})).sync()
		for range 2 {
			ana = ana.as(configFor(site, "ana", "east/*"))
			if err := ana.Sync(t.Context()); client.Code(err) != "forbidden" || ana.filesHold("gas-leak") {
				t.Fatalf("the values are kept in clear: %v", err)
			}
		}
		must(t, ana.SetNeeds())
		for range 2 { // a further restore loses the list too
			site = restore()
			ana = ana.as(only(site, "ana", scopeThen)).sync().sync()
			wantListed(t, site, map[string]int{"gas-leak": 1})
		}
		wantReview(t, site, "north true", "north true")
		newApp(t, configFor(site, "cy"), north).sync().want(seventeen, `synced p {"hazard":"gas-leak","hours":2,"status":"open"}`)
	}
}

// withoutTheNorth has a user sync once under a token for another region.
func (a *app) withoutTheNorth(site *devicetest.Site, user string) *app {
	a.t.Helper()
	a = a.as(only(site, user, "east/*"))
	if err := a.Sync(a.t.Context()); client.Code(err) != "forbidden" {
		a.t.Fatalf("a sync without the table gave %v", err)
	}
	return a
}

func TestACreateInEscrowIsListedWithTheLaterEditsOfItsRecord(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	restore, nine := site.BackUp(), order("north", 9)
	ana = ana.apply(client.Put(nine, client.Fields{"status": "open"}).At("p")).sync().withoutTheNorth(site, "ana")
	ana = ana.as(configFor(site, "ana")).sync().apply(client.Patch(nine, client.Fields{"hazard": "gas-leak"})).sync()
	ana.apply(client.Add(nine, client.Fields{"hours": 2}))
	site = restore()
	ana.as(only(site, "ana")).sync()
	wantReview(t, site, "north true", "north true", "north true")
	newApp(t, configFor(site, "cy"), north).sync().want(nine, `synced p {"hazard":"gas-leak","hours":2,"status":"open"}`)
}

func TestEditsInEscrowWaitForRoomOnTheOfficesList(t *testing.T) {
	t.Parallel()
	const calls = 6
	for _, scopeThen := range []string{"east/*", "north/note"} { // the second covers half of each call
		site, ana, _ := pair(t, north)
		restore := site.BackUp()
		for i := range calls {
			note := client.Ref{Region: "north", Type: "note", ID: fmt.Sprint(i)}
			ana.apply(client.Put(order("north", i), client.Fields{"hazard": "gas-leak", "scan": strings.Repeat("x", 400_000)}), client.Put(note, client.Fields{}))
		}
		ana = ana.sync().withoutTheNorth(site, "ana")
		must(t, ana.SetNeeds())
		site = restore()
		ana = ana.as(only(site, "ana", scopeThen)).sync().sync()
		wantListed(t, site, map[string]int{"gas-leak": 2, `"left_out":4`: 1})
		must(t, ana.SetNeeds(north))
		ana.as(only(site, "ana")).sync().sync()
		wantListed(t, site, map[string]int{"gas-leak": calls})
	}
}

func TestEditsInEscrowGoOnAsTheOfficeMakesRoom(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	restore := site.BackUp()
	for i := range 30 {
		ana.apply(client.Put(order("north", 100+i), client.Fields{"hazard": "gas-leak", "scan": strings.Repeat("x", 50_000)}))
	}
	ana = ana.sync().withoutTheNorth(site, "ana")
	site = restore()
	ana = ana.withoutTheNorth(site, "ana").withoutTheNorth(site, "ana")
	wantListed(t, site, map[string]int{"gas-leak": 20, `"left_out":10`: 1})
	wantReview(t, site, append(slices.Repeat([]string{"north true"}, 20), "north false")...)
	ana.withoutTheNorth(site, "ana")
	wantListed(t, site, map[string]int{"gas-leak": 10})
}

func TestAnEraseAfterARestoreHandsInWhatIsInEscrow(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	restore, note := site.BackUp(), client.Ref{Region: "north", Type: "note", ID: "1"}
	ana.apply(client.Put(note, client.Fields{"text": "first"}))
	note.ID = "2"
	ana.apply(client.Put(note, client.Fields{"text": "second"}), client.Patch(seventeen, client.Fields{"hazard": "gas-leak"}))
	ana = ana.sync().withoutTheNorth(site, "ana")
	site = restore()
	command(t, site, "erase", "ana")
	if err := ana.as(only(site, "ana")).Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	wantListed(t, site, map[string]int{"first": 1, "second": 1, "gas-leak": 1})
}

func TestAReviewedCreateHoldsUpNoAddThatIsOfferedAgain(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	restore := site.BackUp()
	ana := newApp(t, configFor(site, "ana"), north).apply(client.Put(seventeen, client.Fields{"hours": 10}).At("p")).sync().withoutTheNorth(site, "ana")
	cy := newApp(t, configFor(site, "cy"), north).sync().apply(addHours(1)).sync()
	ben := newApp(t, configFor(site, "ben"), north).sync().apply(addHours(100)).sync()
	site = restore()
	ana.as(only(site, "ana")).sync()
	wantReview(t, site, "north true")
	ben.as(only(site, "ben")).sync().wantProblems()
	cy.as(only(site, "cy")).sync().wantProblems()
	wantHours(t, site, "111")
}
