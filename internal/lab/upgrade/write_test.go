package upgrade

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	assetBytes = 80 << 10
	shards     = 2
)

// write plays a short history, and packs what it leaves.
func write(t *testing.T, archive string) {
	dir := t.TempDir()
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: shards, Dir: filepath.Join(dir, "cluster")}))
	// The log has to outlast the archive.
	must(t, site.Admin().Call(site.Ctx, http.MethodPut, retention.PolicyPath, retention.Policy{MaxAge: math.MaxInt64 / 4, ShardBytes: 1 << 30}, nil))
	must(t, site.Admin().Revoke(site.Ctx, "stolen"))
	orders := record.Table{Region: "north", Type: "order"}
	edit := func(op pb.Edit_Op, id, place string, pairs ...string) {
		site.Write("north", devicetest.Edit(op, "order", id, place, pairs...))
	}

	// Snapshots and a model, with the log before them trimmed.
	var edits []*pb.Edit
	for i := range 600 {
		edits = append(edits, devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(i), fmt.Sprint("p", i%10), "status", `"open"`, "hours", "0", "note", fmt.Sprintf(`"pole %d leans"`, i*i)))
	}
	site.Write("north", edits...)
	site.Write("south", devicetest.Noise("asset", "plan", "p", assetBytes))
	site.Write(record.FleetRegion, devicetest.Edit(pb.Edit_PUT, "notice", "1", "", "text", `"Storm warning"`))
	time.Sleep(3 * time.Second) // the leader trains it in the background
	site.Trim()
	must(t, officeOf(site).Do(site.Ctx, office.Call{Method: http.MethodPut, Path: []string{"consumers", "billing"}, Body: office.ConsumerSetup{}}, new(office.Consumer)))

	// A conflict, a rejection, and receipts.
	path := filepath.Join(dir, "tablet.db")
	a := open(t, site, path)
	order := client.Ref{Region: "north", Type: "order", ID: "17"}
	must(t, errors.Join(a.SetNeeds(client.Need{Region: "north", Type: "order"}), a.Index("status"), a.Sync(site.Ctx)))
	edit(pb.Edit_PATCH, "17", "", "status", `"assigned"`)
	must(t, errors.Join(a.Apply(client.Patch(order, client.Fields{"status": "done"})), a.Apply(client.Delete(order).If(client.Fields{"hours": 0})), a.Sync(site.Ctx)))
	must(t, errors.Join(a.Apply(client.Put(order, client.Fields{"hours": 1, "photo": []byte{0xff, 0}}).At("p7")), a.Sync(site.Ctx)))
	edit(pb.Edit_PATCH, "18", "", "status", `"closed"`)
	must(t, errors.Join(a.Apply(client.Patch(client.Ref{Region: "north", Type: "order", ID: "18"}, client.Fields{"hours": 2}).If(client.Fields{"status": "open"})), a.Sync(site.Ctx)))

	// Appended items, a move, a file, and an edit that a rule refuses.
	job := func(id string) client.Ref { return client.Ref{Region: "north", Type: "order", ID: id} }
	attach := func(id, content string) {
		_, err := a.Attach(job(id), "photo", id+".jpg", strings.NewReader(strings.Repeat(content, 1000)))
		must(t, err)
	}
	rule := rules.Rule{Type: "order", Name: "status", Check: `new == null || new.?status.orValue("") != "banana"`, Message: "That is no status."}
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, rulebook.Path, rule, nil))
	for i := range 20 {
		must(t, a.Apply(client.Append(job("20"), client.Fields{"log": fmt.Sprintf("reading %d is %s", i, strings.Repeat("steady ", 20))})))
	}
	attach("21", "a leaning pole")
	must(t, errors.Join(a.SetNeeds(append(a.Needs(), client.Need{Region: "east", Type: "order"})...), a.Move(job("22"), "east", "p1")))
	must(t, errors.Join(a.Apply(client.Patch(job("23"), client.Fields{"status": "banana"})), a.Sync(site.Ctx)))

	// A file that its record has lost.
	attach("26", "a blurred photo")
	must(t, errors.Join(a.Sync(site.Ctx), a.Apply(client.Patch(job("26"), client.Fields{"photo": client.Absent})), a.Sync(site.Ctx)))

	// Half of a download.
	a.link.Allow = func(string) (down, up int, err error) {
		if a.link.Down.Load() > 0 {
			return 0, 0, errors.New("no signal")
		}
		return assetBytes * 3 / 4, 0, nil
	}
	a.link.Down.Store(0)
	must(t, a.SetNeeds(append(a.Needs(), client.Need{Region: "south", Type: "asset"})...))
	a.syncUntilOffline()

	// An upload that the server has applied and the tablet has no receipt for, and edits that are only queued.
	must(t, a.Apply(client.Add(order, client.Fields{"hours": 10})))
	must(t, a.Close())
	loseReply(t, site, path)
	a = open(t, site, path)
	must(t, a.Apply(client.Add(order, client.Fields{"hours": 100})))
	attach("24", "a fallen wire")
	must(t, errors.Join(a.Apply(client.Append(job("20"), client.Fields{"log": "last reading"})), a.Move(job("25"), "east", "p2")))
	want := answers{Offline: a.describe()}
	must(t, a.Close())

	// Lineage that the tablet has yet to follow. A clean stop saves the first part in the store; the rest is only in the Raft log.
	site.Split(orders, "p3")
	edit(pb.Edit_PATCH, "1", "p9")
	site.Split(orders, "p6")
	edit(pb.Edit_DELETE, "2", "")
	must(t, site.Stop(0))
	requireModel(t, site.DataDir(0), orders)
	must(t, errors.Join(site.Start(0), site.WaitReady(site.Ctx)))
	site.Merge(orders, "p0")
	edit(pb.Edit_APPEND, "3", "", "log", `"gate locked"`)
	site.Write("north", &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "4", MovedTo: "south"})

	want.Office = map[string]any{}
	for _, query := range []string{
		"tables", "conflicts", "feed?consumer=billing", "tables/north/order/groups", "tables/north/order/records?limit=1000",
		"tables/south/asset/groups", "tables/_fleet/notice/records", "tables/east/order/records", "refused",
	} {
		want.Office[query] = ask(t, site, query)
	}
	_, err := backup.Take(site.Ctx, site.Admin(), filepath.Join(dir, "backup"), backup.Options{Authority: authorityIn(t, site.Dir())})
	must(t, errors.Join(err, site.Kill(0)))
	packed := t.TempDir()
	must(t, os.CopyFS(filepath.Join(packed, "cluster", "n1", "data"), os.DirFS(site.DataDir(0))))

	must(t, errors.Join(site.Start(0), site.WaitReady(site.Ctx)))
	a = open(t, site, copyOf(t, path))
	must(t, a.Sync(site.Ctx))
	want.Synced, want.Files = a.describe(), a.fetchFiles()
	text, err := json.MarshalIndent(want, "", " ")
	must(t, errors.Join(err,
		os.WriteFile(filepath.Join(packed, "answers.json"), text, 0o600),
		authorityIn(t, site.Dir()).SaveCopy(filepath.Join(packed, "cluster")),
		os.Rename(filepath.Join(dir, "backup"), filepath.Join(packed, "backup")),
		os.Rename(path, filepath.Join(packed, "tablet.db")),
		os.Rename(path+filesSuffix, filepath.Join(packed, "tablet.db"+filesSuffix)),
	))
	pack(t, archive, os.DirFS(packed))
}

