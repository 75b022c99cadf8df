package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var storedTable = record.Table{Region: "north", Type: "order"}

func pageKey(number int) key {
	return (&Shard{id: 2}).key(kindPageAddress).table(storedTable).number(uint64(number))
}

// storePages writes pages of one size into a new segment.
func storePages(t *testing.T, s *Store, first, count int) {
	var held pins
	defer held.release()
	for number := first; number < first+count; number++ {
		at, err := s.segments.write(pageStream, fmt.Appendf(nil, "page %6d", number), &held)
		must(t, errors.Join(err, s.db.Set(pageKey(number), at.append(nil), pebble.NoSync)))
	}
	s.segments.seal()
}

// storedFolder holds pages in segments 1 and 2, more than a scrub takes at a time, and a snapshot in segment 3.
func storedFolder(t *testing.T) string {
	dir := t.TempDir()
	s, err := Open(Options{Dir: dir, Memory: 16 << 20})
	must(t, err)
	storePages(t, s, 0, scrubExtents)
	storePages(t, s, scrubExtents, scrubExtents)
	snapshot := new(Snapshot)
	at, err := s.segments.write(chunkStream, bytes.Repeat([]byte("chunk"), 100), new(pins))
	snapshot.addChunk(at, []byte("a"), []byte("z"))
	var rows writes
	must(t, errors.Join(err, (&Shard{id: 2}).setLocalState(&rows, GroupKey{storedTable, 1}, &localState{snapshots: []*Snapshot{snapshot}})))
	must(t, errors.Join(s.write(rows), s.Close()))
	return dir
}

func segmentIn(dir string, number int) string {
	return filepath.Join(dir, fmt.Sprintf("%06d.seg", number))
}

// flipBit writes in place. A file that is written anew is empty for a moment, which is other damage.
func flipBit(path string, share float64) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	at := int64(float64(len(content)-1) * share)
	_, err = file.WriteAt([]byte{content[at] ^ 1}, at)
	return errors.Join(err, file.Close())
}

func TestAStoreThatHasLostStoredBytesDoesNotOpen(t *testing.T) {
	for number := 1; number <= 3; number++ {
		for want, damage := range map[string]func(string) error{
			"is missing":         os.Remove,
			"has been cut short": func(path string) error { return os.Truncate(path, 500) },
		} {
			dir := storedFolder(t)
			path := segmentIn(dir, number)
			must(t, damage(path))
			if _, err := Open(Options{Dir: dir, Memory: 16 << 20}); err == nil || !strings.Contains(err.Error(), path+" "+want) {
				t.Errorf("segment %d %s, and opening gives %v", number, want, err)
			}
		}
	}
}

func TestAStoreThatHasUsedALostSegmentsNumberAgainDoesNotOpen(t *testing.T) {
	options := Options{Dir: t.TempDir(), Memory: 16 << 20}
	s, err := Open(options)
	must(t, err)
	storePages(t, s, 0, 1)
	s.segments.last = 0
	storePages(t, s, 1, 1)
	must(t, s.Close())
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "lost file") {
		t.Errorf("two pages have one address, and opening gives %v", err)
	}
}

// openWatched returns a store, and what stops it.
func openWatched(t *testing.T, files vfs.FS, dir string) (*Store, <-chan error) {
	stopped := make(chan error, 1)
	s, err := Open(Options{Dir: dir, FS: files, Memory: 16 << 20, Fatal: func(err error) {
		select {
		case stopped <- err:
		default:
		}
	}})
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s, stopped
}

