package upgrade

import (
	"crypto/rand"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

var (
	pump      = client.Ref{Region: "north", Type: "order", ID: "pump"}
	movedPump = client.Ref{Region: "south", Type: "order", ID: "pump"}
	valve     = client.Ref{Region: "north", Type: "order", ID: "valve"}
	bothNeeds = []client.Need{{Region: "north", Type: "order"}, {Region: "south", Type: "order"}}

	powerOn = client.Patch(pump, client.Fields{"power": "on"})
	// ifOpen takes its call down with it, once the office has shut the valve.
	ifOpen = client.Patch(valve, client.Fields{"flow": "half"}).If(client.Fields{"flow": "open"})
)

func addHours(n int) client.Edit { return client.Add(pump, client.Fields{"hours": n}) }

func (a *app) officeSets(id, field, value string) *app {
	a.site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", id, "", field, value))
	return a
}

func (a *app) officeShutsValve() *app { return a.officeSets("valve", "flow", `"shut"`) }

func (a *app) officeMovesPump() *app {
	a.site.Write("north", &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "pump", MovedTo: "south"})
	return a
}

func (a *app) attach(step, file string) *app {
	a.t.Helper()
	return a.do(order{Do: step + " attach", File: file, Edits: []client.Edit{{Ref: pump}}})
}

func (a *app) command(verb string) *app {
	must(a.t, a.site.Admin().Call(a.site.Ctx, http.MethodPost, "/admin/v1/devices/"+verb, []string{"van"}, nil))
	return a
}

// handsIn upgrades a tablet that has queued a failed call again, to hand it in before it erases itself. The call is then a problem once more.
func (a *app) handsIn(lose loss) *app {
	a.t.Helper()
	a.apply(addHours(1), ifOpen).officeShutsValve().sync().command("erase").cutSync(2, lose)
	a.last.Queue = ""
	return a.willSee("north/pump problem hours=10 power=off; " + shutValve + "; add pump is aborted; " + valveRefusal).upgrade(a.byRelease("handing_in", "problems"))
}

// newApp returns a tablet of the release on which ana has synced two orders.
func newApp(t *testing.T, site *devicetest.Site, built apps, key string) *app {
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "pump", "p", "hours", "10", "power", `"off"`), devicetest.Edit(pb.Edit_PUT, "order", "valve", "p", "flow", `"open"`))
	a := &app{apps: built, t: t, site: site, program: built.released, path: filepath.Join(t.TempDir(), "tablet.db"), key: key, user: "ana"}
	return a.start().do(order{Do: "needs", Needs: bothNeeds}).sync()
}

// ends syncs, and checks that nothing is left to send, and that the cluster has what the app shows.
func (a *app) ends(shown string) {
	a.t.Helper()
	if queue := a.sync().want(shown).last.Queue; !strings.HasPrefix(queue, "[[],") || !strings.HasSuffix(queue, ",0]") {
		a.t.Errorf("calls or files are left: %.2000s", queue)
	}
	fresh := &app{t: a.t, site: a.site, program: a.current, path: filepath.Join(a.t.TempDir(), "new.db"), user: "cy"}
	records := fresh.start().do(order{Do: "needs", Needs: bothNeeds}).sync().last.Shown
	if !strings.HasPrefix(strings.ReplaceAll(shown, " problem ", " synced "), records) {
		a.t.Errorf("a new tablet sees %s", records)
	}
}

const (
	openValve    = "north/valve synced flow=open"
	shutValve    = "north/valve problem flow=shut"
	valveRefusal = "patch valve is precondition_failed"
)

