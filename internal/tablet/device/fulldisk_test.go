package device_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// fill has something else take all but so many bytes.
func (d smallDisk) fill(t *testing.T, left int64) {
	free, _, err := d.space("")
	video := filepath.Join(d.dir, "video")
	must(t, errors.Join(err, os.WriteFile(video, nil, 0o600), os.Truncate(video, free-left)))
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
	}{{1, 1 << 20, false}, {1, 600 << 10, true}, {20, 300 << 10, true}} {
		disk := smallDisk{vfs.Find(""), t.TempDir(), 1 << 30}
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
