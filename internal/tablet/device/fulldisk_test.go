package device_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/attach"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// fill has something else take all but so many bytes.
func (d smallDisk) fill(t *testing.T, left int64) {
	free, _, err := d.space("")
	must(t, err)
	video, err := os.CreateTemp(d.dir, "video")
	must(t, err)
	must(t, errors.Join(video.Truncate(max(free-left, 0)), video.Close()))
}

func (tab *tablet) count(where string) (n int) {
	rows, err := tab.store.Query(tab.t.Context(), "SELECT count(*) FROM records WHERE "+where)
	must(tab.t, err)
	defer rows.Close()
	rows.Next()
	must(tab.t, errors.Join(rows.Scan(&n), rows.Err()))
	return n
}

func TestAFullDiskTrapsNoWork(t *testing.T) {
	t.Parallel()
	const records, edited = 1000, 200
	site, random := devicetest.NewSite(t, 1), rand.New(rand.NewPCG(1, 2))
	words := func(n int) (text string) {
		for range n {
			text += fmt.Sprintf(" %x", random.Uint64())
		}
		return `"` + text + `"`
	}
	var puts, patches []*pb.Edit
	for i := range records {
		puts = append(puts, edit(pb.Edit_PUT, orders.Type, fmt.Sprint(i), "", "a", words(8), "b", words(8), "text", words(20)))
		if i%(records/edited) == 0 {
			patches = append(patches, edit(pb.Edit_PATCH, orders.Type, fmt.Sprint(i), "", "done", "true"))
		}
	}
	site.Write(orders.Region, puts...)
	original := newTablet(t, site.Config("ana"), orders)
	original.sync(site.Ctx)
	_, err := original.store.Enqueue(orders.Region, patches...)
	must(t, errors.Join(err, original.store.Index("a"), original.store.Index("b"), original.store.SetSearchIndex(sqlstore.Text, orders.Type, []string{"text"})))
	copyOfStore := original.backUp()
	onFullDisk := func(t *testing.T, left int64, config device.Config) *tablet {
		disk := smallDisk{vfs.Find(""), t.TempDir(), 16 << 20} // too small for more than the least spare file
		must(t, os.Rename(copyOfStore(), filepath.Join(disk.dir, "tablet.db")))
		must(t, disk.open(t, config).store.Close())
		disk.fill(t, left)
		return disk.open(t, config)
	}

	stranger := site.Config("ben")
	stranger.Token = exchange.FixedToken(site.Token("ben", "south/*"))
	try := func(t *testing.T, left int64) {
		tab := onFullDisk(t, left, stranger)
		if _, err := tab.Sync(site.Ctx); wire.RefusalFor(err).Code != wire.CodeForbidden || tab.count("1") > 0 {
			t.Errorf("with %d bytes left, %d forbidden records show: %v", left, tab.count("1"), err)
		}

		tab = onFullDisk(t, left, site.Config("ana"))
		_, err := tab.Sync(site.Ctx) // the download may not fit
		if summary, _ := tab.store.Summary(); len(summary.Unsaved) > 0 || tab.count("state != 'pending' AND field(fields, 'done')") != edited {
			t.Errorf("with %d bytes left, %v are unsaved and %d pending: %v", left, summary.Unsaved, tab.count("state = 'pending'"), err)
		}
		must(t, tab.SetNeeds(nil))
		if _, err := tab.Sync(site.Ctx); err != nil || len(tab.copyOf(orders, record.Range{})) > 0 {
			t.Errorf("with %d bytes left, the need cannot be dropped: %v", left, err)
		}
	}
	var levels sync.WaitGroup // parallel subtests would queue behind other tests while the site's time runs out
	for _, left := range []int64{0, 400 << 10, 1 << 20} {
		levels.Go(func() { t.Run(fmt.Sprint(left), func(t *testing.T) { try(t, left) }) })
	}
	levels.Wait()
}

func TestALargeRecordIsPurgedFromAFullDisk(t *testing.T) {
	t.Parallel()
	site, disk := devicetest.NewSite(t, 1), smallDisk{vfs.Find(""), t.TempDir(), 1 << 30}
	site.Write(orders.Region, devicetest.Noise(orders.Type, "a", "", 2<<20), devicetest.Noise(orders.Type, "b", "", 2<<20))
	tab := disk.open(t, site.Config("ana"))
	must(t, tab.SetNeeds(whole(orders)))
	tab.sync(site.Ctx)
	disk.fill(t, 0)
	must(t, tab.SetNeeds(nil))
	tab.sync(site.Ctx)
}

type neverPurges struct{ *device.Light }

func (s neverPurges) Commit(*device.Commit) error { return device.ErrDiskFull }

