package files

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/proto/pb"
)

const testSyncEvery, testWrite = 40_000, 9_000

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample is an upload that crosses three syncs, in writes that cross pages.
func sample() (*pb.FilePart, []byte) {
	content := make([]byte, 130_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return &pb.FilePart{Hash: fmt.Sprintf("%x", sha256.Sum256(content)), Size: int64(len(content)), Uploader: "ana"}, content
}

func diskOn(system vfs.FS) (*disk, error) {
	d, err := openDisk(system, "/files", func() cluster.Disk { return cluster.Disk{} })
	d.syncEvery = testSyncEvery
	return d, err
}

// resume sends the bytes that a disk lacks, and stores the file.
func resume(t *testing.T, d *disk, p *pb.FilePart, content []byte, wrote func(length int64)) error {
	from := d.received(p)
	to, err := d.appendTo(p, from)
	if err != nil {
		return err
	}
	for piece := range slices.Chunk(content[from:], testWrite) {
		if _, err := to.Write(piece); err != nil {
			return errors.Join(err, to.Close())
		}
		wrote(to.offset)
	}
	if err := to.Close(); err != nil {
		return err
	}
	return d.keep(t.Context(), p)
}

func contentOf(t *testing.T, d *disk, p *pb.FilePart) []byte {
	from, err := d.open(p)
	if err != nil {
		return nil
	}
	content, err := io.ReadAll(from)
	must(t, errors.Join(err, from.Close()))
	return content
}

// powerCut is a disk as a cut has left it, with what had been done by then.
type powerCut struct {
	disk    *vfs.MemFS
	kept    int // percent of what was not synced
	written int64
	stored  bool
}

// uploadWithCuts finishes an upload, and returns what a cut before each write, and after the last, would have left.
func uploadWithCuts(t *testing.T, system *vfs.MemFS, random *rand.Rand, percents ...int) (cuts []powerCut) {
	p, content := sample()
	var now powerCut
	cut := func() {
		for _, now.kept = range percents {
			now.disk = system.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: now.kept, RNG: random})
			cuts = append(cuts, now)
		}
	}
	d, err := diskOn(errorfs.Wrap(system, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cut()
		}
		return nil
	})))
	must(t, err)
	must(t, resume(t, d, p, content, func(length int64) { now.written = length }))
	now.stored = true
	cut()
	now.written = 0
	d.dropPartial(p)
	cut()
	return cuts
}

func (c powerCut) check(t *testing.T) {
	t.Helper()
	p, content := sample()
	d, err := diskOn(c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}))
	must(t, err)
	when := fmt.Sprintf("after %d bytes, with %d%% of unsynced writes", c.written, c.kept)
	if stored := contentOf(t, d, &pb.FilePart{Hash: p.Hash}); (c.stored || d.has(p.Hash)) && !bytes.Equal(stored, content) {
		t.Fatalf("%s: the stored file has %d bytes that are not the upload's", when, len(stored))
	}
	least := (c.written - 1) / testSyncEvery * testSyncEvery
	if c.kept == 100 { // as when only the process is killed
		least = c.written
	}
	if left := contentOf(t, d, p); !bytes.HasPrefix(content, left) || int64(len(left)) != d.received(p) || d.received(p) < least {
		t.Fatalf("%s: the partial claims %d bytes and has %d; sound: %v", when, d.received(p), len(left), bytes.HasPrefix(content, left))
	}
	must(t, resume(t, d, p, content, func(int64) {}))
}

func TestPowerCutAtEveryWriteKeepsStoredFilesAndOnlySoundBytesOfUploads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	cuts := uploadWithCuts(t, vfs.NewCrashableMem(), random, 0, 50, 90, 100)
	if len(cuts) < 4*40 {
		t.Fatalf("only %d cuts were made", len(cuts))
	}
	for i, cut := range cuts {
		cut.check(t)
		if i%13 == 0 { // and again while the upload resumes
			for _, second := range uploadWithCuts(t, cut.disk, random, 70) {
				second.stored = second.stored || cut.stored
				second.check(t)
			}
		}
	}
}

func TestAFailedWriteOrSyncNeverStoresWrongBytes(t *testing.T) {
	p, content := sample()
	for failAt, failed := 0, true; failed; failAt++ {
		system, writes := vfs.NewCrashableMem(), 0
		d, err := diskOn(errorfs.Wrap(system, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				writes++
				if writes == failAt+1 {
					return syscall.EIO
				}
			}
			return nil
		})))
		if err != nil {
			continue // the node does not start
		}
		if err := resume(t, d, p, content, func(int64) {}); err != nil {
			must(t, resume(t, d, p, content, func(int64) {}))
		}
		failed = writes > failAt
		powerCut{disk: system.CrashClone(vfs.CrashCloneCfg{}), stored: true}.check(t)
	}
}

// The stored file is a link to its partial, whose checksums stop short of its end.
func TestUploadAfterARestartCannotChangeTheStoredFile(t *testing.T) {
	p, content := sample()
	system := vfs.NewMem()
	for _, sent := range [][]byte{content, make([]byte, p.Size)} {
		d, err := diskOn(system)
		must(t, err)
		must(t, resume(t, d, p, sent, func(int64) {}))
		if !bytes.Equal(contentOf(t, d, &pb.FilePart{Hash: p.Hash}), content) {
			t.Fatal("the stored file has changed")
		}
	}
}

// An uploader can give other bytes any CRC. Here the source claims that of the forged bytes, which comes to the same.
func TestACRCStandsInForTheHashOnlyWithinOneLineage(t *testing.T) {
	p, content := sample()
	forged := slices.Concat(make([]byte, testWrite), content[testWrite:])
	copyOf := func(lineage uint64) *pb.FilePart {
		return &pb.FilePart{Hash: p.Hash, Size: p.Size, Uploader: p.Uploader, Source: 1, Lineage: lineage, Crc: new(crc32.Checksum(forged, castagnoli))}
	}
	for name, c := range map[string]struct {
		start, rest *pb.FilePart
		trusted     bool
	}{
		"all from the source": {copyOf(7), copyOf(7), true}, "begun by a client": {p, copyOf(7), false}, "ended by a client": {copyOf(7), p, false},
		"begun from an earlier attempt": {copyOf(6), copyOf(7), false}, "begun from an unknown one": {copyOf(0), copyOf(7), false},
	} {
		d, err := diskOn(vfs.NewMem())
		must(t, err)
		write := func(from *pb.FilePart, offset, end int64) {
			to, err := d.appendTo(from, offset)
			must(t, err)
			_, err = to.Write(forged[offset:end])
			must(t, errors.Join(err, to.Close()))
		}
		write(c.start, 0, testWrite)
		write(c.rest, testWrite, p.Size)
		if err := d.keep(t.Context(), copyOf(7)); c.trusted != (err == nil) || c.trusted != d.has(p.Hash) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
