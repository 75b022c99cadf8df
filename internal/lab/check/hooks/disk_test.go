package hooks

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func create(t *testing.T, d *Disk, name, text string) vfs.File {
	t.Helper()
	f, err := d.Create(filepath.Join(d.root, name), vfs.WriteCategoryUnspecified)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	_, err = f.Write([]byte(text))
	must(t, err, f.Sync())
	return f
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	d := NewDisk(t.TempDir())
	changed := create(t, d, "changed", "synced")
	create(t, d, "renamed", "synced")
	dir, err := d.OpenDir(d.root)
	must(t, err, dir.Sync(), dir.Close())

	_, appended := changed.Write([]byte(" and more"))
	_, overwritten := changed.WriteAt([]byte("SY"), 0)
	must(t, appended, overwritten, d.Rename(filepath.Join(d.root, "renamed"), filepath.Join(d.root, "new name")))
	create(t, d, "in an unsynced folder", "synced")
	holds := func(when string, want map[string]string) {
		for name, text := range want {
			if got, _ := os.ReadFile(filepath.Join(d.root, name)); string(got) != text {
				t.Errorf("%s, %q holds %q, not %q", when, name, got, text)
			}
		}
	}
	holds("as a kill would find it", map[string]string{"changed": "SYnced and more", "new name": "synced"})
	must(t, d.LosePower(1))
	holds("after a power loss", map[string]string{"changed": "synced", "renamed": "synced", "new name": "", "in an unsynced folder": ""})
}

func TestBrokenDiskFailsAsLinuxDoes(t *testing.T) {
	d := NewDisk(t.TempDir())
	f := create(t, d, "file", "synced")
	d.conditions.Store(&Conditions{Full: true})
	if _, err := f.Write([]byte("refused")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to a full disk gave %v", err)
	}
	d.conditions.Store(&Conditions{SyncFails: true})
	_, err := f.Write([]byte(" and lost"))
	must(t, err)
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("the sync gave %v", err)
	}
	got, err := os.ReadFile(filepath.Join(d.root, "file"))
	must(t, err, f.Sync())
	if string(got) != "synced" {
		t.Errorf("after a failed sync and another, the file holds %q", got)
	}
}

// File systems give a deleted file's inode number to the next new file, which may not be written through the disk.
func TestPowerLossSparesAFileThatTookADeletedOnesInode(t *testing.T) {
	ways := map[string]func(d *Disk, path string, f vfs.File) error{
		"removed": func(d *Disk, path string, f vfs.File) error { return errors.Join(f.Close(), d.Remove(path)) },
		"folder removed": func(d *Disk, path string, f vfs.File) error {
			return errors.Join(f.Close(), d.RemoveAll(filepath.Dir(path)))
		},
		"replaced": func(d *Disk, path string, f vfs.File) error {
			return errors.Join(f.Close(), d.Rename(filepath.Join(d.root, "other"), path))
		},
		"written after it": func(d *Disk, path string, f vfs.File) error {
			removed := d.Remove(path)
			_, written := f.Write([]byte("more"))
			return errors.Join(removed, written, f.Close())
		},
	}
	for name, remove := range ways {
		t.Run(name, func(t *testing.T) {
			d := NewDisk(t.TempDir())
			path := filepath.Join(d.root, "folder", "unsynced")
			must(t, os.Mkdir(filepath.Dir(path), 0o700))
			create(t, d, "other", "synced")
			f, err := d.Create(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.Write([]byte("unsynced"))
			must(t, err, remove(d, path, f))
			if len(d.files) > 0 {
				t.Error("a power loss would cut short whichever file next gets the inode")
			}
		})
	}
}