// loseReply syncs a store through a proxy that passes on the request and drops the reply.
func loseReply(t *testing.T, site *devicetest.Site, path string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy := site.NewProxy()
	proxy.Handle(func(_ http.ResponseWriter, forward func() []byte) {
		forward()
		cancel()
	})
	c, err := client.Open(path, client.Config{Servers: site.Addrs(), TLS: proxy.TLS(), Dial: proxy.Dial, Token: client.FixedToken(site.Token("ana"))})
	must(t, err)
	if c.Sync(ctx) == nil {
		t.Fatal("it synced without a reply")
	}
	must(t, c.Close())
}

func requireModel(t *testing.T, dataDir string, name record.Table) {
	db, err := store.Open(store.Options{Dir: filepath.Join(dataDir, "store"), Memory: 32 << 20})
	must(t, err)
	defer func() { must(t, db.Close()) }()
	for id := range uint16(shards) {
		shard, err := db.Shard(uint16(placement.FirstRegionShard) + id)
		must(t, err)
		table, _, err := shard.Table(name)
		must(t, err)
		if table.NewestModel() > 0 {
			return
		}
	}
	t.Fatal(name, "has no model yet")
}

func (a *tablet) syncUntilOffline() {
	ctx, cancel := context.WithCancel(a.t.Context())
	defer cancel()
	allow := a.link.Allow
	a.link.Allow = func(address string) (down, up int, err error) {
		down, up, err = allow(address)
		if err != nil {
			cancel()
		}
		return down, up, err
	}
	if a.Sync(ctx) == nil {
		a.t.Fatal("it synced without a link")
	}
	a.link.Allow = allow
}

func pack(t *testing.T, archive string, files fs.FS) {
	file, err := os.OpenFile(archive, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	w := zip.NewWriter(file)
	must(t, errors.Join(w.AddFS(files), w.Close(), file.Close()))
}
