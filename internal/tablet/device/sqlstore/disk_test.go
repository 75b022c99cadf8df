package sqlstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/util/vfsutil"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// flash keeps, beside the log, what a power cut would leave of it. Like Linux, it forgets the writes that a failed sync covered.
type flash struct {
	vfs.VFS
	failSync bool
	dirty    [][2]int64
	synced   []byte
	room     int64 // for the log, and for a file that is being rebuilt; 0: any
}

type flashFile struct {
	vfs.File
	disk *flash
	name string
}

func (d *flash) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, flags, err := vfsutil.WrapOpenFilename(d.VFS, name, flags)
	if flags&vfs.OPEN_MAIN_DB != 0 && !strings.HasSuffix(name.String(), "-building") {
		return file, flags, err // the system's own, which can be mapped into memory
	}
	return flashFile{file, d, name.String()}, flags, err
}

func (f flashFile) SharedMemory() vfs.SharedMemory { return vfsutil.WrapSharedMemory(f.File) }

func (f flashFile) WriteAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	if f.disk.room > 0 && end > f.disk.room {
		return 0, sqlite3.FULL
	}
	if strings.HasSuffix(f.name, "-wal") {
		f.disk.dirty = append(f.disk.dirty, [2]int64{offset, end})
	}
	return f.File.WriteAt(p, offset)
}

func (f flashFile) Sync(flags vfs.SyncFlag) error {
	d := f.disk
	if !strings.HasSuffix(f.name, "-wal") {
		return f.File.Sync(flags)
	}
	dirty := d.dirty
	d.dirty = nil
	if d.failSync {
		d.failSync = false
		return syscall.EIO
	}
	for _, span := range dirty {
		d.synced = append(d.synced, make([]byte, max(0, span[1]-int64(len(d.synced))))...)
		_, _ = f.ReadAt(d.synced[span[0]:span[1]], span[0])
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, options Options, path string) *Store {
	t.Helper()
	s, err := options.Open(path)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func put(s *Store, id string, size int) error {
	return s.Apply("ana", []Edit{{"north", &pb.Edit{Type: "note", Id: id, Fields: []*pb.Field{{Name: "text", Value: make([]byte, size), Kind: pb.Field_BYTES}}}}})
}

func wantIDs(t *testing.T, s *Store, want string) {
	t.Helper()
	var ids []string
	must(t, s.read(func(t *tx) {
		for r := range t.rows("SELECT id FROM edits ORDER BY number") {
			ids = append(ids, r.ColumnText(0))
		}
	}))
	if got := strings.Join(ids, " "); got != want {
		t.Errorf("the queue has %q, not %q", got, want)
	}
}

func TestFailedSyncLosesNoLaterEditAndSavesNoRefusedOne(t *testing.T) {
	for _, key := range [][]byte{nil, make([]byte, 32)} {
		disk, name := &flash{VFS: vfs.Find("")}, fmt.Sprint(t.Name(), key)
		vfs.Register(name, disk)
		s := open(t, Options{VFS: name, Key: key}, filepath.Join(t.TempDir(), "tablet.db"))
		// copyOf opens the store's file with this log.
		copyOf := func(log []byte) *Store {
			path := filepath.Join(t.TempDir(), "copy.db")
			main, err := os.ReadFile(s.Path())
			must(t, errors.Join(err, os.WriteFile(path, main, 0o600), os.WriteFile(path+"-wal", log, 0o600)))
			return open(t, Options{Key: key}, path)
		}
		must(t, errors.Join(put(s, "before", 10), s.SaveCluster(device.Cluster{ID: 1}))) // the second asks for no sync
		disk.failSync = true
		if put(s, "refused", 10) == nil {
			t.Fatal("the sync did not fail")
		}
		log, err := os.ReadFile(s.Path() + "-wal")
		must(t, err)
		wantIDs(t, copyOf(log), "before")

		must(t, put(s, "after", 10))
		wantIDs(t, copyOf(disk.synced), "before after")
	}
}

func TestFullDiskIsAnErrorAndNoPanic(t *testing.T) {
	disk := &flash{VFS: vfs.Find("")}
	vfs.Register(t.Name(), disk)
	free := int64(1 << 30)
	options := Options{VFS: t.Name(), Space: func(string) (int64, int64, error) { return free, 1 << 30, nil }}
	s := open(t, options, filepath.Join(t.TempDir(), "tablet.db"))
	must(t, errors.Join(put(s, "before", 10), s.Close()))
	s = open(t, options, s.Path())
	s.forgetDeleted()
	free, disk.room = 0, 50_000
	for range 3 {
		if err := put(s, "refused", 100_000); !errors.Is(err, device.ErrDiskFull) || strings.Contains(err.Error(), "may yet show") {
			t.Fatal(err)
		}
	}
	wantIDs(t, s, "before")
}

func TestRepairWithoutRoomForTheCopyKeepsTheQueue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tablet.db")
	s := open(t, Options{}, path)
	must(t, put(s, "own", 10))
	must(t, s.write(lazy, func(t *tx) {
		t.exec("INSERT INTO stored (region, type, id, key, layer, shown, tangled, body) VALUES ('north', 'note', 'large', x'0001', 0, 1, 0, zeroblob(2000000))")
	}))
	s.noteDamage()
	must(t, s.Close())
	vfs.Register(t.Name(), &flash{VFS: vfs.Find(""), room: 1 << 20})
	wantIDs(t, open(t, Options{VFS: t.Name()}, path), "own")
}
