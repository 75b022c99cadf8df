package sqlstore

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3/vfs"
)

func TestAnEncryptedLogIsWrittenOnceAndHoldsEachCommit(t *testing.T) {
	disk, dir, key := &flash{VFS: vfs.Find("")}, t.TempDir(), make([]byte, 32)
	vfs.Register(t.Name(), disk)
	s := open(t, Options{VFS: t.Name(), Key: key}, filepath.Join(dir, "store.db"))
	const size, content = 1 << 20, "SELECT hex(value) FROM filler"
	const fill = "INSERT INTO filler WITH n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 1024) SELECT randomblob(1000) FROM n;"
	disk.dirty = nil
	must(t, s.write(lazy, func(t *tx) { t.script("CREATE TABLE filler (value);" + fill) }))
	if written := len(disk.dirty) * pageSize; written > size*5/4 {
		t.Errorf("%d bytes were written for %d", written, size)
	}

	// With so small a cache, SQLite writes frames before the commit, reads them, and writes them again.
	const change = "UPDATE filler SET value = randomblob(1000) WHERE rowid < 200;"
	must(t, s.conn.Exec("PRAGMA cache_size = 10"))
	for _, mode := range []mode{lazy, durable} {
		for _, script := range []string{change, change + change, change + "a mistake", "DELETE FROM filler WHERE rowid = (SELECT max(rowid) FROM filler)"} {
			_ = s.write(mode, func(t *tx) { t.script(script) })
			killed := t.TempDir()
			must(t, os.CopyFS(killed, os.DirFS(dir)))
			if got := dump(t, open(t, Options{Key: key}, filepath.Join(killed, "store.db")), content); !slices.Equal(got, dump(t, s, content)) {
				t.Errorf("a kill after %q leaves other rows", script)
			}
		}
	}
}
