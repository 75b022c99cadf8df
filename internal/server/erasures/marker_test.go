package erasures_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/filesearch"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

var must = devicetest.Must

// fleet is a cluster with tablets, and the values that have been planted in them.
type fleet struct {
	*devicetest.Site
	t       *testing.T
	shell   *doctest.Shell
	tablets string // their folder
	planted map[string][]byte
}

func newFleet(t *testing.T, nodes int) *fleet {
	shell := doctest.New(t, localcluster.Options{Nodes: nodes, Shards: 2})
	return &fleet{Site: devicetest.SiteOf(t, shell.Cluster), t: t, shell: shell, tablets: t.TempDir(), planted: map[string][]byte{}}
}

// secret returns random bytes, which are stored as they are. So any copy of them shows in a file, live or not.
func (f *fleet) secret(what string) []byte {
	f.planted[what] = make([]byte, 42)
	_, _ = rand.Read(f.planted[what])
	return f.planted[what]
}

func (f *fleet) config(name string, scopes ...string) client.Config {
	token, err := f.IssueToken(auth.Claims{Device: name, Read: scopes, Write: scopes})
	must(f.t, err)
	return client.Config{Servers: f.Addrs(), TLS: f.TLS(), Token: client.FixedToken(token)}
}

// tablet returns one that has synced the orders of some regions, and may write any.
func (f *fleet) tablet(name string, regions ...string) *client.Client {
	c, err := client.Open(filepath.Join(f.tablets, name+".db"), f.config(name, "*/*"))
	must(f.t, err)
	f.t.Cleanup(func() { _ = c.Close() }) // a test may have closed it
	f.need(c, regions...)
	return c
}

func (f *fleet) need(c *client.Client, regions ...string) {
	f.t.Helper()
	var needs []client.Need
	for _, region := range regions {
		needs = append(needs, client.Need{Region: region, Type: "order"})
	}
	must(f.t, c.SetNeeds(needs...))
	f.sync(c)
}

func (f *fleet) sync(c *client.Client, edits ...client.Edit) {
	f.t.Helper()
	if len(edits) > 0 {
		must(f.t, c.Apply(edits...))
	}
	must(f.t, c.Sync(f.Ctx))
}

func order(region, id string) client.Ref { return client.Ref{Region: region, Type: "order", ID: id} }

// readable returns all that one node gives a token that may read everything, with raw bytes decoded.
func (f *fleet) readable(node int) []byte {
	f.t.Helper()
	nodes := exchange.New(exchange.Options{Addresses: f.Addrs()[node : node+1], OnlyAddresses: true, TLS: f.TLS(), Token: exchange.FixedToken(f.Token("clerk"))})
	defer nodes.Close()
	paths := []string{"feed?cursor=oldest&limit=10000", "conflicts", "refused"}
	for _, region := range []string{"north", "south"} {
		paths = append(paths, "tables/"+region+"/order/records")
		for group := 1; group <= 3; group++ {
			paths = append(paths, fmt.Sprintf("tables/%s/order/groups/%d?from=0", region, group), fmt.Sprintf("tables/%s/order/groups/%d", region, group))
		}
	}
	var all bytes.Buffer
	for _, path := range paths {
		f.Eventually(path, func() bool {
			body, err := nodes.Do(f.Ctx, exchange.Request{Method: http.MethodGet, Path: "/v1/" + path})
			if err == nil {
				defer body.Close()
				_, err = io.Copy(&all, body)
			}
			return err == nil || !exchange.Retryable(err)
		})
	}
	for text := range strings.SplitSeq(all.String(), `"`) {
		if raw, err := base64.StdEncoding.DecodeString(text); err == nil {
			all.Write(raw)
		}
	}
	return all.Bytes()
}