func TestASyncSaysThatAForbiddenTableCouldNotBePurged(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config := site.Config("ben")
	config.Token = exchange.FixedToken(site.Token("ben", "south/*"))
	d, err := device.New(neverPurges{device.NewLight()}, config)
	must(t, errors.Join(err, d.SetNeeds(whole(orders))))
	if _, err := d.Sync(site.Ctx); !errors.Is(err, device.ErrDiskFull) {
		t.Error(err)
	}
}

func TestAUserSignsInOnAFullDisk(t *testing.T) {
	t.Parallel()
	site, disk := devicetest.NewSite(t, 1), smallDisk{vfs.Find(""), t.TempDir(), 16 << 20}
	tab := disk.open(t, site.Config("ana"))
	for _, user := range []string{"ana", "ben"} {
		must(t, tab.store.Apply(user, []sqlstore.Edit{{Region: orders.Region, Edit: edit(pb.Edit_PUT, orders.Type, user, "")}}))
	}
	disk.fill(t, 0)
	tab.sync(site.Ctx)
	if summary, err := tab.store.Summary(); err != nil || summary.Unsaved["ana"] > 0 {
		t.Errorf("%v are unsaved: %v", summary.Unsaved, err)
	}
}

func TestLargeCallsAreRefusedOnAFullDisk(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	token, err := site.IssueToken(auth.Claims{Device: "ana", Read: []string{auth.Everything}, Write: []string{"*/note"}})
	must(t, err)
	config := site.Config("ana")
	config.Token = exchange.FixedToken(token)
	for _, c := range []struct {
		calls, size int
		reopened    bool
		disk        int64
	}{{1, 1 << 20, false, 1 << 30}, {1, 600 << 10, true, 1 << 30}, {20, 300 << 10, true, 1 << 30}, {1, 1 << 20, false, 32 << 20}} {
		disk := smallDisk{vfs.Find(""), t.TempDir(), c.disk}
		tab := disk.open(t, config)
		for i := range c.calls {
			_, err := tab.store.Enqueue(orders.Region, devicetest.Noise(orders.Type, fmt.Sprint(i), "", c.size))
			must(t, err)
		}
		if c.reopened {
			must(t, tab.store.Close())
			tab = disk.open(t, config)
			must(t, tab.store.Close())
		}
		disk.fill(t, 0)
		if c.reopened {
			tab = disk.open(t, config)
		}
		_, err := tab.Sync(site.Ctx)
		if summary, _ := tab.store.Summary(); err != nil || summary.Problems != c.calls {
			t.Errorf("%+v leaves %d problems and %v unsaved: %v", c, summary.Problems, summary.Unsaved, err)
		}
	}
}

func TestTheRoomForRefusalsIsGivenBackAfterTheSync(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	tab := smallDisk{vfs.Find(""), t.TempDir(), 1 << 30}.open(t, site.Config("ana"))
	_, err := tab.store.Enqueue(orders.Region, devicetest.Noise(orders.Type, "a", "", 1<<20))
	must(t, err)
	before, err := os.Stat(tab.store.Path() + "-spare")
	must(t, err)
	tab.sync(site.Ctx)
	after, err := os.Stat(tab.store.Path() + "-spare")
	if must(t, err); after.Size() > before.Size()/2 {
		t.Errorf("the spare file had %d bytes, and has %d", before.Size(), after.Size())
	}
}

func TestEditsAndFilesLeaveADiskThatIsFilledAgainAndAgain(t *testing.T) {
	t.Parallel()
	site, disk := devicetest.NewSite(t, 1), smallDisk{vfs.Find(""), t.TempDir(), 1 << 30}
	config := site.Config("ana")
	config.Observer.Request = func(string, *pb.SyncRequest, []*device.Upload) { disk.fill(t, 0) }
	var tab *tablet
	var files *attach.Cache
	open := func() {
		tab = disk.open(t, config)
		files = attach.New(tab.path, attach.Config{
			Store: sqlstore.Options{VFS: disk.dir, Space: disk.space}, Borrow: tab.store.LendRoom,
			Connect: tab.ConnectWith, Token: config.Token, Epoch: tab.Epoch, Uses: tab.store.FileUses,
		})
	}
	put := func(id any) error {
		return tab.store.Apply("ana", []sqlstore.Edit{{Region: orders.Region, Edit: edit(pb.Edit_PUT, orders.Type, fmt.Sprint(id), "")}})
	}
	open()
	for i := range 20 {
		must(t, put(i))
	}
	_, err := files.Add(strings.NewReader("a photo"), "ana")
	must(t, err)
	for round := range 5 {
		must(t, errors.Join(files.Close(), tab.store.Close()))
		disk.fill(t, 0)
		open()
		disk.fill(t, 0)
		_ = put(fmt.Sprint("late", round)) // it may be refused
		disk.fill(t, 0)
	}
	tab.sync(site.Ctx)
	disk.fill(t, 0)
	session := files.Session()
	defer session.Close()
	must(t, session.Send(site.Ctx))
	summary, err := tab.store.Summary()
	unsent, filesErr := files.CountUnsent()
	if must(t, errors.Join(err, filesErr, files.Close())); len(summary.Unsaved) > 0 || unsent > 0 {
		t.Errorf("%v edits and %d files are left", summary.Unsaved, unsent)
	}
}

