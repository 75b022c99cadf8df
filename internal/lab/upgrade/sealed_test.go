//go:build long

package upgrade

import (
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// Release 0.3.0 sealed a put, as a difference, in one upload with the calls that it had left fields to.
func TestSealedPutOf030ListsWhatItLacks(t *testing.T) {
	t.Parallel()
	built := buildApps(t, "0.3.0")
	const failed = shutValve + "; put pump is aborted; " + valveRefusal
	put := func(fields client.Fields) client.Edit { return client.Put(pump, fields) }
	for name, c := range map[string]struct {
		first, second client.Edit
		shown         string
	}{
		"a removal": {
			put(client.Fields{"power": "off"}), put(client.Fields{"power": "on"}),
			"north/pump problem hours=10 power=on; " + failed + "; put pump is kept_server",
		},
		"a value": {
			put(client.Fields{"hours": 10, "power": "on"}), put(client.Fields{"hours": 20, "power": "on"}),
			"north/pump problem hours=20 power=off; " + failed + "; put pump is kept_server",
		},
		"nothing, since it sets the field itself": {
			put(client.Fields{"hours": 10, "power": "on"}), put(client.Fields{"hours": 10, "power": "high"}),
			"north/pump problem hours=10 power=high; " + failed,
		},
		"nothing, since the field had that value": {
			client.Patch(pump, client.Fields{"power": "off"}), put(client.Fields{"hours": 20, "power": "off"}),
			"north/pump problem hours=20 power=off; " + shutValve + "; patch pump is aborted; " + valveRefusal,
		},
		"the removals of a delete": {
			client.Delete(pump), put(client.Fields{"power": "off"}),
			"north/pump problem hours=10 power=off; " + shutValve + "; delete pump is aborted; " + valveRefusal + "; put pump is kept_server",
		},
	} {
		for lost, lose := range map[string]loss{"request": requestLost, "reply": replyLost} {
			t.Run(name+"/"+lost+" lost", func(t *testing.T) {
				t.Parallel()
				a := newApp(t, devicetest.NewSite(t, 1), built, "")
				a.apply(c.first, ifOpen).apply(c.second).officeShutsValve().cutSync(1, lose)
				a.upgrade("edits GROUP BY upload HAVING upload AND count(*) = 3").ends(c.shown)
			})
		}
	}
}
