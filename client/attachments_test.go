package client_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

var photoNeed = client.Need{Region: "north", Type: "photos"}

func photoRef(id string) client.Ref { return client.Ref{Region: "north", Type: "photos", ID: id} }

// camera is an app that attaches photos, and can be started again.
type camera struct {
	*client.Client
	t      testing.TB
	path   string
	config client.Config
}

func newCamera(t testing.TB, config client.Config) *camera {
	c := &camera{t: t, path: filepath.Join(t.TempDir(), "tablet.db"), config: config}
	c.restart()
	t.Cleanup(func() { _ = c.Close() })
	devicetest.Must(t, c.SetNeeds(photoNeed))
	return c
}

func (c *camera) restart() {
	c.t.Helper()
	if c.Client != nil {
		devicetest.Must(c.t, c.Close())
	}
	var err error
	c.Client, err = client.Open(c.path, c.config)
	devicetest.Must(c.t, err)
}

func (c *camera) take(id string, content []byte) client.File {
	c.t.Helper()
	devicetest.Must(c.t, c.Apply(client.Put(photoRef(id), client.Fields{})))
	file, err := c.Attach(photoRef(id), "image", id+".jpg", bytes.NewReader(content))
	devicetest.Must(c.t, err)
	return file
}

func (c *camera) state(file client.File) client.FileState {
	c.t.Helper()
	status, err := c.FileStatus(file)
	devicetest.Must(c.t, err)
	return status.State
}

func (c *camera) wantStates(files []client.File, want ...client.FileState) {
	c.t.Helper()
	var got []client.FileState
	for _, file := range files {
		got = append(got, c.state(file))
	}
	if !slices.Equal(got, want) {
		c.t.Errorf("the files are %q, not %q", got, want)
	}
}

func (c *camera) wantPhoto(ctx context.Context, id string, want []byte) {
	c.t.Helper()
	r, err := c.Get(ctx, photoRef(id))
	devicetest.Must(c.t, err)
	content, err := c.Fetch(ctx, r.Ref, r.Fields.Files()[0])
	devicetest.Must(c.t, err)
	defer content.Close()
	if got, err := io.ReadAll(content); err != nil || !bytes.Equal(got, want) {
		c.t.Errorf("photo %s has %d bytes that are not its %d: %v", id, len(got), len(want), err)
	}
}

func TestPhotoCrossesADroppingLinkWhileTheAppIsRestarted(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site, photo := devicetest.NewSite(t, 3), noise(5<<20)
	// start returns an app whose link drops each megabyte, and a context that ends at the third drop.
	start := func(name string) (*camera, *devicetest.Link, context.Context) {
		killed, kill := context.WithCancel(site.Ctx)
		t.Cleanup(kill)
		link := &devicetest.Link{}
		link.Allow = func(string) (int, int, error) {
			if link.Up.Load()+link.Down.Load() > 2<<20 {
				kill()
			}
			return 1 << 20, 1 << 20, nil
		}
		config := configFor(site, name)
		config.Dial = link.Dial
		return newCamera(t, config), link, killed
	}
	ana, anas, killed := start("ana")
	file := ana.take("1", photo)
	must(t, ana.SetPrefetch(client.Prefetch{Need: photoNeed}))
	if err := ana.Sync(killed); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first sync ended with %v", err)
	}

	ben, bens, killed := start("ben")
	must(t, ben.Sync(site.Ctx))
	if _, err := ben.Fetch(site.Ctx, photoRef("1"), file); client.Code(err) != "not_uploaded" {
		t.Errorf("the record is to come first, and then fetching gave %v", err)
	}
	ana.restart()
	ana.wantStates([]client.File{file}, client.FileQueued)
	must(t, ana.Sync(site.Ctx))
	ana.wantPhoto(site.Ctx, "1", photo)

	if _, err := ben.Fetch(killed, photoRef("1"), file); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first fetch ended with %v", err)
	}
	ben.restart()
	ben.wantPhoto(site.Ctx, "1", photo)
	if most := file.Size * 11 / 10; anas.Up.Load() > most || bens.Down.Load() > most || anas.Down.Load() > 100_000 {
		t.Errorf("%d bytes took %d up and %d down, and their writer received %d", file.Size, anas.Up.Load(), bens.Down.Load(), anas.Down.Load())
	}
}