// Another program takes all free room at one moment after another of an opening and a sync, also while the spare file has lent its own.
func TestNoEditIsLostOrDoubledIfTheLentRoomIsTaken(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site, refused := siteWithTally(t, 1), 0
	for moment, taken := int64(1), true; taken; moment++ {
		disk, config := smallDisk{vfs.Find(""), t.TempDir(), 16 << 20}, site.Config(fmt.Sprint("ana", moment))
		tab := disk.open(t, config)
		must(t, tab.SetNeeds(whole(orders)))
		tab.sync(t.Context())
		tab.add(orders, 1)
		must(t, tab.store.Close())
		disk.fill(t, 0)

		var looks atomic.Int64
		space := func(string) (free, total int64, err error) {
			if looks.Add(1) >= moment {
				disk.fill(t, 0)
			}
			return disk.space("")
		}
		store, err := sqlstore.Options{VFS: disk.dir, Space: space}.Open(tab.path)
		if err == nil {
			tab.store = store
			if tab.Device, err = device.New(store, config); err == nil {
				_, err = tab.Sync(t.Context())
			}
			tab.wantTally(orders, int(moment))
			_ = store.Close() // it may lack the room to note that
		}
		if err != nil && !errors.Is(err, device.ErrDiskFull) {
			t.Errorf("from moment %d: %v", moment, err)
		} else if err != nil {
			refused++
		}
		taken = looks.Load() >= moment

		videos, _ := filepath.Glob(filepath.Join(disk.dir, "video*"))
		for _, video := range videos {
			must(t, os.Remove(video))
		}
		tab = disk.open(t, config)
		tab.sync(t.Context())
		tab.wantTally(orders, int(moment))
		tab.sameAsFresh(site, orders)
		if summary, err := tab.store.Summary(); err != nil || len(summary.Unsaved)+summary.Problems > 0 {
			t.Errorf("from moment %d, this is left: %+v, %v", moment, summary, err)
		}
		must(t, tab.store.Close())
	}
	if t.Log(refused, "were refused"); refused == 0 {
		t.Error("no write has lacked room")
	}
}

func TestEveryEditThatADiskTakesHasRoomForItsRefusal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	for n, c := range []struct{ disk, size, records int }{{4 << 20, 20 << 10, 100}, {32 << 20, 1 << 20, 20}, {32 << 20, 300 << 10, 1}, {96 << 20, 3 << 20, 20}} {
		// The costliest refusal is of a patch whose record has left the token's scopes, since its call is also handed in.
		table, config := record.Table{Region: fmt.Sprint("crew", n), Type: "order"}, site.Config("ana")
		config.Token = exchange.FixedToken(site.Token("ana", table.Region+"/*"))
		id := func(i int) string { return fmt.Sprint(n, "-", i%c.records) }
		for i := range c.records {
			site.Write(table.Region, edit(pb.Edit_PUT, table.Type, id(i), ""))
		}
		disk, calls := smallDisk{vfs.Find(""), t.TempDir(), int64(c.disk)}, 0
		tab := disk.open(t, config)
		must(t, tab.SetNeeds(whole(table)))
		tab.sync(site.Ctx)
		for ; ; calls++ {
			patch := devicetest.Noise(table.Type, id(calls), "", c.size)
			patch.Op = pb.Edit_PATCH
			err := tab.store.Apply("ana", []sqlstore.Edit{{Region: table.Region, Edit: patch}})
			if errors.Is(err, device.ErrDiskFull) {
				break
			}
			must(t, err)
		}
		for i := range c.records {
			site.Write(table.Region, &pb.Edit{Op: pb.Edit_MOVE, Type: table.Type, Id: id(i), MovedTo: "elsewhere"})
		}
		disk.fill(t, 0)
		_, err := tab.Sync(site.Ctx)
		if summary, _ := tab.store.Summary(); err != nil || summary.Problems != calls || calls*c.size < c.disk/12 {
			t.Errorf("%+v takes %d calls, and leaves %d problems: %v", c, calls, summary.Problems, err)
		}
	}
}
