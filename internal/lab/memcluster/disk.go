package memcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/server/node"
)

const diskBytes = 100 << 30

// disk holds one node's Raft log, store and attachments, across its starts. A node that is killed keeps the file system that it had, and the disk goes on with a copy.
type disk struct {
	dir      string
	syncTime atomic.Int64
	node     atomic.Pointer[node.Node] // the latest to serve from it

	mu    sync.Mutex
	fs    *vfs.MemFS // nil while the disk is empty
	user  *server
	saved *savedDisk
}

type savedDisk struct {
	fs     *vfs.MemFS
	folder *folderCopy
}

func (m *Machines) disk(dataDir string) *disk {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disks[dataDir] == nil {
		m.disks[dataDir] = &disk{dir: dataDir}
	}
	return m.disks[dataDir]
}

// format returns a file system that holds only the data folder.
func (d *disk) format() (*vfs.MemFS, error) {
	fs := vfs.NewCrashableMem()
	err := fs.MkdirAll(d.dir, 0o700)
	for dir := d.dir; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		var parent vfs.File
		parent, err = fs.OpenDir(filepath.Dir(dir))
		if err == nil {
			err = errors.Join(parent.Sync(), parent.Close())
		}
	}
	return fs, err
}

// mount returns the file system for one start of the node. Only the Raft log's syncs take time, since the store may hold a sync.Mutex across its own.
func (d *disk) mount(user *server) (_ vfs.FS, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fs == nil {
		d.fs, err = d.format()
	}
	d.user = user
	d.fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: diskBytes, TotalBytes: diskBytes})
	raftDir := filepath.Join(d.dir, "raft")
	return errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData || filepath.Dir(op.Path) != raftDir {
			return nil
		}
		time.Sleep(time.Duration(d.syncTime.Load()))
		// A mark that was put back would prove nothing, so a killed node must not get as far as writing it.
		user.mu.Lock()
		defer user.mu.Unlock()
		if user.ended {
			return errKilled
		}
		return nil
	})), err
}

// copyAll returns all that has been written, synced or not. CrashClone would also bring back what has been removed.
func (d *disk) copyAll() (*vfs.MemFS, error) {
	fs, err := d.format()
	if err == nil {
		_, err = vfs.Clone(d.fs, fs, d.dir, d.dir, vfs.CloneSync)
	}
	return fs, err
}

func (d *disk) keepAll() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fs, err = d.copyAll()
	return err
}

// losePower keeps nothing unsynced for an odd seed, and for an even one each page and each change of a name with a chance of a half.
func (d *disk) losePower(seed uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fs = d.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * int(1-seed%2), RNG: rand.New(rand.NewPCG(seed, 0))})
}

// Impose sets the conditions of the node that uses a data folder. It can slow the disk and cut the power.
func (m *Machines) Impose(dataDir string, c hooks.Conditions) error {
	if c.Full || c.ReadsHang || c.SyncFails || c.Skew != 0 {
		return fmt.Errorf("the conditions %+v need a real process: %w", c, errors.ErrUnsupported)
	}
	d := m.disk(dataDir)
	d.syncTime.Store(int64(c.SyncTime))
	d.mu.Lock()
	user := d.user
	d.mu.Unlock()
	if c.PowerOff == 0 || user == nil {
		return nil
	}
	return user.kill(func() error { d.losePower(c.PowerOff); return nil })
}

// Wipe is part of localcluster.Machines.
func (m *Machines) Wipe(dataDir string) {
	d := m.disk(dataDir)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fs = nil
}

// SaveDisk copies all that a node has stored, as it is at one moment.
func (m *Machines) SaveDisk(dataDir string) (err error) {
	d := m.disk(dataDir)
	m.atRest(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		fs, copied := d.copyAll()
		folder, read := copyFolder(dataDir)
		d.saved, err = &savedDisk{fs, folder}, errors.Join(copied, read)
	})
	return err
}

// RestoreDisk puts back what SaveDisk copied. The node must not be running.
func (m *Machines) RestoreDisk(dataDir string) error {
	d := m.disk(dataDir)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fs = d.saved.fs
	return d.saved.folder.restore()
}
