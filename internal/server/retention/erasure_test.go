package retention_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/filesearch"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

var (
	must   = devicetest.Must
	orders = record.Table{Region: "north", Type: "order"}
)

// Values are planted wherever the servers keep any, and then deleted or overwritten. Nobody trims by hand, and nothing is written afterwards.
//
// Random bytes are stored as they are, so any copy of them shows in a file, live or not. Text is coded, so it is sought by decoding all
// that the stores hold, and the model that has learnt it is sought by its own bytes.
func TestDeletedDataLeavesEveryFile(t *testing.T) {
	t.Parallel()
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 2, Node: func(int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Args: []string{"--raft-entry-lifetime", "5s"}}
	}}))
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PreviousPath, office.PreviousSetting{Type: orders.Type, Keep: true}, nil))
	planted := map[string][]byte{"shared text": []byte("Quillfeather"), "one record's text": []byte("Umbervale")}
	secret := func(what string) *pb.Field {
		planted[what] = make([]byte, 40)
		_, _ = rand.Read(planted[what])
		return &pb.Field{Name: "secret", Value: planted[what], Kind: pb.Field_BYTES}
	}
	edit := func(op pb.Edit_Op, id string, fields ...*pb.Field) *pb.Edit {
		return &pb.Edit{Op: op, Type: orders.Type, Id: id, Fields: fields}
	}
	var puts, deletes []*pb.Edit
	for i := range 200 {
		owner := []string{"Quillfeather", "Northgate"}[i%2]
		puts = append(puts, devicetest.Edit(pb.Edit_PUT, orders.Type, fmt.Sprint(i), fmt.Sprint(i%10), "owner", `"`+owner+`"`, "number", fmt.Sprint(i)))
		if i%2 == 0 {
			deletes = append(deletes, edit(pb.Edit_DELETE, fmt.Sprint(i)))
		}
	}
	site.Write(orders.Region, append(puts, edit(pb.Edit_PUT, "a", secret("deleted from a snapshot")), edit(pb.Edit_PUT, "b", secret("overwritten")),
		edit(pb.Edit_PUT, "c", secret("lost in a conflict")), devicetest.Edit(pb.Edit_PUT, orders.Type, "d", "", "owner", `"Umbervale"`))...)
	id := func(what string) string {
		planted[what] = []byte(rand.Text())
		return string(planted[what])
	}
	plain, imported, moved := id("an id"), id("an imported id"), id("an id that has moved")
	row := edit(pb.Edit_PUT, imported)
	row.Import = new(pb.Import)
	site.Write(orders.Region, edit(pb.Edit_PUT, plain), row, edit(pb.Edit_PUT, moved))
	site.Write(orders.Region, &pb.Edit{Op: pb.Edit_MOVE, Type: orders.Type, Id: moved, MovedTo: "south"})
	site.Trim()
	site.Write(orders.Region, edit(pb.Edit_PUT, "e", secret("deleted from the log")))
	rival := &pb.Field{Name: "secret", Value: []byte("1"), Seen: new(uint64(0))}
	conflict := site.Write(orders.Region, edit(pb.Edit_PATCH, "c", rival)).Outcomes[0].Conflict
	site.Write(orders.Region, edit(pb.Edit_PATCH, "b", &pb.Field{Name: "secret", Value: []byte("2")}))
	site.Split(orders, "5")

	// Node 0 is searched first, and may be the one that the commits did not wait for. A read brings it up to date.
	must(t, site.WaitSettled(site.Ctx))
	first := office.NewClient(exchange.Options{Addresses: site.Addrs()[:1], OnlyAddresses: true, TLS: site.TLS(), Token: exchange.FixedToken(site.Token("clerk"))})
	defer first.Close()
	_, err := first.Tables(site.Ctx, office.Filter{})
	must(t, err)

	stopped := func(look func()) {
		for i := range site.Size() {
			must(t, site.Stop(i))
		}
		look()
		for i := range site.Size() {
			must(t, site.Start(i))
		}
		must(t, site.WaitSettled(site.Ctx))
	}
	stopped(func() {
		live, model := decoded(t, site.DataDir(0))
		planted["the model"] = model
		found := append(filesearch.InFiles(t, site.DataDir(0), planted), filesearch.Present(live, planted)...)
		for what := range planted {
			if !slices.Contains(found, what) {
				t.Fatalf("%s is not found even before it is deleted", what)
			}
		}
	})

	site.Write(orders.Region, append(deletes, edit(pb.Edit_DELETE, "a"), edit(pb.Edit_DELETE, "d"), edit(pb.Edit_DELETE, "e"))...)
	site.Write(orders.Region, edit(pb.Edit_DELETE, plain), edit(pb.Edit_DELETE, imported))
	site.Write("south", edit(pb.Edit_DELETE, moved))
	config := site.Config("clerk")
	clerk := office.NewClient(exchange.Options{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
	defer clerk.Close()
	resolve := office.Call{Method: http.MethodPost, Path: []string{"conflicts", orders.Region, conflict.Id, "resolve"}, Key: "k", Body: office.Resolution{Keep: "current"}}
	must(t, clerk.Do(site.Ctx, resolve, new(map[string]any)))
	must(t, site.Admin().Call(site.Ctx, http.MethodPut, retention.PolicyPath, retention.Policy{MaxAge: time.Second, ShardBytes: 1 << 30, EraseWithin: 20 * time.Second}, nil))

	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		left := filesearch.InFiles(t, site.Dir(), planted)
		if len(left) == 0 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("still in the files: %q", left)
		}
	}
	if again := site.Write(orders.Region, row); again.Changed != 0 || len(again.Outcomes) > 0 {
		t.Errorf("the deleted record's row, imported again, gave %v", again)
	}
	delete(planted, "an imported id") // which has just been sent again
	taken := t.TempDir()
	_, err = backup.Take(site.Ctx, site.Admin(), taken, backup.Options{})
	must(t, err)
	for i := range site.Size() {
		must(t, site.Stop(i))
	}
	if left := append(filesearch.InFiles(t, site.Dir(), planted), filesearch.InFiles(t, taken, planted)...); len(left) > 0 {
		t.Errorf("in a stopped node's files or a new backup: %q", left)
	}
	for i := range site.Size() {
		if live, _ := decoded(t, site.DataDir(i)); len(filesearch.Present(live, planted)) > 0 || bytes.Count(live, []byte("Northgate")) != 100 {
			t.Errorf("node %d holds %q, and %d of the 100 records that stay", i, filesearch.Present(live, planted), bytes.Count(live, []byte("Northgate")))
		}
	}
}

// decoded returns the text of a stopped node's records and logs, and its newest model.
func decoded(t *testing.T, dataDir string) (text, model []byte) {
	db, err := store.Open(store.Options{Dir: filepath.Join(dataDir, "store"), Memory: 32 << 20})
	must(t, err)
	defer func() { must(t, db.Close()) }()
	for id := range uint16(2) {
		shard, err := db.Shard(2 + id)
		must(t, err)
		table, _, err := shard.Table(orders)
		must(t, err)
		model = append(model, table.StoredModel(table.NewestModel()).GetContent()...)
		for g := range table.Groups() {
			must(t, shard.Versions(table, g, min(max(g.Start, g.Trimmed()), g.Version), g.Version, func(updates []record.Update) error {
				for _, u := range updates {
					text = append(text, u.Body...)
				}
				return nil
			}))
		}
		for _, g := range table.Live(record.Range{}) {
			must(t, shard.Scan(table, g, g.Range, func(r record.Record) error {
				text = append(text, r.Body...)
				return nil
			}))
		}
	}
	return text, model
}
