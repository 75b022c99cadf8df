package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func guideOpen(ctx context.Context, profile, store string) error {
	config, err := client.LoadProfile(profile) // or set Servers, TLS and Token yourself
	if err != nil {
		return err
	}
	tablet, err := client.Open(store, config)
	if err != nil {
		return err
	}
	defer tablet.Close()

	orders := client.Need{Region: "north", Type: "order"}
	notes := client.Need{Region: "north", Type: "note", Under: "feeder-12/"}
	if err := errors.Join(tablet.SetNeeds(orders, notes), tablet.Sync(ctx)); err != nil {
		return err
	}
	return nil
}

func guideEdit(tablet *client.Client) error {
	ref := client.Ref{Region: "north", Type: "order", ID: "17"}
	err := tablet.Apply(
		client.Put(ref, client.Fields{"status": "open", "photo": []byte{0xff, 0xd8}}).At("feeder-12/pole-3").IfNew(),
		client.Patch(ref, client.Fields{"status": "claimed", "photo": client.Absent}).If(client.Fields{"status": "open"}),
		client.Add(ref, client.Fields{"hours": 1.5}),
		client.Append(ref, client.Fields{"log": "fuse replaced"}),
	)
	return err
}

func guideForm(ctx context.Context, tablet *client.Client, ref client.Ref) error {
	form, err := tablet.Get(ctx, ref)
	if err != nil {
		return err
	}
	form.Fields["note"] = "on my way" // minutes later
	return tablet.Apply(client.Put(ref, form.Fields).From(form))
}

func guideRead(ctx context.Context, tablet *client.Client, screen io.Writer) error {
	if err := tablet.Index("status"); err != nil {
		return err
	}
	for r, err := range tablet.Select(ctx, "type = 'order' AND field(fields, 'status') = ? ORDER BY place", "claimed") {
		var order struct{ Hours float64 }
		if err := errors.Join(err, r.Fields.Decode(&order)); err != nil {
			return err
		}
		fmt.Fprintln(screen, r.ID, r.Place, r.State, order.Hours)
	}
	return nil
}

func guideSearch(ctx context.Context, tablet *client.Client, screen io.Writer) error {
	if err := errors.Join(tablet.IndexText("order", "title", "log"), tablet.IndexLocation("order", "lat", "lon")); err != nil {
		return err
	}
	here := client.Circle{Latitude: 42.36, Longitude: -71.06, Radius: 2000}
	found, err := tablet.Search(ctx, client.Search{Text: "fuse repl", Near: &here, Limit: 20})
	for _, f := range found {
		fmt.Fprintf(screen, "%s is %.0f m away\n", f.ID, f.Distance)
	}
	return err
}

func guideWatch(ctx context.Context, tablet *client.Client, redraw func([]client.Table)) {
	for tables := range tablet.Watch(ctx) {
		redraw(tables)
	}
}

func guideProblems(tablet *client.Client, keepMine func(mine, theirs client.Fields) bool) error {
	problems, err := tablet.Problems()
	for _, p := range problems {
		if p.Code == "overwrote" && !keepMine(p.Edit.Fields, p.Lost) {
			err = errors.Join(err, tablet.Resolve(p.ID, client.Patch(p.Edit.Ref, p.Lost)))
		} else {
			err = errors.Join(err, tablet.Resolve(p.ID))
		}
	}
	return err
}

