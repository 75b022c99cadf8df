package client_test

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestAnOldAppHandsInItsWorkAndIsThenToldToUpgrade(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	version := func(name, version string) client.Config {
		config := configFor(site, name)
		config.AppVersion = version
		return config
	}
	north := client.Need{Region: "north", Type: "order"}
	offline, live, current := newApp(t, version("ana", "2.9"), north).sync(), newApp(t, version("ben", "2.9"), north), newApp(t, version("cat", "2.10"), north)
	ended := make(chan error, 1)
	go func() { ended <- live.Live(site.Ctx) }()
	site.Eventually("it is live", func() bool { return live.status().Activity == client.UpToDate })
	operate(t, site, "tablets", "min-version", "2.10")
	if err := <-ended; client.Code(err) != "upgrade_required" {
		t.Fatal("Live has ended with ", err)
	}

	// Each way to sync hands in what there is first, as often as it is used.
	for _, run := range []func() error{func() error { return offline.Live(site.Ctx) }, func() error { return offline.Sync(site.Ctx) }} {
		offline.apply(addHours(2))
		offline.addPhoto(t.TempDir())
		if err := run(); client.Code(err) != "upgrade_required" || !strings.Contains(err.Error(), "2.10") {
			t.Error("the old app got ", err)
		}
		if s := offline.status(); s.Unsaved+s.UnsentFiles+s.Problems > 0 {
			t.Errorf("the old app was told too soon: %+v", s)
		}
		current.sync().want(seventeen, offline.sees(seventeen))
	}
	offline.as(version("ana", "3")).sync()
	operate(t, site, "tablets", "min-version", "--none")
	site.Eventually("the old app is accepted again", func() bool { return live.Sync(site.Ctx) == nil })
}
