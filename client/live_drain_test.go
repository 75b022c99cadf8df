package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestALiveTabletHearsOfChangesAfterItsNodeIsDrained(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 4)
	// With published addresses, the drain changes none that the tablet knows, and so does not end its reply.
	operate(t, site, "tablets", "publish", site.Addrs()[0])
	var apps []*app
	for i := range 8 { // the node holds some of their regions
		config := configFor(site, fmt.Sprint("depot", i))
		config.Servers, config.LiveSilence = site.Addrs()[:1], 20*time.Minute
		a := newApp(t, config, client.Need{Region: fmt.Sprint("r", i), Type: "order"}).sync()
		stop := a.live()
		defer func() { _ = stop() }()
		site.Eventually("it is live", func() bool { return a.status().Activity == client.UpToDate })
		apps = append(apps, a)
	}
	operate(t, site, "node", "drain", site.Name(0), "--dir", site.Dir())
	time.Sleep(time.Second) // for any round that the drain has caused
	for i, a := range apps {
		site.Write(fmt.Sprint("r", i), devicetest.Edit(pb.Edit_PUT, "order", "1", "p", "n", "1"))
		site.Eventually("the change arrives", func() bool { return strings.Contains(a.sees(order(fmt.Sprint("r", i), "1")), `"n":1`) })
	}
}