func TestCacheKeepsItsLimitButNeverAnUnsentFile(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config := configFor(site, "ana")
	config.Files = client.FileConfig{CacheBytes: 250_000, MeteredBytes: 50_000}
	ana, photos := newCamera(t, config), [][]byte{noise(100_000), noise(100_001), noise(100_002), noise(100), nil}
	var files []client.File
	for i, photo := range photos {
		files = append(files, ana.take(string(rune('a'+i)), photo))
	}
	const wifi, cached, absent = client.FileWaitsForWiFi, client.FileCached, client.FileAbsent
	ana.SetMetered(true)
	must(t, ana.Sync(site.Ctx))
	if unsent, err := ana.UnsentFiles(); err != nil || len(unsent) != 3 {
		t.Errorf("unsent: %v, %v", unsent, err)
	}
	ana.wantStates(files[:3], wifi, wifi, wifi)

	ana.SetMetered(false)
	must(t, ana.SetPrefetch(client.Prefetch{Need: photoNeed}))
	must(t, ana.Sync(site.Ctx))
	ana.wantStates(files[:3], absent, cached, cached)
	open, err := ana.OpenFile(files[1])
	must(t, err)
	defer open.Close()
	ana.wantPhoto(site.Ctx, "c", photos[2])
	ana.wantPhoto(site.Ctx, "a", photos[0])
	ana.wantStates(files[:3], cached, cached, absent)
	ana.wantPhoto(site.Ctx, "e", nil)
	if _, err := ana.OpenFile(files[2]); !errors.Is(err, client.ErrFileNotHeld) {
		t.Errorf("an evicted file: %v", err)
	}
}

func TestPrefetchFollowsItsPolicyAndTheRecords(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	ana := newCamera(t, configFor(site, "ana"))
	config, link := configFor(site, "ben"), new(devicetest.Link)
	var reports atomic.Int64
	config.Dial, config.Files = link.Dial, client.FileConfig{CacheBytes: 250_000, Progress: func(client.FileStatus) { reports.Add(1) }}
	ben := newCamera(t, config)
	files := []client.File{ana.take("a", noise(100_000)), ana.take("b", noise(200_000)), ana.take("c", noise(100_000)), ana.take("d", noise(100_000))}
	understated := files[1]
	understated.Size = 1
	must(t, ana.Apply(client.Patch(photoRef("b"), client.Fields{"image": []any{map[string]any{"before": understated}}})))
	must(t, ana.Sync(site.Ctx))
	const cached, absent = client.FileCached, client.FileAbsent
	must(t, ben.Sync(site.Ctx))
	ben.wantStates(files, absent, absent, absent, absent)

	must(t, ben.SetPrefetch(client.Prefetch{Need: photoNeed, MaxBytes: 150_000}))
	ben.restart()
	must(t, ben.Sync(site.Ctx))
	ben.wantStates(files, cached, absent, cached, absent)
	before := link.Down.Load()
	must(t, ben.Sync(site.Ctx))
	if again := link.Down.Load() - before; again > 20_000 || reports.Load() == 0 {
		t.Errorf("a full cache cost %d bytes; progress was reported %d times", again, reports.Load())
	}

	// Under Live, a file leaves with its record, and a new one travels by itself.
	ctx, stop := context.WithCancel(site.Ctx)
	ended := make(chan error, 2)
	go func() { ended <- ana.Live(ctx) }()
	go func() { ended <- ben.Live(ctx) }()
	must(t, ana.Apply(client.Delete(photoRef("a"))))
	signature := ana.take("e", noise(1000))
	site.Eventually("the files follow", func() bool {
		return ben.state(files[0]) == absent && ben.state(files[3]) == cached && ben.state(signature) == cached
	})
	stop()
	for range 2 {
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("Live ended with %v", err)
		}
	}
}