// decoded returns the text of all that a stopped node can read of its log, and its models.
func (f *fleet) decoded(node int) (text []byte) {
	db, err := store.Open(store.Options{Dir: filepath.Join(f.DataDir(node), "store"), Memory: 32 << 20})
	must(f.t, err)
	defer func() { must(f.t, db.Close()) }()
	for id := range uint16(2) {
		shard, err := db.Shard(2 + id)
		must(f.t, err)
		names, err := shard.Tables()
		must(f.t, err)
		for _, name := range names {
			table, _, err := shard.Table(name)
			must(f.t, err)
			for model := range table.NewestModel() + 1 {
				text = append(text, table.StoredModel(model).GetContent()...)
			}
			for g := range table.Groups() {
				for version := g.Start; version < g.Version; version++ {
					_ = shard.Versions(table, g, version, version+1, func(updates []record.Update) error { // it may have been trimmed
						for _, u := range updates {
							text = append(append(text, u.Key...), u.Body...)
						}
						return nil
					})
				}
			}
		}
	}
	return text
}

func (f *fleet) stopped(look func()) {
	for i := range f.Size() {
		must(f.t, f.Stop(i))
	}
	look()
	for i := range f.Size() {
		must(f.t, f.Start(i))
	}
	must(f.t, f.WaitSettled(f.Ctx))
}

