package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// copies counts the records with each id in a backup.
func copies(t *testing.T, b *backup.Backup, dir string) map[string]int {
	scratch, err := store.Open(store.Options{Dir: t.TempDir(), Memory: 32 << 20})
	must(t, err)
	defer func() { must(t, scratch.Close()) }()
	found := map[string]int{}
	for _, s := range b.Shards {
		shard, err := scratch.Shard(uint16(s.ID))
		must(t, err)
		file, err := os.Open(filepath.Join(dir, fmt.Sprintf("shard-%04d", s.ID)))
		must(t, err)
		must(t, errors.Join(backup.Decompress(s, file, func(r io.Reader) error { return shard.Restore(s.Index, r) }), file.Close()))
		names, err := shard.Tables()
		must(t, err)
		for _, name := range names {
			table, _, err := shard.Table(name)
			must(t, err)
			for _, g := range table.Live(record.Range{}) {
				must(t, shard.Scan(table, g, g.Range, func(r record.Record) error {
					found[r.Key.ID()]++
					return nil
				}))
			}
		}
	}
	return found
}

// Each node is asked for its snapshots later than the one before, while records go round the regions.
func TestNoBackupLosesAMovingRecord(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const records, regions = 16, 7
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 6}))
	ctx, stop := context.WithCancel(site.Ctx)
	var movers errgroup.Group
	var moves atomic.Int64
	region := func(n int) string { return fmt.Sprint("region-", n%regions) }
	apply := func(region string, edit *pb.Edit) error {
		receipt, err := site.TryWrite(region, edit)
		if err == nil && len(receipt.Outcomes) > 0 {
			err = fmt.Errorf("%v did not apply: %v", edit, receipt)
		}
		return err
	}
	for i := range records {
		id := fmt.Sprint(i)
		site.Write(region(i), put("order", id, "p"))
		movers.Go(func() (err error) {
			for at := i; ctx.Err() == nil && err == nil; at++ {
				err = apply(region(at), &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: id, MovedTo: region(at + 1)})
				moves.Add(1)
			}
			return err
		})
	}
	defer func() {
		stop()
		must(t, movers.Wait())
	}()
	for range 5 {
		before := moves.Load()
		site.Eventually("the records move", func() bool { return moves.Load() > before+records })
		dir := t.TempDir()
		var dials atomic.Int64
		late := httptrace.WithClientTrace(site.Ctx, &httptrace.ClientTrace{GetConn: func(string) {
			time.Sleep(time.Duration(dials.Add(1)%3) * 150 * time.Millisecond)
		}})
		b, err := backup.Take(late, site.Admin(), dir, backup.Options{})
		must(t, err)
		if found := copies(t, b, dir); len(found) != records {
			t.Fatalf("the backup has %d of %d records: %v", len(found), records, found)
		}
	}
}

func TestBackupUnderLoadOutlivesItsSource(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, fault := range map[string]func(*localcluster.Cluster, int) error{"kill": (*localcluster.Cluster).Kill, "pause": (*localcluster.Cluster).Pause} {
		t.Run(name, func(t *testing.T) { backUpThrough(t, fault) })
	}
}

