package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

var (
	orders      = client.Need{Region: "north", Type: "order"}
	southOrders = client.Need{Region: "south", Type: "order"}
	assets      = client.Need{Region: "north", Type: "asset"}
	counter     = client.Ref{Region: "north", Type: "order", ID: "counter"}
)

func add(n int) client.Edit { return client.Add(counter, client.Fields{"n": n}) }

func put(typ, id, place string, pairs ...string) *pb.Edit {
	return devicetest.Edit(pb.Edit_PUT, typ, id, place, pairs...)
}

func TestTabletsThatAreAheadOfTheBackup(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const assetBytes = 100 << 10
	old := devicetest.NewSite(t, 3)
	old.Write("north", put("order", "counter", "c", "n", "0"))
	for i := range 8 {
		old.Write("north", devicetest.Noise("asset", fmt.Sprint(i), fmt.Sprint("p", i), assetBytes))
	}
	old.Split(record.Table{Region: "north", Type: "asset"}, "p4")
	ana := newTablet(t, old, "ana", orders, assets).sync().sync(add(1)).sync(add(10))
	ben := newTablet(t, old, "ben", orders, assets).sync().sync(add(100))
	b, _ := take(t, old, backup.Options{})

	old.Write("north", put("order", "lost", "l", "from", `"the old history"`))
	old.Split(record.Table{Region: "north", Type: "order"}, "l")
	ana.sync(add(1000)).sync(add(10_000))
	ben.sync(add(100_000))
	must(t, ana.Apply(add(1_000_000)))
	must(t, old.Close())

	epoch := b.Cluster.Epoch
	for _, nodes := range []int{5, 4, 1} {
		site := restore(t, b, nodes)
		status, err := site.Status(site.Ctx)
		must(t, err)
		if status.Cluster.Epoch <= epoch || status.Cluster.ID != b.Cluster.ID || status.Copies != (nodes-1)|1 {
			t.Fatalf("after epoch %d of %s came %+v, with %d copies", epoch, b.Cluster.ID, status.Cluster, status.Copies)
		}
		epoch = status.Cluster.Epoch
		// The new history uses the same group numbers as the lost one, and passes its versions.
		site.Write("north", put("order", "new", "m", "nodes", fmt.Sprint(nodes)))
		site.Split(record.Table{Region: "north", Type: "order"}, "m")
		for i := range 20 {
			site.Write("north", put("order", fmt.Sprint(nodes, "-", i), "a"), put("order", fmt.Sprint(nodes, "+", i), "z"))
		}

		ben.pointAt(site).sync().want(counter, `synced c {"n":100111}`)
		ana.pointAt(site).sync().want(counter, `synced c {"n":1111111}`)
		for _, a := range []*tablet{ana, ben} {
			if down := a.link.Down.Load(); down > assetBytes/2 {
				t.Errorf("a tablet downloaded %d bytes, although its assets had not changed", down)
			}
			a.sync().wantCurrent(site)
			a.want(counter, `synced c {"n":1111111}`)
			a.want(client.Ref{Region: "north", Type: "order", ID: "lost"}, "")
		}
		must(t, site.Close())
	}
}

func TestUploadsThatAreNoLongerRetainedDoNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	old := devicetest.NewSite(t, 1)
	old.Write("north", put("order", "counter", "c", "n", "0"))
	ana := newTablet(t, old, "ana", orders).sync().sync(add(1))
	b, _ := take(t, old, backup.Options{})
	ana.config.Retain = -1
	ana.pointAt(old).sync(add(10))
	ana.config.Retain = 0
	ana.pointAt(old).sync(add(100))
	must(t, old.Close())

	site := restore(t, b, 1)
	ana.pointAt(site).sync(add(1000)).want(counter, `synced c {"n":1101}`)
	later, _ := take(t, site, backup.Options{})
	ana.sync(add(10_000))
	must(t, site.Close())

	site = restore(t, later, 1)
	ana.pointAt(site).sync().want(counter, `synced c {"n":11101}`)
	ana.wantCurrent(site)
}

func TestAMoveIsOfferedAgainAndLeavesOneRecord(t *testing.T) {
	t.Parallel()
	old := devicetest.NewSite(t, 1)
	old.Write("north", put("order", "counter", "c", "n", "7"))
	ana := newTablet(t, old, "ana", orders, southOrders).sync()
	b, _ := take(t, old, backup.Options{})
	must(t, ana.Move(counter, "south", "s"))
	ana.sync()
	must(t, old.Close())

	site := restore(t, b, 1)
	// A witness looks before each of the tablet's requests.
	witness := newTablet(t, site, "witness", orders, southOrders)
	var seen []int
	ana.config.Progress = func(p client.Progress) {
		if p.Activity == client.Connecting {
			seen = append(seen, len(witness.sync().records()))
		}
	}
	ana.pointAt(site).sync().wantRecords(map[string]string{"south/order/counter": `synced s {"n":7}`})
	ana.wantCurrent(site)
	if !slices.Equal(slices.Compact(seen), []int{1}) {
		t.Errorf("between the tablet's requests, the record was in so many regions: %v", seen)
	}
}