// The real library of a release plays each story up to the upgrade, against today's cluster.
var queueStories = map[string]func(a *app){
	"awaiting its author": func(a *app) {
		a.as("").apply(addHours(1)).upgrade("edits WHERE author != 'ana'")
		a.as("ana")
		if a.release == "0.6.0" { // since then an edit that nobody has signed goes to no user unasked
			a.sync().want("north/pump problem hours=10 power=off; " + openValve + "; add pump is author_unknown")
			a.do(order{Do: "resolve", Edits: []client.Edit{addHours(1)}})
		}
		a.ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"with a draft": func(a *app) {
		a.upgrade("").officeSets("pump", "power", `"locked out"`).sync().apply(powerOn)
		a.ends("north/pump problem hours=10 power=on; " + openValve + "; patch pump is overwrote")
	},
	"awaiting its value": func(a *app) {
		a.attach("begin", "first").apply(addHours(1)).kill()
		a.upgrade("late WHERE NOT complete").ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"a photo that a later edit replaces": func(a *app) {
		a.attach("begin", "first").apply(client.Patch(pump, client.Fields{"photo": "none"})).attach("end", "first")
		a.upgrade("late WHERE complete AND NOT queued").ends("north/pump synced hours=10 photo=none power=off; " + openValve)
	},
	"the later of two photos, behind an edit that is withdrawn": func(a *app) {
		a.attach("begin", "first").attach("begin", "second").attach("end", "first")
		a.apply(client.Patch(pump, client.Fields{"photo": "none"})).attach("end", "second")
		a.upgrade("late WHERE complete AND NOT queued").do(order{Do: "withdraw"})
		a.ends("north/pump synced hours=10 photo=second power=off; " + openValve)
	},
	"an unsent photo": func(a *app) {
		a.attach("begin", "first").attach("end", "first").upgrade("edits WHERE upload IS NULL")
		a.ends("north/pump synced hours=10 photo=first power=off; " + openValve)
		if got := open(a.t, a.site, filepath.Join(a.t.TempDir(), "new.db")); errors.Join(got.SetNeeds(bothNeeds...), got.Sync(a.site.Ctx)) != nil || got.fetchFiles() != 1 {
			a.t.Error("a new tablet does not get the photo")
		}
	},
	"an unsent put behind a call that fails": func(a *app) {
		a.apply(powerOn, ifOpen).apply(client.Put(pump, client.Fields{"power": "on"})).officeShutsValve().upgrade("edit_values WHERE asked IS NOT NULL")
		a.ends("north/pump problem power=on; " + shutValve + "; patch pump is aborted; " + valveRefusal)
	},
	"such a put over a value that it has not seen": func(a *app) {
		a.apply(powerOn, ifOpen).apply(client.Put(pump, client.Fields{"power": "on"})).officeShutsValve().officeSets("pump", "power", `"standby"`)
		a.as("ben").sync().upgrade("edit_values WHERE asked IS NOT NULL")
		a.as("ana").ends("north/pump problem power=on; " + shutValve + "; patch pump is aborted; " + valveRefusal + "; put pump is overwrote")
	},
	"a patch and a move behind an add that fails": func(a *app) {
		a.apply(addHours(1), ifOpen).apply(client.Patch(pump, client.Fields{"hours": 20})).apply(client.Move(pump, "south")).officeShutsValve()
		a.upgrade("edits WHERE op = -1").ends(shutValve + "; south/pump synced hours=20 power=off; add pump is aborted; " + valveRefusal)
	},
	"a patch behind an add in doubt that fails": func(a *app) {
		a.apply(addHours(1), ifOpen).officeShutsValve().cutSync(1, replyLost).apply(client.Patch(pump, client.Fields{"hours": 20}))
		a.officeSets("pump", "hours", "15").as("ben").sync().upgrade("bases")
		a.officeSets("pump", "hours", "10").as("ana").ends("north/pump problem hours=20 power=off; " + shutValve + "; add pump is aborted; " + valveRefusal)
	},
	"such a put behind an edit of a value that has changed since": func(a *app) {
		a.apply(powerOn, ifOpen).apply(client.Patch(pump, client.Fields{"hours": 20})).as("ben").apply(client.Put(pump, client.Fields{"hours": 20, "power": "on"}))
		a.officeShutsValve().officeSets("pump", "hours", "15").sync().upgrade("edit_values WHERE asked IS NOT NULL")
		a.as("ana").sync().as("ben").ends("north/pump problem hours=20 power=on; " + shutValve + "; patch pump is aborted; " + valveRefusal + "; patch pump is overwrote")
	},
	"a put behind an overwriting one that fails": func(a *app) {
		a.apply(client.Put(pump, client.Fields{"power": "on"}).Overwriting(), ifOpen).apply(client.Put(pump, client.Fields{"power": "on"}))
		a.officeShutsValve().officeSets("pump", "hours", "15").as("ben").sync().upgrade(a.byRelease("edit_values WHERE overwritten", "edit_values WHERE asked IS NOT NULL"))
		a.as("ana").ends("north/pump problem power=on; " + shutValve + "; put pump is aborted; " + valveRefusal + "; put pump is overwrote")
	},
	"an add to a field that is removed after an unsaved edit has made it": func(a *app) {
		a.apply(client.Patch(pump, client.Fields{"visits": 1})).as("ben").apply(client.Add(pump, client.Fields{"visits": 1}), powerOn)
		a.officeSets("pump", "power", `"on"`).sync().upgrade("edits WHERE upload IS NULL").as("ana").sync()
		a.site.Write("north", &pb.Edit{Op: pb.Edit_PATCH, Type: "order", Id: "pump", Fields: []*pb.Field{{Name: "visits", Kind: pb.Field_ABSENT}}})
		a.as("ben").ends("north/pump problem hours=10 power=on; " + openValve + "; add pump is removed")
	},
	"new edits behind such a call": func(a *app) {
		a.apply(powerOn, ifOpen).officeShutsValve().officeSets("pump", "power", `"standby"`).as("ben").sync().upgrade("edits WHERE upload IS NULL")
		a.apply(client.Patch(pump, client.Fields{"hours": 20, "power": "high"})).apply(client.Put(pump, client.Fields{"hours": 10, "power": "high"}))
		const problems = shutValve + "; patch pump is aborted; " + valveRefusal
		a.as("ana").sync().want("north/pump pending hours=10 power=high; " + problems)
		a.as("ben").ends("north/pump problem hours=10 power=high; " + problems + "; patch pump is overwrote")
	},
	"sealed, and the request lost": func(a *app) {
		a.apply(addHours(1)).cutSync(1, requestLost).apply(addHours(100)).upgrade("uploads WHERE NOT retained")
		a.ends("north/pump synced hours=111 power=off; " + openValve)
	},
	"sealed, the reply lost and the app killed": func(a *app) {
		a.apply(addHours(1)).apply(powerOn).apply(client.Put(pump, client.Fields{"hours": 11, "power": "on"})).cutSync(1, replyLost).apply(addHours(100)).kill()
		a.upgrade("uploads WHERE NOT retained").ends("north/pump synced hours=111 power=on; " + openValve)
	},
	"a large call whose reply is lost": func(a *app) {
		var log strings.Builder
		for range 20_000 {
			log.WriteString(rand.Text())
		}
		a.apply(addHours(1), client.Patch(pump, client.Fields{"log": log.String()})).cutSync(1, lostFrom(wire.Receipt))
		a.upgrade("uploads WHERE NOT retained AND description ->> 'Large'").ends("north/pump synced hours=11 log=520002B power=off; " + openValve)
	},
	"an add without a receipt that the copy holds": func(a *app) {
		a.apply(addHours(1)).cutSync(1, replyLost).as("ben").sync().upgrade(a.byRelease("bases", "edits WHERE position")).apply(addHours(100)).sync()
		a.as("ana").sync().as("ben").ends("north/pump synced hours=111 power=off; " + openValve)
	},
	"an add that a clone has sent": func(a *app) {
		a.apply(addHours(1)).clone().sync()
		a.as("ben").sync().upgrade("bases").as("ana").ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"saved": func(a *app) {
		a.apply(addHours(1)).cutSync(1, lostFrom(wire.TableStart)).upgrade("edits WHERE position AND NOT settled")
		a.ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"settled, and lost later": func(a *app) {
		restore := a.site.BackUp()
		a.apply(addHours(1)).sync().upgrade("edits WHERE settled").on(restore()).ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"following its record": func(a *app) {
		a.apply(addHours(1)).apply(powerOn).officeMovesPump().cutSync(2, replyLost)
		a.willSee(openValve + "; south/pump pending hours=11 power=on") // 0.4.0 leaves the add out
		a.upgrade("edits WHERE origin = 'north' AND position IS NULL").ends(openValve + "; south/pump synced hours=11 power=on")
	},
	"a move back, behind an edit that has followed": func(a *app) {
		a.apply(addHours(1)).as("ben").apply(client.Move(pump, "south")).apply(client.Move(movedPump, "north")).officeMovesPump()
		a.as("ana").sync().upgrade(a.byRelease("edits WHERE op = -1 AND goes_to = 'south'", "edits WHERE op = -1 AND EXISTS (SELECT 1 FROM edits WHERE origin = 'north')"))
		a.as("ben").ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"offered again": func(a *app) {
		restore := a.site.BackUp()
		a.apply(addHours(1)).sync().on(restore()).cutSync(2, replyLost).upgrade("uploads WHERE description ->> 'Reoffered' AND NOT retained")
		a.ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"lost, and in the copy or not": func(a *app) {
		restore := a.site.BackUp()
		a.apply(addHours(1)).sync().apply(addHours(100)).cutSync(1, lostFrom(wire.TableStart))
		a.on(restore()).as("ben").cutSync(3, requestLost).upgrade(a.byRelease("bases WHERE includes", "edits WHERE held_in"))
		a.sync().as("ana").ends("north/pump synced hours=111 power=off; " + openValve)
	},
	"saved again, while the copy holds its first saving": func(a *app) {
		restore := a.site.BackUp()
		a.apply(addHours(1)).cutSync(1, replyLost).as("ben").sync()
		a.on(restore()).as("ana").cutSync(2, lostFrom(wire.TableStart)).willSee("north/pump synced hours=11 power=off; " + openValve)
		a.upgrade(a.byRelease("edits e WHERE position AND EXISTS (SELECT 1 FROM bases WHERE epoch < e.epoch)", "edits WHERE position AND held_in")).ends("north/pump synced hours=11 power=off; " + openValve)
	},
	"vacated, and then applied in the upload that it left": func(a *app) {
		before := a.site.BackUp()
		after := a.apply(addHours(1)).sync().as("ben").apply(addHours(100)).sync().site.BackUp()
		a.on(before()).sync()
		if a.release == "0.4.0" { // it lists such a call as unsent, though a backup may hold it
			a.last.Queue = strings.Replace(a.last.Queue, `"sent":false`, `"sent":true`, 1)
		}
		a.upgrade("vacated WHERE NOT applied")
		a.on(after()).ends("north/pump synced hours=111 power=off; " + openValve)
	},
	"applied elsewhere": func(a *app) {
		before := a.site.BackUp()
		after := a.apply(addHours(1)).sync().as("ben").apply(addHours(100)).sync().site.BackUp()
		a.on(before()).sync().on(after()).sync().upgrade("vacated WHERE applied")
		a.on(before()).as("ana").sync().as("ben").ends("north/pump synced hours=111 power=off; " + openValve)
	},
	"being handed in, until the order is withdrawn": func(a *app) {
		a.handsIn(requestLost).command("reinstate").officeSets("valve", "flow", `"open"`)
		a.ends("north/pump problem hours=10 power=off; north/valve problem flow=open; add pump is aborted; " + valveRefusal)
	},
	"failed, and made again": func(a *app) {
		a.apply(addHours(1), ifOpen).officeShutsValve().sync().upgrade("problems")
		a.do(order{Do: "resolve", Edits: []client.Edit{addHours(1)}}).ends("north/pump synced hours=11 power=off; " + shutValve + "; " + valveRefusal)
	},
	"parked": func(a *app) {
		twin := a.apply(addHours(1)).clone()
		twin.apply(addHours(100)).sync()
		a.sync().upgrade("problems WHERE parked").apply(addHours(1000))
		a.ends("north/pump problem hours=1111 power=off; " + openValve + "; add pump is below_mark")
	},
	"suspect, since a clone stays on the release": func(a *app) {
		a.apply(addHours(1)).clone().apply(addHours(100)).sync()
		a.upgrade("edits WHERE upload IS NULL").ends("north/pump problem hours=111 power=off; " + openValve + "; add pump is below_mark")
	},
}

func TestQueueOf040GoesOnFromEveryState(t *testing.T) { goesOnFromEveryState(t, "0.4.0") }

func TestQueueOf050GoesOnFromEveryState(t *testing.T) { goesOnFromEveryState(t, "0.5.0") }

func TestQueueOf060GoesOnFromEveryState(t *testing.T) { goesOnFromEveryState(t, "0.6.0") }

func goesOnFromEveryState(t *testing.T, release string) {
	t.Parallel()
	built := buildApps(t, release)
	for name, play := range queueStories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(newApp(t, devicetest.NewSite(t, 1), built, ""))
		})
	}
	t.Run("encrypted", func(t *testing.T) {
		t.Parallel()
		a := newApp(t, devicetest.NewSite(t, 1), built, strings.Repeat("k", 32))
		a.apply(addHours(1)).cutSync(1, replyLost).attach("begin", "first").attach("end", "first").kill()
		a.upgrade("").ends("north/pump synced hours=11 photo=first power=off; " + openValve)
	})
}