func backUpThrough(t *testing.T, fault func(*localcluster.Cluster, int) error) {
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	regions := []string{"north", "south", "east", "west"}
	for _, region := range regions {
		site.Write(region, devicetest.Noise("asset", "large", "p", 2<<20))
	}
	ctx, stop := context.WithCancel(site.Ctx)
	var writers errgroup.Group
	saved := make([]atomic.Int64, len(regions))
	for i, region := range regions {
		writers.Go(func() error {
			for ctx.Err() == nil {
				if _, err := site.TryWrite(region, put("order", fmt.Sprint(region, saved[i].Load()), "p")); err != nil {
					return err
				}
				saved[i].Add(1)
			}
			return nil
		})
	}
	site.Eventually("uploads flow", func() bool { return saved[0].Load() > 5 })
	before := make([]int64, len(regions))
	for i := range before {
		before[i] = saved[i].Load()
	}

	// The node fails as soon as the slow copy has begun.
	dir := t.TempDir()
	var killer sync.WaitGroup
	killer.Go(func() {
		for ctx.Err() == nil {
			if entries, _ := os.ReadDir(dir); len(entries) > 0 {
				if err := fault(site.Cluster, leaderOf(t, site, 2)); err != nil {
					t.Error(err)
				}
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	b, err := backup.Take(site.Ctx, site.Admin(), dir, backup.Options{Rate: 4 << 20, Retrying: func(err error) { t.Log(err) }})
	stop()
	killer.Wait()
	must(t, errors.Join(err, writers.Wait()))
	_, err = b.Verify(site.Ctx)
	must(t, err)
	found := copies(t, b, dir)
	for i, region := range regions {
		for n := range before[i] {
			if found[fmt.Sprint(region, n)] != 1 {
				t.Errorf("upload %d to %s was acknowledged before the backup, which lacks it", n, region)
			}
		}
	}
}

func leaderOf(t *testing.T, site *devicetest.Site, shard int) (node int) {
	status, err := site.Status(site.Ctx)
	if err != nil {
		t.Error(err)
		return 0
	}
	for i := range site.Size() {
		if site.Name(i) == status.Shards[shard].Leader {
			node = i
		}
	}
	return node
}

// The restored records are in no Raft log, so every new replica has to be sent a snapshot.
func TestARestoredClusterSurvivesLosingEveryDiskInTurn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	old := devicetest.NewSite(t, 1)
	old.Write("north", put("order", "counter", "c", "n", "0"))
	old.Write("south", put("order", "quiet", "q"))
	b, _ := take(t, old, backup.Options{})
	must(t, old.Close())

	site := restore(t, b, 3)
	for _, step := range []func(int) error{site.Kill, site.Start} {
		for i := range site.Size() {
			must(t, step(i))
		}
	}
	ana := newTablet(t, site, "ana", orders, southOrders).sync()
	for i := range site.Size() {
		must(t, errors.Join(site.Kill(i), site.Wipe(i), site.Start(i)))
		ana.sync(add(1))
		must(t, site.WaitSettled(site.Ctx))
	}
	ana.wantRecords(map[string]string{"north/order/counter": `synced c {"n":3}`, "south/order/quiet": "synced q {}"})
	ana.wantCurrent(site)
}

func TestSettingsLargerThanAnOperatorsRequestAreRestored(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	old := devicetest.NewSite(t, 1)
	const batches, each = 3, 15_000
	for batch := range batches {
		devices := make([]string, each)
		for i := range devices {
			devices[i] = fmt.Sprintf("%0*d", auth.MaxDeviceBytes, batch*each+i)
		}
		must(t, old.Admin().Call(old.Ctx, http.MethodPost, "/admin/v1/devices/revoke", devices, nil))
	}
	b, _ := take(t, old, backup.Options{})
	must(t, old.Close())
	if b.Settings.Size <= admin.MaxRequestBytes {
		t.Fatalf("the settings are only %d bytes", b.Settings.Size)
	}

	site := restore(t, b, 1)
	var revoked []cluster.Revocation
	must(t, site.Admin().Call(site.Ctx, http.MethodGet, "/admin/v1/devices/revoked", nil, &revoked))
	if len(revoked) != batches*each {
		t.Errorf("%d devices are revoked", len(revoked))
	}
}

func TestDamageIsRefused(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Noise("asset", "1", "p", 10_000))
	b, dir := take(t, site, backup.Options{})
	if _, err := backup.Take(site.Ctx, site.Admin(), dir, backup.Options{}); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("a backup over another: %v", err)
	}
	if err := b.CheckClock(b.Time.Add(-time.Hour)); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("a restore by a clock that is behind: %v", err)
	}
	other, err := pki.NewAuthority(t.TempDir(), 1, b.Cluster.Shards, nil)
	must(t, err)
	if _, err := backup.Take(site.Ctx, site.Admin(), t.TempDir(), backup.Options{Authority: other}); err == nil {
		t.Error("another cluster's keys went into a backup")
	}

	replace := func(old, new string) func([]byte) []byte {
		return func(data []byte) []byte { return []byte(strings.Replace(string(data), old, new, 1)) }
	}
	flip := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	for _, c := range []struct {
		file   string
		damage func([]byte) []byte
		want   string
	}{
		{"shard-0002", flip, "shard-0002: it is damaged"},
		{"shard-0003", func(data []byte) []byte { return data[:len(data)-1] }, "shard-0003: it is damaged"},
		{"shard-0001", nil, "no such file"},
		{"settings.json", flip, "settings.json: it is damaged"},
		{"authority.json", flip, "authority.json: it is damaged"},
		{"manifest.json", nil, "never finished"},
		{"manifest.json", replace(`"epoch": 1`, `"epoch": 2`), "fails its checksum"},
		{"manifest.json", replace(`"format": 5`, `"format": 6`), "has format 6, and this release reads format 5"},
	} {
		damaged := t.TempDir()
		must(t, os.CopyFS(damaged, os.DirFS(dir)))
		path := filepath.Join(damaged, c.file)
		data, err := os.ReadFile(path)
		must(t, errors.Join(err, os.Remove(path)))
		if c.damage != nil {
			must(t, os.WriteFile(path, c.damage(data), 0o600))
		}
		b, err := backup.Open(damaged)
		if err == nil {
			_, err = b.Verify(t.Context())
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.file, err, c.want)
		}
	}
}

// A node checks what it is sent, so damage to one shard stops a restore part-way. Closing the cluster then kills the nodes.
func TestAnInterruptedRestoreIsRunAgain(t *testing.T) {
	t.Parallel()
	old := devicetest.NewSite(t, 1)
	old.Write("north", put("order", "1", "n"))
	old.Write("south", put("order", "1", "s"))
	b, dir := take(t, old, backup.Options{})
	must(t, old.Close())

	path := filepath.Join(dir, "shard-0003")
	whole, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, append(whole, 0), 0o600)))
	options := localcluster.Options{Binary: localcluster.Binary(t), Dir: t.TempDir(), Nodes: 3, Memory: "256MiB", Backup: b, Ports: new(localcluster.Ports)}
	t.Cleanup(options.Ports.Release)
	if c, err := localcluster.Start(old.Ctx, options); err == nil {
		t.Fatal("a damaged shard was restored", c.Close())
	} else if !strings.Contains(err.Error(), "cannot load the shard: it is damaged") {
		t.Fatal(err)
	}
	must(t, os.WriteFile(path, whole, 0o600))
	site := devicetest.SiteOf(t, localcluster.ForTest(t, options))
	newTablet(t, site, "ana", orders, southOrders).sync().wantRecords(map[string]string{"north/order/1": "synced n {}", "south/order/1": "synced s {}"})
}