func TestFilesAreEncryptedWithTheAppsKey(t *testing.T) {
	t.Parallel()
	early, late := noise(300_000), noise(300_000)
	ana := newCamera(t, client.Config{})
	file := ana.take("early", early)
	ana.config.Key = noise(32)
	ana.restart()
	ana.take("late", late)
	ana.wantPhoto(t.Context(), "early", early)
	ana.wantPhoto(t.Context(), "late", late)
	paths, _ := filepath.Glob(ana.path + "*")
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		must(t, err)
		for _, secret := range [][]byte{early[1000:1032], late[1000:1032], []byte(file.Hash)} {
			if bytes.Contains(stored, secret) {
				t.Errorf("%s can be read without the key", path)
			}
		}
	}
}

func TestFileThatCannotBeReadLeavesNothing(t *testing.T) {
	t.Parallel()
	ana := newCamera(t, client.Config{})
	if _, err := ana.AddFile("", io.MultiReader(bytes.NewReader(noise(3<<20)), iotest.ErrReader(io.ErrUnexpectedEOF))); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a source that broke off: %v", err)
	}
	if _, err := ana.Attach(photoRef("none"), "image", "", bytes.NewReader(noise(10))); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a record that is not there: %v", err)
	}
	unnamed, err := ana.AddFile("", bytes.NewReader(noise(3<<20)))
	must(t, errors.Join(err, ana.RemoveFile(unnamed)))
	unsent, err := ana.UnsentFiles()
	must(t, errors.Join(err, ana.Close()))
	if info, err := os.Stat(ana.path + "-files"); err != nil || info.Size() > 1<<20 || len(unsent) > 0 {
		t.Errorf("left: %v, %v, %v", info.Size(), unsent, err)
	}
}

func TestFileWaitsForItsAuthorsToken(t *testing.T) {
	t.Parallel()
	site, photo := devicetest.NewSite(t, 1), noise(1000)
	shared := newCamera(t, configFor(site, "ana"))
	file := shared.take("1", photo)
	for _, user := range []string{"ben", "ana"} {
		shared.wantStates([]client.File{file}, client.FileQueued)
		shared.config = configFor(site, user)
		shared.restart()
		must(t, shared.Sync(site.Ctx))
	}
	office := newCamera(t, configFor(site, "office"))
	must(t, office.Sync(site.Ctx))
	office.wantPhoto(site.Ctx, "1", photo)
}

func TestRestoredClusterGetsBackTheFilesItLost(t *testing.T) {
	t.Parallel()
	site, photo := devicetest.NewSite(t, 1), noise(100_000)
	ana := newCamera(t, configFor(site, "ana"))
	authority, err := pki.LoadAuthority(filepath.Dir(site.ProfilePath()))
	must(t, err)
	b, err := backup.Take(site.Ctx, site.Admin(), filepath.Join(t.TempDir(), "backup"), backup.Options{Authority: authority})
	must(t, err)
	ana.take("1", photo)
	must(t, ana.Sync(site.Ctx))
	must(t, site.Kill(0))

	restored := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Backup: b}))
	ana.config = configFor(restored, "ana")
	ana.restart()
	must(t, ana.Sync(restored.Ctx))
	ben := newCamera(t, configFor(restored, "ben"))
	must(t, ben.Sync(restored.Ctx))
	ben.wantPhoto(restored.Ctx, "1", photo)
}

func BenchmarkAddAndReadAFile(b *testing.B) {
	for name, key := range map[string][]byte{"plain": nil, "encrypted": noise(32)} {
		b.Run(name, func(b *testing.B) {
			ana, photo := newCamera(b, client.Config{Key: key}), noise(32<<20)
			b.SetBytes(int64(len(photo)))
			for b.Loop() {
				file := ana.take("1", photo)
				ana.wantPhoto(b.Context(), "1", photo)
				devicetest.Must(b, ana.RemoveFile(file))
			}
		})
	}
}

func TestLargeEditResumesAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	site, image := devicetest.NewSite(t, 3), noise(3_500_000)
	order := client.Ref{Region: "north", Type: "photos", ID: "order"}
	killed, kill := context.WithCancel(site.Ctx)
	defer kill()
	config, link := configFor(site, "ana"), new(devicetest.Link)
	link.Allow = func(string) (int, int, error) {
		if link.Up.Load() > 2<<20 {
			kill()
		}
		return 0, 1 << 20, nil
	}
	config.Dial = link.Dial
	ana, ben := newCamera(t, config), newCamera(t, configFor(site, "ben"))
	must(t, ana.Apply(client.Put(photoRef("1"), client.Fields{"image": image})))
	must(t, ana.Apply(client.Put(order, client.Fields{"status": "done"})))
	if err := ana.Sync(killed); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first sync ended with %v", err)
	}
	must(t, ben.Sync(site.Ctx))
	if _, err := ben.Get(site.Ctx, order); err != nil {
		t.Errorf("the edit behind the large one: %v", err)
	}
	ana.restart()
	must(t, ana.Sync(site.Ctx))
	must(t, ben.Sync(site.Ctx))
	r, err := ben.Get(site.Ctx, photoRef("1"))
	must(t, err)
	if got, _ := r.Fields["image"].([]byte); !bytes.Equal(got, image) || link.Up.Load() > int64(len(image))*11/10 {
		t.Errorf("%d bytes took %d, and %d arrived", len(image), link.Up.Load(), len(got))
	}
}

func TestErasedTabletFirstHandsInEveryUsersFiles(t *testing.T) {
	t.Parallel()
	site, saved, unsaved := devicetest.NewSite(t, 1), noise(2<<20), noise(2<<20)
	as := func(user string) client.Config {
		token, err := site.IssueToken(auth.Claims{Device: "van-7", User: user, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
		must(t, err)
		return client.Config{Servers: site.Addrs(), TLS: site.TLS(), Token: client.FixedToken(token)}
	}
	van := newCamera(t, as("ana"))
	van.take("saved", saved)
	must(t, van.SyncRecords(site.Ctx))
	van.config = as("ben")
	van.restart()
	file := van.take("unsaved", unsaved)
	van.SetMetered(true)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/erase", []string{"van-7"}, nil))
	if err := van.Sync(site.Ctx); !errors.Is(err, client.ErrErased) {
		t.Fatalf("the sync ended with %v", err)
	}
	if left, _ := filepath.Glob(van.path + "-files*"); len(left) > 0 {
		t.Errorf("left: %v", left)
	}
	office := newCamera(t, configFor(site, "office"))
	must(t, office.Sync(site.Ctx))
	office.wantPhoto(site.Ctx, "saved", saved)
	underReview, err := office.Fetch(site.Ctx, photoRef("unsaved"), file)
	must(t, err)
	must(t, underReview.Close())
}

func TestWriterDoesNotDownloadItsOwnLargeValues(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config, link := configFor(site, "ana"), new(devicetest.Link)
	config.Dial = link.Dial
	ana, ben := newCamera(t, config), newCamera(t, configFor(site, "ben"))
	text := `"` + hex.EncodeToString(noise(200_000)) + `"`
	for i, edits := range [][]client.Edit{
		{client.Put(photoRef("1"), client.Fields{"image": noise(1 << 20), "note": "first"})},
		{client.Patch(photoRef("1"), client.Fields{"image": noise(70_000), "scan": json.RawMessage(text)}), client.Put(photoRef("2"), client.Fields{"image": noise(3 << 20)})},
	} {
		must(t, ana.Apply(edits...))
		before := link.Down.Load()
		must(t, ana.Sync(site.Ctx))
		must(t, ben.Sync(site.Ctx))
		status, err := ana.Status()
		if down := link.Down.Load() - before; err != nil || down > 50_000 || status.Repairs > 0 {
			t.Errorf("round %d: the writer received %d bytes, with %d repairs: %v", i, down, status.Repairs, err)
		}
		for _, edit := range edits {
			own, err := ana.Get(site.Ctx, edit.Ref)
			must(t, err)
			if others, err := ben.Get(site.Ctx, edit.Ref); err != nil || own.State != client.Synced || !reflect.DeepEqual(own, others) {
				t.Errorf("round %d: %s is %s on its writer, and differs on the reader: %v", i, edit.Ref, own.State, err)
			}
		}
	}
}