// Values are planted wherever servers and tablets keep any. They are erased while one node is down and another is killed, and the log is never trimmed.
func TestErasedValuesLeaveEveryFile(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.shell.Run(`$ (grouplog office previous order on; grouplog rules add order open --check 'new == null || !has(new.forbidden)' --message no) > /dev/null` + "\n")
	f.planted["shared text"], f.planted["a place"] = []byte("Quillfeather"), []byte("u10hb7xq")
	ids, puts := []string{"gone", "moved"}, []*pb.Edit(nil)
	for i := range 60 {
		puts = append(puts, devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(i), fmt.Sprint(i%10), "owner", []string{`"Quillfeather"`, `"Northgate"`}[i%2]))
		if i%2 == 0 {
			ids = append(ids, fmt.Sprint(i))
		}
	}
	f.Write("north", puts...)
	ana, ben, cy := f.tablet("ana", "north", "south"), f.tablet("ben", "north"), f.tablet("cy", "north")
	gone, moved, kept := order("north", "gone"), order("south", "moved"), order("north", "kept")
	f.sync(ana, client.Put(gone, client.Fields{"phone": f.secret("overwritten")}).At("u10hb7xq"), client.Put(kept, client.Fields{"phone": f.secret("a field"), "status": "open"}))
	f.sync(ana, client.Put(moved, client.Fields{"phone": f.secret("moved")}))
	must(t, ana.Move(moved, "north", "3"))
	photo, err := ana.Attach(gone, "photo", "door.jpg", bytes.NewReader(f.secret("a photo")))
	must(t, err)
	f.sync(ana)
	f.Split(record.Table{Region: "north", Type: "order"}, "5")
	f.sync(ben)
	f.sync(cy)
	content, err := cy.Fetch(f.Ctx, gone, photo)
	must(t, err)
	must(t, content.Close())
	for _, ref := range []client.Ref{gone, kept} {
		f.sync(ana, client.Patch(ref, client.Fields{"phone": f.secret("lost in a conflict of " + ref.ID)}))
		must(t, ben.Apply(client.Patch(ref, client.Fields{"phone": f.secret("the winner of " + ref.ID)})))
		must(t, ben.Apply(client.Patch(ref, client.Fields{"phone": f.secret("refused for " + ref.ID), "forbidden": 1})))
	}
	f.need(ben) // so he keeps his problems in a table that he no longer syncs
	must(t, cy.Apply(client.Patch(gone, client.Fields{"phone": f.secret("late")}), client.Patch(kept, client.Fields{"phone": f.secret("a late field"), "status": "done"})))
	_, err = cy.Attach(gone, "photo", "late.jpg", bytes.NewReader(f.secret("a late photo")))
	must(t, err)

	must(t, f.WaitSettled(f.Ctx))
	f.readable(0)
	f.stopped(func() {
		found := slices.Concat(filesearch.InFiles(t, f.DataDir(0), f.planted), filesearch.Present(f.decoded(0), f.planted), filesearch.InFiles(t, f.tablets, f.planted))
		if missing := slices.DeleteFunc(slices.Collect(maps.Keys(f.planted)), func(what string) bool { return slices.Contains(found, what) }); len(missing) > 0 {
			t.Fatalf("not found even before they are erased: %q", missing)
		}
	})

	must(t, f.Kill(2))
	var erasing sync.WaitGroup
	erasing.Go(func() {
		f.shell.Run(`$ again() { until grouplog office erase north order "$@" > /dev/null 2>&1; do sleep 0.1; done; }; again ` + strings.Join(ids, " ") + " & again kept --field phone; wait\n")
	})
	f.Eventually("an erasure has been ordered", func() bool {
		var listed []struct{ State string }
		return f.Admin().Call(f.Ctx, http.MethodGet, "/admin/v1/erasures", nil, &listed) == nil && len(listed) > 0
	})
	must(t, f.Kill(0))
	must(t, f.Start(0))
	erasing.Wait()
	must(t, f.Start(2))
	for i := range f.Size() {
		readable := f.readable(2 - i)
		if left := filesearch.Present(readable, f.planted); len(left) > 0 || bytes.Count(readable, []byte(`"op":"put"`)) < 60 {
			t.Errorf("node %d gives %q, or has lost the others' history", 2-i, left)
		}
	}

	for _, c := range []*client.Client{ana, ben, cy} {
		f.sync(c)
	}
	if left := filesearch.InFiles(t, f.tablets, f.planted); len(left) > 0 {
		t.Errorf("on the tablets: %q", left)
	}
	f.shell.Run(`$ grouplog office get north order kept
kept    {"status":"done"}
$ grouplog retention --erase-within 20s > /dev/null; grouplog office erasures --wait | grep -vc finished
0
`)
	taken := t.TempDir()
	_, err = backup.Take(f.Ctx, f.Admin(), taken, backup.Options{})
	must(t, err)
	if left := append(filesearch.InFiles(t, f.Dir(), f.planted), filesearch.InFiles(t, taken, f.planted)...); len(left) > 0 {
		t.Errorf("in the nodes' files or a new backup: %q", left)
	}
	for i := range f.Size() {
		must(t, f.Stop(i))
		text := f.decoded(i)
		if left := filesearch.Present(text, f.planted); len(left) > 0 || bytes.Count(text, []byte("Northgate")) < 30 {
			t.Errorf("node %d's log holds %q, and %d of the others' values", i, left, bytes.Count(text, []byte("Northgate")))
		}
	}
}

func TestALiveTabletDropsAnErasedValueFromItsProblems(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	ana, ben := f.tablet("ana", "north"), f.tablet("ben", "north")
	f.sync(ana, client.Put(order("north", "1"), client.Fields{"phone": f.secret("lost")}))
	f.sync(ben, client.Put(order("north", "1"), client.Fields{"phone": f.secret("won")}))
	go ben.Live(f.Ctx) //nolint:errcheck // it ends with the test
	f.Eventually("ben is live", func() bool {
		status, err := ben.Status()
		return err == nil && status.Activity == client.UpToDate
	})
	f.shell.Run("$ grouplog office erase north order 1 --field phone > /dev/null\n")
	f.Eventually("ben has dropped the values", func() bool {
		time.Sleep(100 * time.Millisecond)
		problems, err := ben.Problems()
		must(t, err)
		return len(problems) == 1 && len(problems[0].Lost)+len(problems[0].Edit.Fields) == 0
	})
	// He knows of the erasure now, so a new number counts.
	must(t, ben.Apply(client.Patch(order("north", "1"), client.Fields{"phone": "new"})))
	f.Eventually("the new number is saved", func() bool { return strings.Contains(f.Office("/v1/tables/north/order/records/1"), `"new"`) })
}
