package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// beforeEachSync is a configuration that calls do with each request for records, before the server sees it.
func beforeEachSync(site *devicetest.Site, name string, do func()) client.Config {
	proxy := site.NewFilter(func(r *http.Request) *wire.Refusal {
		if !strings.HasPrefix(r.URL.Path, wire.FilesPath) {
			do()
		}
		return nil
	})
	config := configFor(site, name)
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	return config
}

func TestLiveSendsPhotosThoughEditsNeverStop(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	var ana *camera
	var edits atomic.Int64
	ana = newCamera(t, beforeEachSync(site, "ana", func() {
		_ = ana.Apply(client.Put(photoRef("track"), client.Fields{"at": edits.Add(1)})) // it fails once the test has ended
		time.Sleep(500 * time.Millisecond)                                              // the round trip
	}))
	photo := ana.take("1", noise(1000))
	ana.goLive(site.Ctx)
	site.Eventually("the photo or many edits have left", func() bool { return ana.state(photo) == client.FileCached || edits.Load() > 40 })
	ana.wantStates([]client.File{photo}, client.FileCached)
}

func TestPhotoLeavesThoughSyncsOfRecordsNeverStop(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	ana := newCamera(t, beforeEachSync(site, "ana", func() { time.Sleep(20 * time.Millisecond) }))
	photo := ana.take("1", noise(100_000))
	ctx, stop := context.WithCancel(site.Ctx)
	var syncing sync.WaitGroup
	defer syncing.Wait()
	defer stop()
	for range 3 { // so that one is always running or waiting
		syncing.Go(func() {
			for ctx.Err() == nil {
				_ = ana.SyncRecords(ctx)
			}
		})
	}
	syncing.Go(func() { _ = ana.Sync(ctx) })
	ana.awaitCached(site, photo)
}

// Each sync has just the time for its photo. The check of the store is due, and the damage that it has to find lies megabytes into the file.
func TestShortSyncsSendTheirPhotosAndTakeTheCheckFurther(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	const megabytes = 8
	for i := range megabytes {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(i), "", "note", fmt.Sprintf(`"%500000s%500000s"`, fmt.Sprint("marker", i), "")))
	}
	var endSync context.CancelFunc
	config := configFor(site, "ana")
	config.Files.Progress = func(s client.FileStatus) {
		if s.State == client.FileCached {
			endSync()
		}
	}
	a := newApp(t, config, north).sync()
	a.damage("marker", func(page []byte) { page[100] ^= 1 })
	for syncs := 1; syncs <= 3*megabytes; syncs++ {
		a = reopen(t, a.path, config)
		a.addPhoto(fmt.Sprint(syncs))
		ctx, cancel := context.WithCancel(site.Ctx)
		endSync = cancel
		err := a.Sync(ctx)
		cancel()
		if errors.Is(err, client.ErrDamaged) && syncs > 1 {
			return
		}
		if unsent := a.status().UnsentFiles; err != nil || unsent > 0 {
			t.Fatalf("sync %d left %d files unsent: %v", syncs, unsent, err)
		}
		before, err := os.Stat(a.path)
		must(t, err)
		a.path = a.kill()
		must(t, os.Chtimes(a.path, before.ModTime(), before.ModTime())) // or else it counts as written by something else
	}
	t.Error("no sync ended with the damage: the check went before the photos, or never got that far")
}
