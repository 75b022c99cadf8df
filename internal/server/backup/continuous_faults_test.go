package backup_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localbucket"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/shipper"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
	"github.com/grouplog/grouplog/proto/pb"
)

func (b *backups) onDuty() int {
	status, err := b.Status(b.Ctx)
	must(b.t, err)
	return slices.IndexFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Name == status.Shards[placement.MetaShard].Leader })
}

// keepMoving makes records that go round seven regions until the test ends.
func keepMoving(t *testing.T, site *devicetest.Site, records int) {
	var movers sync.WaitGroup
	t.Cleanup(movers.Wait)
	region := func(n int) string { return fmt.Sprint("region-", n%7) }
	for i := range records {
		site.Write(region(i), put("order", fmt.Sprint(i), "p"))
		movers.Go(func() {
			for at := i; site.Ctx.Err() == nil; at++ {
				if _, err := site.TryWrite(region(at), &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: fmt.Sprint(i), MovedTo: region(at + 1)}); err != nil && site.Ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
}

// One node hears of each cut from the third before its own link to the node on duty brings it, while records go round the regions.
func TestNoPointLosesAMovingRecord(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const records = 24
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 6, Copies: 1, Partitionable: true}))
	keepMoving(t, site, records)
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
	if barred := b.barred(); len(barred) != 3 {
		t.Errorf("it bars %q", barred)
	}
}

func TestAPlaceThatLosesItsEndGetsANewChain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := smallSite(t)
	b := startBackups(t, site, shipper.Options{})
	before := b.objects()
	site.Write("north", put("order", "17", "p"))
	b.await()
	must(t, errors.Join(site.Admin().Revoke(site.Ctx, "stolen"), site.Stop(0), os.RemoveAll(b.Target.Path)))
	for name, data := range before {
		path := filepath.Join(b.Target.Path, name)
		must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
	}
	must(t, site.Start(0))
	b.await()
	if ids, err := b.ids(time.Time{}); ids["17"] != 1 || len(b.barred()) != 1 {
		t.Errorf("it has %v, and bars %q: %v", ids, b.barred(), err)
	}
}

func (b *backups) barred() []string {
	last, _, err := b.Latest(b.Ctx, time.Time{})
	must(b.t, err)
	access, err := last.Access(b.Ctx, b.Keys)
	must(b.t, err)
	return cluster.Barred(access.Settings)
}

// refusingBucket returns a bucket that answers the requests which a function picks with an error.
func refusingBucket(t *testing.T, refuses func(*http.Request) bool) *chain.Target {
	bucket, _ := localbucket.Start(t)
	store, err := url.Parse(bucket.Endpoint)
	must(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuses(r) {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			httputil.NewSingleHostReverseProxy(store).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	bucket.Endpoint = proxy.URL
	return &chain.Target{Bucket: &bucket}
}

func TestAFullBucketIsPrunedAndARefusedReadIsNoLostFile(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var refused atomic.Value
	target := refusingBucket(t, func(r *http.Request) bool { return refused.Load() == r.Method })
	site := smallSite(t)
	ana := officeOf(t, site)
	photo := uploadPhoto(t, ana)
	must(t, attach(t, ana, "17", photo))
	startBackups(t, site, shipper.Options{Target: target})
	b := startBackups(t, site, shipper.Options{Target: target, Afresh: true})
	refused.Store(http.MethodPut)
	authority, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	if _, err := shipper.Start(site.Ctx, site.Admin(), authority, shipper.Options{Keep: 10 * time.Second}); err == nil || !strings.Contains(err.Error(), "in force") {
		t.Errorf("a shorter retention: %v", err)
	}
	site.Eventually("the first chain is pruned", func() bool {
		time.Sleep(100 * time.Millisecond)
		chains, _ := b.Chains(site.Ctx)
		return len(chains) == 1
	})

	must(t, os.Remove(filepath.Join(site.DataDir(0), "files/stored", photo.Hash[:2], photo.Hash)))
	refused.Store(http.MethodGet)
	if loaded, err := b.Attachments().LoadFiles(site.Ctx, site.Admin()); err == nil || len(loaded.Lacking) > 0 {
		t.Errorf("while reads are refused, it says %+v: %v", loaded, err)
	}
}

// Each node reaches the bucket through a proxy of its own.
func TestTheDutyPassesFromANodeThatCannotWrite(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var unable atomic.Value
	target := refusingBucket(t, func(r *http.Request) bool {
		return r.Header.Get("Proxy-Authorization") == "Basic "+base64.StdEncoding.EncodeToString(fmt.Append(nil, unable.Load(), ":"))
	})
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 2, Node: func(i int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Env: []string{"NO_PROXY=", "no_proxy=", "HTTP_PROXY=" + strings.Replace(target.Bucket.Endpoint, "//", fmt.Sprint("//", i, "@"), 1)}}
	}}))
	named := *target.Bucket
	named.Endpoint = "http://bucket.invalid" // since no proxy is used for a loopback address
	authority, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	_, err = shipper.Start(site.Ctx, site.Admin(), authority, shipper.Options{Target: &chain.Target{Bucket: &named}, Every: time.Second})
	must(t, err)
	b := &backups{Site: site, t: t}
	b.await()
	unable.Store(b.onDuty())
	b.await()
	must(t, site.Admin().Revoke(site.Ctx, "stolen"))
}

// A new setting starts the duty afresh, as another node would that takes it over from a paused one.
func TestAFileThatALateDeleteTakesFromTheBackupIsPutBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	photo, err := transfer.Describe(strings.NewReader("photo"))
	must(t, err)
	var deleting, putAgain atomic.Bool
	held, release := context.WithCancel(t.Context())
	defer release()
	target := refusingBucket(t, func(r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, photo.Hash) {
			if r.Method == http.MethodDelete && !deleting.Swap(true) {
				<-held.Done()
			}
			putAgain.Store(putAgain.Load() || r.Method == http.MethodPut && held.Err() != nil)
		}
		return false
	})
	site := smallSite(t)
	b := startBackups(t, site, shipper.Options{Target: target, Keep: 10 * time.Second})
	_, err = b.PutFile(site.Ctx, files.Entry{Hash: photo.Hash, Size: photo.Size}, func(_ context.Context, to io.Writer) error {
		_, err := io.WriteString(to, "photo")
		return err
	})
	must(t, err)
	site.Eventually("it is being pruned", deleting.Load)
	b = startBackups(t, site, shipper.Options{Target: target, Keep: time.Hour})
	ana := officeOf(t, site)
	must(t, ana.Files().Upload(site.Ctx, photo, strings.NewReader("photo"), nil))
	must(t, attach(t, ana, "17", photo))
	b.await()
	release()
	site.Eventually("it is put back", putAgain.Load)
	site.Eventually("the backup has it", func() bool {
		checked, _, _, err := b.Verify(site.Ctx, time.Time{})
		return err == nil && checked.Files[photo.Hash]
	})
}
