package client_test

import (
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

var newFixture = flag.String("new-fixture", "", "write a store in this release's format to this `file`")

// The fixtures' own cluster is gone. So a test takes its name out of the store, and stands in an empty cluster of a later epoch:
// to the store, its own, restored from before the first edit.
func restoredFor(t *testing.T, fixture string) (*devicetest.Site, string) {
	path := unpack(t, fixture)
	conn, err := sqlite3.Open(path)
	must(t, err)
	must(t, errors.Join(conn.Exec("UPDATE settings SET value = json_remove(value, '$.ID') WHERE name = 'cluster'"), conn.Close()))
	return devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 2, Epoch: 2})), path
}

// Tablets return after weeks on old software, so every release must open the stores in testdata. Add to them; never replace one.
func TestStoresOfEarlierReleases(t *testing.T) {
	t.Parallel()
	if *newFixture != "" {
		writeFixture(t, *newFixture)
	}
	fixtures, err := filepath.Glob("testdata/format-?.db.gz")
	if err != nil || len(fixtures) == 0 {
		t.Fatal("there are no fixtures", err)
	}
	for _, fixture := range fixtures {
		site, path := restoredFor(t, fixture)
		a := reopen(t, path, only(site, "ana"))
		a.want(seventeen, `pending p {"n":111,"status":"open"}`)
		a.wantProblems(`rejected forbidden {"kept":true} null`)
		if !a.Ready(north) || a.count("SELECT count(*) FROM records WHERE field(fields, 'status') = 'open'") != 1 {
			t.Errorf("%s: %+v", fixture, a.status())
		}
		a.sync().want(seventeen, `synced p {"n":111,"status":"open"}`)
		must(t, a.SetNeeds(south))
		a.sync().want(inTheSouth, "none") // it was rejected, so no restore may bring it back
	}
}

// The fixture was made by release 1 with a need of the north's places up to "q". Its record "hours" got an add that was rejected,
// and then a plain one. It moves five records south: "done" wholly; "half" as far as its saved put;
// "frozen" and "late" as far as a frozen put; and "queued", which it then edits, not at all.
// The cluster has lost the first two's saved puts, which are offered again. No delete can end such a move, so the app is told.
func TestHalfDoneMovesOfFormat1AreFinishedOrListed(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-1-moves.db.gz")
	for _, id := range []string{"done", "half", "late", "frozen", "queued", "hours"} {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", id, "p", "status", `"open"`))
	}
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "late", "", "note", `"by the office"`))
	a := reopen(t, path, only(site, "ana"))
	a.want(order("south", "queued"), `pending q {"crew":7,"n":1,"status":"open"}`)
	a.want(order("north", "queued"), "none")
	a.want(order("north", "hidden"), "none")
	must(t, a.SetNeeds(north, south))
	a.want(order("north", "hidden"), `synced z {"status":"open"}`)

	const halfMade = "rejected impossible null null"
	for _, p := range a.sync().wantProblems(`rejected precondition_failed {"hours":8} null`, halfMade, halfMade)[1:] {
		if p.MovedTo != "south" {
			t.Errorf("the problem does not name the move's target: %+v", p)
		}
		a.want(order("south", p.Edit.ID), `synced q {"status":"open"}`)
		a.want(p.Edit.Ref, `problem p {"status":"open"}`)
	}
	for _, tablet := range []*app{a, newApp(t, configFor(site, "ben"), north, south).sync()} {
		for id, fields := range map[string]string{"frozen": "", "late": `"note":"by the office",`, "queued": `"crew":7,"n":1,`} {
			tablet.want(order("north", id), "none")
			tablet.want(order("south", id), `synced q {`+fields+`"status":"open"}`)
		}
		if got := tablet.sees(order("north", "hours")); !strings.HasSuffix(got, `{"hours":8,"status":"open","visits":1}`) {
			t.Errorf("the hours are %s", got)
		}
	}
}

// The fixture was made by release 1, which downloaded order 17, deleted it, and froze that upload while it was offline.
func TestAFrozenDeleteOfFormat1DestroysNothingUnseen(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-1-delete.db.gz")
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "note", `"by the office"`))
	a := reopen(t, path, only(site, "ana")).sync()
	a.wantProblems("conflict changed null null")
	a.want(seventeen, `problem p {"note":"by the office"}`)
}

// The fixture was made by release 1, which downloaded orders 1 to 3, put 1, deleted 2, put 3, and tried no further sync.
func TestQueuedEditsOfFormat1DestroyNothingUnseen(t *testing.T) {
	t.Parallel()
	site, path := restoredFor(t, "testdata/format-1-queued.db.gz")
	for _, id := range []string{"1", "2"} {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", id, "p", "note", `"by the office"`, "status", `"new"`))
	}
	a := reopen(t, path, only(site, "ana"))
	a.want(order("north", "1"), `pending p {"status":"done"}`)
	a.want(order("north", "2"), "none")
	a.sync().want(order("north", "1"), `synced p {"note":"by the office","status":"done"}`)
	a.want(order("north", "2"), `problem p {"note":"by the office","status":"new"}`)
	a.want(order("north", "3"), "none")
}

func unpack(t *testing.T, fixture string) string {
	file, err := os.Open(fixture)
	must(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	must(t, err)
	image, err := io.ReadAll(unpacked)
	path := filepath.Join(t.TempDir(), "old.db")
	must(t, errors.Join(err, os.WriteFile(path, image, 0o600)))
	return path
}

// writeFixture leaves a copy, an index, a problem, and edits that are retained, frozen and queued.
func writeFixture(t *testing.T, fixture string) {
	site := devicetest.NewSite(t, 1)
	a := newApp(t, configFor(site, "ana", "north/*"), north)
	a.apply(client.Put(seventeen, client.Fields{"n": 1, "status": "open"}).At("p"), client.Put(inTheSouth, client.Fields{"kept": true})).sync()
	must(t, errors.Join(a.Index("status"), a.Close()))
	// The upload is frozen once the connection is made, and never arrives.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy, config := site.NewProxy(), configFor(site, "ana", "north/*")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	proxy.Handle(func(http.ResponseWriter, func() []byte) { cancel() })
	a = reopen(t, a.path, config)
	if a.apply(client.Add(seventeen, client.Fields{"n": 10})).Sync(ctx) == nil {
		t.Fatal("it synced without an answer")
	}
	must(t, a.apply(client.Add(seventeen, client.Fields{"n": 100})).Close())

	image, err := os.ReadFile(a.path)
	must(t, err)
	file, err := os.OpenFile(fixture, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	packed := gzip.NewWriter(file)
	_, err = packed.Write(image)
	must(t, errors.Join(err, packed.Close(), file.Close()))
}
