//go:build long

package upgrade

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func setHours(n int) client.Edit { return client.Patch(pump, client.Fields{"hours": n}) }

// inDoubt has ana's add meet a loss, and ben download the office's add to the same field.
func (a *app) inDoubt(lose loss) *app {
	a.apply(addHours(1)).cutSync(1, lose)
	a.officeAdds("1000")
	return a.as("ben").sync()
}

const unanswered = "edits WHERE position IS NULL"

var storiesOf030And040 = map[string]func(a *app){
	"an add in doubt that the copy lacks": func(a *app) {
		a.inDoubt(requestLost).upgrade(unanswered).sync().want("north/pump pending hours=1011 power=off; " + openValve)
		a.as("ana").ends("north/pump synced hours=1011 power=off; " + openValve)
	},
	"an add in doubt that the copy holds": func(a *app) {
		a.inDoubt(replyLost).upgrade(unanswered).ends("north/pump synced hours=1011 power=off; " + openValve)
	},
	"adds on top of one in doubt": func(a *app) {
		a.inDoubt(requestLost).apply(addHours(-20)).apply(addHours(300)).upgrade(unanswered)
		a.do(order{Do: "withdraw"}).apply(addHours(100)).want("north/pump pending hours=91 power=off; " + openValve)
		a.as("ana").sync().as("ben").ends("north/pump synced hours=1091 power=off; " + openValve)
	},
	"appends of one item, the first in doubt": func(a *app) {
		note := client.Append(pump, client.Fields{"log": "ok"})
		a.apply(note).sync().apply(note).cutSync(1, requestLost).officeSets("pump", "log", `["ok","seen"]`).as("ben").sync().apply(note)
		a.upgrade(unanswered).sync().want("north/pump pending hours=10 log=[ok,seen,ok,ok] power=off; " + openValve)
	},
	"a patch behind an add that fails": func(a *app) {
		a.apply(addHours(1), ifOpen).apply(setHours(20)).officeShutsValve().upgrade(unanswered)
		a.ends("north/pump problem hours=20 power=off; " + shutValve + "; add pump is aborted; " + valveRefusal)
	},
	"a delete and a create behind an add that fails": func(a *app) {
		a.apply(addHours(1), ifOpen).apply(client.Delete(pump)).apply(client.Put(pump, client.Fields{"power": "new"})).officeShutsValve().upgrade(unanswered)
		a.ends("north/pump problem power=new; " + shutValve + "; add pump is aborted; " + valveRefusal)
	},
	"a patch that no longer fits the copy, behind an add that fails": func(a *app) {
		a.apply(addHours(1), ifOpen).apply(client.Patch(pump, client.Fields{"hours": 20, "power": "on"})).officeShutsValve().officeSets("pump", "power", `"standby"`)
		a.as("ben").sync().upgrade(unanswered).officeSets("pump", "power", `"off"`)
		a.as("ana").ends("north/pump problem hours=20 power=on; " + shutValve + "; add pump is aborted; " + valveRefusal)
	},
	"a put that had left a field to an add that fails, and has not seen the office's value": func(a *app) {
		a.apply(addHours(1), ifOpen).apply(client.Put(pump, client.Fields{"hours": 11, "power": "on"})).officeShutsValve().officeAdds("5").as("ben").sync().upgrade(unanswered)
		a.as("ana").ends("north/pump problem hours=11 power=on; " + shutValve + "; add pump is aborted; " + valveRefusal + "; put pump is overwrote")
	},
	"a patch behind an overwriting put that fails, and had hidden the office's value": func(a *app) {
		a.apply(client.Put(pump, client.Fields{"hours": 0}).Overwriting(), ifOpen).apply(setHours(20)).officeShutsValve().officeAdds("5").as("ben").sync().upgrade(unanswered)
		a.as("ana").ends("north/pump problem hours=20 power=off; " + shutValve + "; put pump is aborted; " + valveRefusal + "; patch pump is overwrote")
	},
}

func TestOldEditsAreShownOnceAndMeetOnlyRealConflicts(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.3.0", "0.4.0"} {
		built := buildApps(t, release)
		for name, play := range storiesOf030And040 {
			t.Run(release+"/"+name, func(t *testing.T) {
				t.Parallel()
				play(newApp(t, devicetest.NewSite(t, 1), built, ""))
			})
		}
	}
}

// Release 0.3.0 has given up the receipt that would tell whether the second backup holds the add.
func TestCallOf030ThatASecondRestoreMayHoldSaysSo(t *testing.T) {
	t.Parallel()
	a := newApp(t, devicetest.NewSite(t, 1), buildApps(t, "0.3.0"), "")
	before := a.site.BackUp()
	after := a.apply(addHours(1)).sync().site.BackUp()
	a.on(before()).officeMovesPump().sync().upgrade("edits WHERE origin = 'north'")
	a.on(after()).ends("north/pump synced hours=11 power=off; " + openValve + "; add pump is outcome_unknown")
}

func (a *app) officeAdds(hours string) *app {
	a.site.Write("north", devicetest.Edit(pb.Edit_ADD, "order", "pump", "", "hours", hours))
	return a
}