func TestAScrubFindsDamageThatNobodyReads(t *testing.T) {
	for name, c := range map[string]struct {
		damage func(dir string) error
		want   string
	}{
		"none":           {func(string) error { return nil }, ""},
		"the first page": {func(dir string) error { return flipBit(segmentIn(dir, 1), 0) }, "000001.seg"},
		"the last page":  {func(dir string) error { return flipBit(segmentIn(dir, 2), 1) }, "000002.seg"},
		"a snapshot":     {func(dir string) error { return flipBit(segmentIn(dir, 3), 0.5) }, "000003.seg"},
		"a peer's file":  {func(dir string) error { return os.Rename(segmentIn(storedFolder(t), 1), segmentIn(dir, 1)) }, "000001.seg"},
		"another segment": {func(dir string) error {
			return errors.Join(os.Remove(segmentIn(dir, 1)), os.Link(segmentIn(dir, 2), segmentIn(dir, 1)))
		}, "000001.seg"},
		"a table": {func(dir string) error {
			tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
			return errors.Join(err, flipBit(tables[len(tables)-1], 0.3))
		}, ".sst"},
	} {
		dir := storedFolder(t)
		s, stopped := openWatched(t, nil, dir)
		must(t, c.damage(dir))
		err := newScrub(s).run(t.Context())
		if c.want == "" {
			must(t, err)
		} else if len(stopped) == 0 || !strings.Contains((<-stopped).Error(), c.want) {
			t.Errorf("with damage to %s, the node is not stopped for %s: %v", name, c.want, err)
		}
	}
}

func TestARunningStoreIsScrubbedAtItsStartAndAgain(t *testing.T) {
	dir := storedFolder(t)
	s, stopped := openWatched(t, nil, dir)
	if s.Scrubbed() {
		t.Error("a store counts as checked before it has been read")
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { s.scrubInBackground(t.Context(), time.Millisecond) })
	for !s.Scrubbed() && len(stopped) == 0 {
		time.Sleep(time.Millisecond)
	}
	if len(stopped) > 0 {
		t.Fatal(<-stopped)
	}
	must(t, flipBit(segmentIn(dir, 3), 0))
	if err := <-stopped; !strings.Contains(err.Error(), "000003.seg") {
		t.Errorf("later damage stops the node with %v", err)
	}
}

func TestAnUnreadableTableStopsTheNode(t *testing.T) {
	var bad atomic.Bool
	s, stopped := openWatched(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad.Load() && op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})), "store")
	storePages(t, s, 0, 1)
	must(t, s.flush())
	bad.Store(true)
	_, err := s.get(pageKey(0), func([]byte) error { return nil })
	if len(stopped) == 0 || !errors.Is(<-stopped, syscall.EIO) {
		t.Errorf("a read gave %v, and the node goes on", err)
	}
}

func TestATableThatIsDamagedUnderAReaderStopsTheNodeByName(t *testing.T) {
	for name, damage := range map[string]func(string) error{
		"cut short": func(path string) error { return os.Truncate(path, 0) },
		"changed":   func(path string) error { return flipBit(path, 0.5) },
	} {
		dir := t.TempDir()
		s, stopped := openWatched(t, nil, dir)
		storePages(t, s, 0, scrubExtents)
		must(t, s.flush())
		_, err := s.get(pageKey(0), func([]byte) error { return nil }) // which opens the table
		must(t, err)
		tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
		must(t, errors.Join(err, damage(tables[len(tables)-1])))
		err = scan(s.db, pageKey(0), pageKey(scrubExtents), func(_, _ []byte) error { return nil })
		if len(stopped) == 0 {
			t.Errorf("a read of a table that is %s gave %v, and the node goes on", name, err)
		} else if cause := <-stopped; !strings.Contains(cause.Error(), tables[len(tables)-1]) {
			t.Errorf("a table that is %s stops the node with %v", name, cause)
		}
	}
}

func TestAScrubWaitsOnlyWhileItIsAheadOfItsRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads, readTime = 1000, 10 * time.Microsecond
		s, began := newScrub(new(Store)), time.Now()
		for range reads {
			time.Sleep(readTime)
			must(t, s.pace(t.Context(), 1000))
		}
		if waited := time.Since(began) - reads*readTime; waited != 0 {
			t.Errorf("reads at half the rate waited %v", waited)
		}
		began = time.Now()
		must(t, s.pace(t.Context(), 3*scrubRate))
		if waited := time.Since(began).Round(100 * time.Millisecond); waited != 3*time.Second {
			t.Errorf("three seconds' worth of bytes took %v", waited)
		}
	})
}