func TestGuide(t *testing.T) {
	t.Parallel()
	site, dir := devicetest.NewSite(t, 1), t.TempDir()
	profile, store := filepath.Join(dir, "ana.json"), filepath.Join(dir, "ana.db")
	must(t, site.Profile().ForDevice(site.Token("ana")).Save(profile))
	must(t, guideOpen(site.Ctx, profile, store))
	ana, screen := reopen(t, store, configFor(site, "ana")), new(strings.Builder)
	must(t, errors.Join(guideEdit(ana.Client), guideRead(site.Ctx, ana.Client, screen)))
	if screen.String() != "17 feeder-12/pole-3 pending 1.5\n" {
		t.Errorf("the screen shows %q", screen)
	}

	ana.sync()
	newApp(t, configFor(site, "ben"), north).sync().apply(client.Patch(seventeen, client.Fields{"status": "done"})).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"status": "blocked"})).sync()
	must(t, guideProblems(ana.Client, func(_, _ client.Fields) bool { return false }))
	ana.sync().want(seventeen, `synced feeder-12/pole-3 {"hours":1.5,"log":["fuse replaced"],"status":"done"}`)

	must(t, guideForm(site.Ctx, ana.Client, seventeen))
	ana.want(seventeen, `pending feeder-12/pole-3 {"hours":1.5,"log":["fuse replaced"],"note":"on my way","status":"done"}`)

	screen.Reset()
	must(t, guideSearch(site.Ctx, ana.apply(client.Patch(seventeen, client.Fields{"lat": 42.361, "lon": -71.06})).Client, screen))
	if screen.String() != "17 is 111 m away\n" {
		t.Errorf("the screen shows %q", screen)
	}

	watching, stop := context.WithCancel(site.Ctx)
	go guideWatch(watching, ana.Client, func([]client.Table) { stop() })
	site.Eventually("an edit is drawn", func() bool {
		ana.apply(client.Add(seventeen, client.Fields{"hours": 1}))
		return watching.Err() != nil
	})
}

func TestGuideShowsTheTestedCode(t *testing.T) {
	page, pageErr := os.ReadFile("../docs/client.md")
	source, sourceErr := os.ReadFile("guide_test.go")
	must(t, errors.Join(pageErr, sourceErr))
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(page, -1)
	if len(blocks) == 0 {
		t.Fatal("the guide has no code")
	}
	for _, block := range blocks {
		if !strings.Contains(strings.ReplaceAll(string(source), "\n\t", "\n"), string(block[1])) {
			t.Errorf("no test runs this:\n%s", block[1])
		}
	}
}

func TestCommandLineGuide(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Page("../docs/device.md")
}

func TestCommandLinePrintsValuesExactlyAndRefusesMistakes(t *testing.T) {
	t.Parallel()
	doctest.New(t, localcluster.Options{Nodes: 1}).Run(`$ t() { grouplog device "$@"; }
$ t put north order 1 big=12345678901234567890.10 n=9007199254740993 at=2026-01-02T03:04:05.500+00:00 'html=<a&b>'
$ t get north order 1
{"region":"north","type":"order","id":"1","place":"","state":"pending","fields":{"at":"2026-01-02T03:04:05.500+00:00","big":12345678901234567890.10,"html":"<a&b>","n":9007199254740993}}
$ t query "SELECT field(fields, 'at') AS at, field_json(fields, 'big') AS big FROM records WHERE field(fields, 'n') = ? AND id = ?" 9007199254740993 1
{"at":"2026-01-02T03:04:05.500+00:00","big":"12345678901234567890.10"}
$ t query "SELECT id, id FROM records"
grouplog: two columns are named "id": rename one with AS
$ t query "SELECT id FROM records WHERE id = ?"
grouplog: the query has 1 parameters, and 0 values are given
$ t put north order 1
grouplog: no field is given; for a record without any, write {}
$ t patch north order 1 n=1 --remove n
grouplog: field "n" is given twice
$ t patch north order 1 '{"n":1,"n":2}'
grouplog: ...duplicate...
$ t patch north order 1 "name=$(printf 'Jos\351')"
grouplog: north/order/1: invalid_edit: field "name" is not UTF-8 text: store it as bytes
$ t delete north order 1 --if '{}'
grouplog: north/order/1: invalid_edit: the condition names no field
$ t need north/order --none
grouplog: give needs or --none, not both
$ t unsaved
{"id":1,...
$ t withdraw 1 && t status --json
{"activity":"idle",..."unsaved_edits":0,...
`)
}
