package backup_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localbucket"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/shipper"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func (b *backups) onDuty() int {
	status, err := b.Status(b.Ctx)
	must(b.t, err)
	return slices.IndexFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Name == status.Shards[placement.MetaShard].Leader })
}

// One node hears of each cut from the third before its own link to the node on duty brings it, while records go round the regions.
func TestNoPointLosesAMovingRecord(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const records, regions = 24, 7
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 6, Copies: 1, Partitionable: true}))
	ctx, stop := context.WithCancel(site.Ctx)
	var movers errgroup.Group
	defer func() {
		stop()
		must(t, movers.Wait())
	}()
	region := func(n int) string { return fmt.Sprint("region-", n%regions) }
	for i := range records {
		site.Write(region(i), put("order", fmt.Sprint(i), "p"))
		movers.Go(func() (err error) {
			for at := i; ctx.Err() == nil && err == nil; at++ {
				_, err = site.TryWrite(region(at), &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: fmt.Sprint(i), MovedTo: region(at + 1)})
			}
			return err
		})
	}
	b := startBackups(t, site, shipper.Options{})
	onDuty := b.onDuty()
	for range 8 {
		due := b.status().Newest.Add(time.Second)
		for time.Until(due) < 20*time.Millisecond {
			due = due.Add(time.Second)
		}
		time.Sleep(time.Until(due) - 20*time.Millisecond)
		must(t, site.Cut(onDuty, (onDuty+1)%3))
		time.Sleep(300 * time.Millisecond)
		site.Heal()
		site.Eventually("that point is written", func() bool { return !b.status().Newest.Before(due.Add(-time.Second / 2)) })
		if ids, err := b.ids(time.Time{}); len(ids) != records {
			t.Fatalf("the point has %d of %d records: %v", len(ids), records, err)
		}
	}
}

func TestTheChainGoesOnThroughTheLossOfTheNodeOnDuty(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	b := startBackups(t, site, shipper.Options{})
	written := 0
	write := func() {
		for _, region := range []string{"north", "south", "east"} {
			written++
			site.Write(region, put("order", fmt.Sprint(written), "p"))
		}
	}
	for _, fault := range [][2]func(int) error{{site.Kill, site.Start}, {site.Pause, site.Resume}} {
		onDuty := b.onDuty()
		write()
		must(t, fault[0](onDuty))
		write()
		b.await()
		must(t, fault[1](onDuty))
		must(t, site.WaitSettled(site.Ctx))
	}
	b.await()
	if _, _, found, err := b.Verify(site.Ctx, time.Time{}); err != nil || found.Records != uint64(written) {
		t.Errorf("it has %d of %d records: %v", found.Records, written, err)
	}
	bases := 0
	for name := range b.objects() {
		bases += strings.Count(name, ".base.")
	}
	if bases != 3 {
		t.Errorf("three shards were copied %d times", bases)
	}
}

// In the last outage the Raft log drops what the chain lacks.
func TestABadBucketStopsNoWriteAndConfirmsNoRevocation(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	bucket, _ := localbucket.Start(t)
	store, err := url.Parse(bucket.Endpoint)
	must(t, err)
	var serve atomic.Pointer[http.HandlerFunc]
	sound := http.HandlerFunc(httputil.NewSingleHostReverseProxy(store).ServeHTTP)
	serve.Store(&sound)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*serve.Load())(w, r) }))
	t.Cleanup(proxy.Close)
	bucket.Endpoint = proxy.URL

	const lifetime = 6 * time.Second
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 2, Node: func(int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Args: []string{"--raft-entry-lifetime", lifetime.String()}}
	}}))
	site.Write("north", devicetest.Noise("asset", "in two parts", "p", 3<<20), devicetest.Noise("asset", "of a blob", "p", 3<<20))
	b := startBackups(t, site, shipper.Options{Target: &chain.Target{Path: "sync/main", Bucket: &bucket}})
	ana := officeOf(t, site)
	outage := func(name string, lasts time.Duration, fault http.HandlerFunc) {
		serve.Store(&fault)
		must(t, attach(t, ana, name, uploadPhoto(t, ana)))
		ended := time.After(lasts)
		if err := site.Admin().Revoke(site.Ctx, name); err == nil || !strings.Contains(err.Error(), "in force, but not in the backup") {
			t.Errorf("a revocation while the bucket %s: %v", name, err)
		}
		site.Eventually("the status says so", func() bool { return b.status().Late })
		<-ended
		serve.Store(&sound)
		proxy.CloseClientConnections()
		b.await()
		site.Eventually("the status says no more", func() bool { return b.status().Failure == "" })
	}
	outage("throttles", 0, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
	})
	outage("is down", 0, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	outage("hangs", 2*lifetime, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // or the server would not see the connection end
		<-r.Context().Done()
		panic(http.ErrAbortHandler)
	})
	checked, _, found, err := b.Verify(site.Ctx, time.Time{})
	if err != nil || found.Records != 5 || len(checked.Files) != 3 {
		t.Errorf("it has %d records and %d files: %v", found.Records, len(checked.Files), err)
	}
	last, _, err := b.Latest(site.Ctx, time.Time{})
	must(t, err)
	access, err := last.Access(site.Ctx, b.Keys)
	must(t, err)
	if barred := cluster.Barred(access.Settings); len(barred) != 3 {
		t.Errorf("it bars %q", barred)
	}
}
