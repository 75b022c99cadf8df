package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// goLive runs Live until the test ends.
func (c *camera) goLive(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() { defer close(ended); _ = c.Live(ctx) }()
	c.t.Cleanup(func() { cancel(); <-ended })
}

// idleFiles is long enough for Live to have found that no file is due.
const idleFiles = 2500 * time.Millisecond

func (c *camera) awaitCached(site *devicetest.Site, file client.File) {
	c.t.Helper()
	site.Eventually(file.Name+" is cached", func() bool { return c.state(file) == client.FileCached })
}

// filtered is a configuration whose requests for one file are first shown to refuse.
func filtered(site *devicetest.Site, name string, photo []byte, refuse func() *wire.Refusal) client.Config {
	hash := fmt.Sprintf("%x", sha256.Sum256(photo))
	proxy := site.NewFilter(func(r *http.Request) *wire.Refusal {
		if strings.HasSuffix(r.URL.Path, hash) {
			return refuse()
		}
		return nil
	})
	config := configFor(site, name)
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	return config
}

func outOfReach() *wire.Refusal {
	return wire.Refuse(wire.CodeUnavailable, "no copy of the file is within reach")
}

func TestLateTabletOffersItsPhotoWithItsEdit(t *testing.T) {
	t.Parallel()
	site, photo := devicetest.NewSite(t, 1), noise(100_000)
	restore := site.BackUp()
	ana := newCamera(t, configFor(site, "ana"))
	ana.take("1", photo)
	must(t, ana.Sync(site.Ctx))

	restored := restore()
	ana.config = only(restored, "ana")
	ana.config.Retain = time.Nanosecond
	ana.restart()
	must(t, ana.Sync(restored.Ctx))
	officeSees(t, restored, "1", photo)
}

func TestProblemKeepsItsPhoto(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		retain  time.Duration
		cache   int64
		retried bool
	}{
		"past the retention": {retain: -1},
		"in a full cache":    {cache: 1, retried: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, photo := devicetest.NewSite(t, 1), noise(100_000)
			var shown atomic.Int32
			config := filtered(site, "ana", photo, func() *wire.Refusal { shown.Add(1); return nil })
			config.Retain, config.Files.CacheBytes = c.retain, c.cache
			ana := newCamera(t, config)
			must(t, ana.Apply(client.Put(photoRef("1"), client.Fields{"status": "open"})))
			must(t, ana.Sync(site.Ctx))
			office := newCamera(t, configFor(site, "office"))
			must(t, office.Sync(site.Ctx))
			must(t, office.Apply(client.Patch(photoRef("1"), client.Fields{"status": "on hold"})))
			must(t, office.Sync(site.Ctx))
			file, err := ana.AddFile("1.jpg", bytes.NewReader(photo))
			must(t, err)
			edit := client.Patch(photoRef("1"), client.Fields{"image": file})
			must(t, ana.Apply(edit.If(client.Fields{"status": "open"})))
			must(t, ana.Sync(site.Ctx))
			problems, err := ana.Problems()
			if err != nil || len(problems) != 1 {
				t.Fatal(problems, err)
			}
			ana.wantStates([]client.File{file}, client.FileCached)

			shown.Store(0)
			ana.restart()
			if c.retried {
				must(t, ana.Resolve(problems[0].ID, edit))
			}
			must(t, ana.Sync(site.Ctx))
			if shown.Load() == 0 {
				t.Error("the tablet did not make sure that the cluster still has the photo")
			}
		})
	}
}

func TestLiveTabletSendsItsPhotoToARestoredCluster(t *testing.T) {
	t.Parallel()
	site, photo := devicetest.NewSite(t, 1), noise(100_000)
	restore := site.BackUp()
	var current atomic.Pointer[devicetest.Site]
	current.Store(site)
	config := configFor(site, "ana")
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) { return current.Load().Dial(ctx, address) }
	ana := newCamera(t, config)
	file := ana.take("1", photo)
	must(t, ana.Sync(site.Ctx))
	restored := restore()
	ana.goLive(site.Ctx)
	time.Sleep(idleFiles)
	current.Store(restored)
	must(t, site.Kill(0))

	office := newCamera(t, only(restored, "office"))
	restored.Eventually("the photo is back", func() bool {
		content, err := office.Fetch(restored.Ctx, photoRef("1"), file)
		return err == nil && content.Close() == nil
	})
}

func TestLiveSendsThePhotosOfAUserWhoReturns(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	var token atomic.Value
	config := configFor(site, "van-7")
	config.Token = func(context.Context, bool) (string, error) { return token.Load().(string), nil }
	van := newCamera(t, config)
	signIn := func(user string) {
		issued, err := site.IssueToken(auth.Claims{Device: "van-7", User: user, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
		must(t, err)
		token.Store(issued)
		van.SetUser(user)
	}
	signIn("ana")
	file := van.take("1", noise(1000))
	must(t, van.SyncRecords(site.Ctx))
	signIn("ben")
	van.goLive(site.Ctx)
	time.Sleep(idleFiles)
	signIn("ana")
	van.awaitCached(site, file)
}

func TestUnavailableUploadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	site, stuck := devicetest.NewSite(t, 1), noise(1000)
	ana := newCamera(t, filtered(site, "ana", stuck, outOfReach))
	ana.take("1", stuck)
	larger := ana.take("2", noise(2000))
	ana.goLive(site.Ctx)
	ana.awaitCached(site, larger)
	ana.awaitCached(site, ana.take("3", noise(3000)))
}

func TestUnavailablePrefetchHoldsUpNoOtherFile(t *testing.T) {
	t.Parallel()
	site, stuck := devicetest.NewSite(t, 1), noise(1000)
	ben := newCamera(t, configFor(site, "ben"))
	ben.take("1", stuck)
	other := ben.take("2", noise(2000))
	must(t, ben.Sync(site.Ctx))
	ana := newCamera(t, filtered(site, "ana", stuck, outOfReach))
	must(t, ana.SetPrefetch(client.Prefetch{Need: photoNeed}))
	ana.goLive(site.Ctx)
	ana.awaitCached(site, other)
	later := ben.take("3", noise(3000))
	must(t, ben.Sync(site.Ctx))
	ana.awaitCached(site, later)
}

func TestNewPhotoGoesAheadOfAPrefetch(t *testing.T) {
	t.Parallel()
	site, slow := devicetest.NewSite(t, 1), noise(1000)
	ben := newCamera(t, configFor(site, "ben"))
	ben.take("1", slow)
	must(t, ben.Sync(site.Ctx))
	var asked atomic.Bool
	ana := newCamera(t, filtered(site, "ana", slow, func() *wire.Refusal {
		asked.Store(true)
		<-t.Context().Done()
		return outOfReach()
	}))
	must(t, ana.SetPrefetch(client.Prefetch{Need: photoNeed}))
	ana.goLive(site.Ctx)
	site.Eventually("the prefetch has begun", asked.Load)
	ana.awaitCached(site, ana.take("2", noise(2000)))
}
