package replica

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

func (c *testCluster) markFile(id NodeID) string {
	names, err := filepath.Glob(filepath.Join(c.marks[id], "*.mark"))
	if err != nil || len(names) != 1 {
		c.t.Fatalf("the marks are %v: %v", names, err)
	}
	return names[0]
}

func TestAPlantedMarkIsNeitherWrittenNorFatal(t *testing.T) {
	plants := map[string]func(mark, other string) error{
		"symbolic link":         func(mark, other string) error { return os.Symlink(other, mark) },
		"hard link":             func(mark, other string) error { return os.Link(other, mark) },
		"link to a full device": func(mark, _ string) error { return os.Symlink("/dev/full", mark) },
		"named pipe":            func(mark, _ string) error { return syscall.Mkfifo(mark, 0o600) },
		"folder":                func(mark, _ string) error { return os.Mkdir(mark, 0o700) },
		"folder open to all":    func(mark, _ string) error { return os.Chmod(filepath.Dir(mark), 0o777) },
		"linked folder": func(mark, other string) error {
			if err := os.Remove(filepath.Dir(mark)); err != nil {
				return err
			}
			return os.Symlink(filepath.Dir(other), filepath.Dir(mark))
		},
	}
	for name, plant := range plants {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 1, 1, 1, nil)
			c.kill(1)
			mark, other := c.markFile(1), filepath.Join(t.TempDir(), "other")
			c.must(os.WriteFile(other, []byte("another file"), 0o600))
			c.must(os.Remove(mark))
			c.must(plant(mark, other))
			c.start(1)
			c.put(0, "a", 0)
			if text, _ := os.ReadFile(other); string(text) != "another file" || c.node(1).mark != nil {
				t.Errorf("the other file holds %q, and the mark is %v", text, c.node(1).mark)
			}
		})
	}
}

// A mark that stayed behind would match a copy of the disk from that moment.
func TestAMarkThatCannotBeWrittenIsRemoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, nil)
		c.put(0, "a", 0)
		name := c.markFile(1)
		c.must(c.node(1).mark.Close()) // every write now fails
		c.put(0, "b", 0)
		if _, err := os.Stat(name); !os.IsNotExist(err) {
			t.Errorf("the stale mark is still there: %v", err)
		}
	})
}

func TestAMarkProvesNothingAfterAReboot(t *testing.T) {
	m, err := openMark(t.TempDir(), logDir, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = m.Close() }()
	at := logPosition{boot{3, 4}, 5}
	if err := m.write(at); err != nil || !m.proves(at) {
		t.Fatalf("the mark does not prove what was written: %v", err)
	}
	m.kernelBoot = []byte("another")
	if m.proves(at) {
		t.Error("a mark from an earlier boot of the machine counts")
	}
}

// Without it, each node of a rolling upgrade would need every member's answer.
func TestAMarkOfVersion1StillProves(t *testing.T) {
	m, err := openMark(t.TempDir(), logDir, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = m.Close() }()
	released := []byte{1, 2, 180, 137, 178, 191, 236, 194, 249, 218, 192, 1, 10, 182, 249, 229, 147, 5}
	at := newDecoder(released[1:]).position()
	if _, err := m.WriteAt(released, 0); err != nil || !m.proves(at) || m.proves(logPosition{at.boot, at.batch - 1}) {
		t.Errorf("the mark of %v is misread: %v", at, err)
	}
}

func TestAnOldDiskThatComesBackWithItsMarkWaitsForWitnesses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.expect(0, c.ids...)
		c.kill(3)
		time.Sleep(time.Second)
		old, mark := c.copyDisk(2), c.markFile(2)
		content, err := os.ReadFile(mark)
		c.must(errors.Join(err, os.WriteFile(mark+".copy", content, 0o600)))
		c.put(0, "acknowledged", 0)
		c.kill(1, 2)
		c.setDisk(2, old)
		c.must(os.Rename(mark+".copy", mark))

		c.start(2, 3)
		c.mustNotServeWithout("acknowledged")
		c.start(1)
		c.expect(1, c.ids...)
	})
}

func TestACopyOfAMarkProvesNothing(t *testing.T) {
	at := logPosition{boot{3, 4}, 5}
	current := func(m *markFile) error { return m.write(at) }
	for name, c := range map[string]struct {
		write func(*markFile) error
		// copy takes a copy of the mark in dir, and returns the folder in which it is put back.
		copy func(t *testing.T, dir, path string) (string, error)
	}{
		"written over it": {current, func(_ *testing.T, dir, path string) (string, error) {
			content, err := os.ReadFile(path)
			time.Sleep(2 * markDelay)
			return dir, errors.Join(err, os.WriteFile(path, content, 0o600))
		}},
		"made at once, in another folder": {current, func(t *testing.T, dir, _ string) (string, error) {
			other := t.TempDir()
			return other, os.CopyFS(other, os.DirFS(dir))
		}},
		"of version 2, with its times": {func(m *markFile) error {
			content := at.append([]byte{2})
			_, err := m.Write(appendUints(content, uint64(wal.Checksum(slices.Concat(content, m.kernelBoot)))))
			return err
		}, func(_ *testing.T, dir, path string) (string, error) {
			earlier := time.Now().Add(-time.Minute)
			return dir, os.Chtimes(path, earlier, earlier)
		}},
	} {
		dir := t.TempDir()
		m, err := openMark(dir, logDir, 1)
		if err != nil || c.write(m) != nil || !m.proves(at) || m.Close() != nil {
			t.Fatalf("%s: the original proves nothing: %v", name, err)
		}
		dir, err = c.copy(t, dir, m.Name())
		if err != nil {
			t.Fatal(err)
		}
		m, err = openMark(dir, logDir, 1)
		if err != nil || m.proves(at) || m.Close() != nil {
			t.Errorf("a copy %s passes for the mark: %v", name, err)
		}
	}
}

func TestStartsThatFailInTheirFirstBatchKeepTheMarksProof(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.put(0, "a", 0)
		c.kill(2, 3)
		for range 3 {
			// The log's folder is synced as it is opened, and again with its new segment.
			folderSyncs := 0
			c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
				if id == 2 && op.Kind == errorfs.OpFileSync && op.Path == logDir {
					folderSyncs++
				}
				if id == 2 && op.Kind == errorfs.OpFileSyncData && folderSyncs >= 2 {
					return syscall.ENOSPC
				}
				return nil
			}))
			if err := c.tryStart(2); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the start ends with %v", err)
			}
		}
		c.beforeIO.Store(nil)
		c.start(2)
		c.expect(1, 1, 2)
	})
}
