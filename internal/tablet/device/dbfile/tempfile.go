package dbfile

import (
	"os"

	"github.com/ncruces/go-sqlite3/vfs"
)

func createTemp(dir string) (vfs.File, error) {
	file, err := os.CreateTemp(dir, ".grouplog-temp-*")
	if err != nil {
		return nil, err
	}
	// Where an open file can lose its name, not even a killed app leaves it behind.
	return tempFile{File: file, removed: os.Remove(file.Name()) == nil}, nil
}

type tempFile struct {
	*os.File
	noLocks
	removed bool
}

func (f tempFile) Close() error {
	if !f.removed {
		defer os.Remove(f.Name()) //nolint:errcheck // it holds nothing of value
	}
	return f.File.Close()
}

func (f tempFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (tempFile) Sync(vfs.SyncFlag) error { return nil }

// noLocks is part of a file that has one user and does not outlive it.
type noLocks struct{}

func (noLocks) Lock(vfs.LockLevel) error                        { return nil }
func (noLocks) Unlock(vfs.LockLevel) error                      { return nil }
func (noLocks) CheckReservedLock() (bool, error)                { return false, nil }
func (noLocks) SectorSize() int                                 { return 0 }
func (noLocks) DeviceCharacteristics() vfs.DeviceCharacteristic { return 0 }
