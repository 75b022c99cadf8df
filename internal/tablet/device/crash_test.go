package device_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/util/vfsutil"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

// dyingDisk lets a number of writes through, tears the next, and takes no more: what a killed process leaves.
type dyingDisk struct {
	vfs.VFS
	left atomic.Int64
}

func (d *dyingDisk) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, flags, err := vfsutil.WrapOpenFilename(d.VFS, name, flags)
	return &dyingFile{file, d}, flags, err
}

func (d *dyingDisk) Delete(name string, syncDir bool) error {
	if d.left.Add(-1) < 0 {
		return sqlite3.IOERR_DELETE
	}
	return d.VFS.Delete(name, syncDir)
}

type dyingFile struct {
	vfs.File
	disk *dyingDisk
}

func (f *dyingFile) SharedMemory() vfs.SharedMemory { return vfsutil.WrapSharedMemory(f.File) }

func (f *dyingFile) WriteAt(p []byte, offset int64) (int, error) {
	switch left := f.disk.left.Add(-1); {
	case left >= 0:
		return f.File.WriteAt(p, offset)
	case left == -1:
		_, _ = f.File.WriteAt(p[:len(p)/2], offset)
	}
	return 0, sqlite3.IOERR_WRITE
}

func (f *dyingFile) Truncate(size int64) error {
	if f.disk.left.Add(-1) < 0 {
		return sqlite3.IOERR_TRUNCATE
	}
	return f.File.Truncate(size)
}

// Sync fails once the disk has died, so the caller may not learn of a write that did land. It need not wait for a real disk.
func (f *dyingFile) Sync(vfs.SyncFlag) error {
	if f.disk.left.Add(-1) < 0 {
		return sqlite3.IOERR_FSYNC
	}
	return nil
}

func TestKilledAtEveryStorageWrite(t *testing.T) {
	longtest.Only(t)
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := devicetest.NewSite(t, 1)
	tables := threeTables
	copyOfTablet := busyHistory(t, site, tables)
	const lanes = 4
	for lane := range lanes {
		t.Run(fmt.Sprint("lane ", lane), func(t *testing.T) {
			t.Parallel()
			disk, name := &dyingDisk{VFS: vfs.Find("")}, t.Name()
			vfs.Register(name, disk)
			defer vfs.Unregister(name)
			writes := lane
			for ; killAfter(t, site, disk, name, copyOfTablet(), writes); writes += lanes {
			}
			t.Logf("a whole sync takes under %d writes", writes)
			if writes < 50 {
				t.Error("too few to be every write")
			}
		})
	}
}

// killAfter reports whether the tablet was killed before it had synced and closed.
func killAfter(t *testing.T, site *devicetest.Site, disk *dyingDisk, name, path string, writes int) bool {
	// The older edits in the file are the same in every run, and reach the server once. This one is the run's own.
	own := record.Table{Region: fmt.Sprint("own", writes), Type: "count"}
	config := site.Config("ana")
	disk.left.Store(1 << 40)
	store, err := sqlstore.Options{VFS: name}.Open(path)
	must(t, err)
	d, err := device.New(store, config)
	must(t, err)
	site.Write(own.Region, edit(pb.Edit_PUT, own.Type, tally, "", "n", "0"))
	must(t, d.SetNeeds(whole(append([]record.Table{own}, threeTables...)...)))

	disk.left.Store(int64(writes))
	_, queueErr := store.Enqueue(own.Region, edit(pb.Edit_ADD, own.Type, tally, "", "n", "1"))
	if queueErr == nil {
		_, err = d.Sync(site.Ctx)
	}
	_ = store.Close() // it fails if the disk has died
	killed := disk.left.Load() < 0
	if !killed && err != nil {
		t.Fatal(err)
	}

	disk.left.Store(1 << 40)
	store, err = sqlstore.Options{VFS: name}.Open(path)
	must(t, err)
	defer func() { must(t, store.Close()) }()
	d, err = device.New(store, config)
	must(t, err)
	tab := &tablet{d, t, store, path}
	tab.checkWhole(threeTables)
	tab.sync(site.Ctx)
	tab.checkWhole(threeTables)
	summary, err := store.Summary()
	if got := tab.field(own, tally, "n"); got != "1" && (got != "0" || queueErr == nil) || len(summary.Unsaved)+summary.Problems > 0 || err != nil {
		t.Fatalf("killed after %d writes: an add of 1 came to %q, leaving %+v, %v", writes, got, summary, err)
	}
	return killed
}

// The kernel can release a killed app's lock file some milliseconds before its SQLite locks, which hang on a mapped file.
func TestOpenWaitsForAKilledAppsLocks(t *testing.T) {
	t.Parallel()
	tab := newTablet(t, device.Config{})
	must(t, tab.store.Close())
	killed, err := sqlite3.Open(tab.path)
	must(t, err)
	must(t, killed.Exec("BEGIN IMMEDIATE"))
	released := make(chan error, 1)
	time.AfterFunc(time.Second, func() { released <- killed.Close() })
	open(t, tab.path, device.Config{})
	must(t, <-released)
}
