//go:build long

package upgrade

import (
	"errors"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// In each story, the store of 0.3.0 is the same as after sound work.
func TestWhat030HasKeptTooLittleOfIsListedOrParked(t *testing.T) {
	t.Parallel()
	built := buildApps(t, "0.3.0")
	// unchecked is upgrade for one that makes problems.
	unchecked := func(a *app) *app {
		a.program = a.current
		return a.as(a.user)
	}
	for name, play := range map[string]func(a *app){
		"a delete and a patch of hidden records": func(a *app) {
			a.do(order{Do: "needs", Needs: bothNeeds[1:]}).apply(client.Delete(valve)).apply(powerOn).do(order{Do: "needs", Needs: bothNeeds})
			a.upgrade(unanswered).ends("north/pump problem hours=10 power=on; delete valve is overwrote; patch pump is overwrote")
			if !strings.Contains(a.last.Queue, `"lost":{"flow":"open"}`) || !strings.Contains(a.last.Queue, `"lost":{"power":"off"}`) {
				a.t.Errorf("the problems lack the old values: %s", a.last.Queue)
			}
		},
		"a put behind a withdrawn edit, and a sync since": func(a *app) {
			a.apply(powerOn).as("ben").apply(client.Put(pump, client.Fields{"hours": 11, "power": "on"}))
			a.stop()
			a.changeStore("DELETE FROM edit_values WHERE number = 1; DELETE FROM edits WHERE number = 1") // as its withdrawal does
			unchecked(a.start().as("cy").sync()).as("ben").sync()
			if !strings.Contains(a.last.Shown, "put pump is kept_server") || !strings.Contains(a.last.Queue, `"lost":{"power":"on"}`) {
				a.t.Errorf("no problem has the field that the put has left out: %s", a.last.Shown)
			}
		},
		"a failed call that was queued again for an erase": func(a *app) {
			a.apply(addHours(1), ifOpen).officeShutsValve().sync().command("erase").cutSync(2, requestLost).command("reinstate")
			unchecked(a).ends("north/pump problem hours=10 power=off; " + shutValve + "; add pump is outcome_unknown; patch valve is outcome_unknown")
		},
		"a saved call of which a part was purged": func(a *app) {
			before := a.site.BackUp()
			a.apply(addHours(1), ifOpen).sync().stop()
			a.changeStore("DELETE FROM edit_values WHERE number = 2; DELETE FROM edits WHERE number = 2") // as the loss of its table's scope does
			a.start().upgrade("uploads").on(before()).ends("north/pump problem hours=10 power=off; " + openValve + "; add pump is lost_by_restore")
		},
		"an absent user's add that a restored copy lacks": func(a *app) {
			before := a.site.BackUp()
			a.apply(addHours(1)).sync().as("ben").on(before()).sync()
			unchecked(a).sync().as("ana").ends("north/pump problem hours=10 power=off; " + openValve + "; add pump is lost_by_restore")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(newApp(t, devicetest.NewSite(t, 1), built, ""))
		})
	}
}

func (a *app) changeStore(statements string) {
	conn, err := sqlite3.Open(a.path)
	must(a.t, err)
	must(a.t, errors.Join(conn.Exec(statements), conn.Close()))
}
