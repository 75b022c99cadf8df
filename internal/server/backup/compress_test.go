package backup_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/filesearch"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// The checksum must hold although the decompressor may be content with a file, or end before it does.
func TestACompressedShardIsInstalledOnlyIfItIsWhole(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	long := strings.Repeat("id", 30)
	for i := range 20 {
		site.Write("north", put("order", fmt.Sprint(long, i), "n"))
	}
	b, dir := take(t, site, backup.Options{})
	shard := slices.MaxFunc(b.Shards, func(a, b backup.Shard) int { return int(a.Size - b.Size) })
	path := filepath.Join(dir, fmt.Sprintf("shard-%04d", shard.ID))
	file, err := os.Open(path)
	must(t, err)
	must(t, backup.Decompress(shard, file, func(snapshot io.Reader) error {
		size, err := io.Copy(io.Discard, snapshot)
		if size <= shard.Size {
			t.Errorf("%d bytes hold a snapshot of %d", shard.Size, size)
		}
		return err
	}))
	must(t, file.Close())

	// The tests of erasure trust this search when it finds nothing.
	if found := filesearch.InFiles(t, dir, map[string][]byte{"id": []byte(long)}); len(found) != 1 {
		t.Errorf("a search of the files found %q", found)
	}

	whole, err := os.ReadFile(path)
	must(t, err)
	flipped := slices.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for name, damaged := range map[string][]byte{
		"empty":                {},
		"cut in half":          whole[:len(whole)/2],
		"without its checksum": whole[:len(whole)-4],
		"with a flipped bit":   flipped,
		"with a byte more":     slices.Concat(whole, []byte{0}),
		"twice":                slices.Concat(whole, whole),
		"with a skipped frame": slices.Concat(whole, []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}),
	} {
		must(t, os.WriteFile(path, damaged, 0o600))
		b, err := backup.Open(dir)
		must(t, err)
		if _, err := b.Examine(t.Context()); err == nil { // unlike Verify, it has only the check that a node has
			t.Errorf("a file was installed %s", name)
		}
	}

	other := b.Manifest
	other.Shards = slices.Clone(b.Shards)
	other.Shards[0].Compressed = false
	if backup.SumOf(&other) == b.Sum {
		t.Error("the manifest's checksum does not cover which shards are compressed")
	}
}
