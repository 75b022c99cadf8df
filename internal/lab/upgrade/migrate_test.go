//go:build long

package upgrade

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// The power fails before each write, sync, rename and removal that the migration of the first release's store makes,
// and leaves none, half or all of what had not been synced. The next start must end with every row that the release wrote.
func TestACrashInTheStoresMigrationLosesNothing(t *testing.T) {
	t.Parallel()
	dir, _ := unpack(t, "testdata/v0.1.0.zip")
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, disk, filepath.Join(dir, "cluster", "n1", "data", "store"), "store", vfs.CloneSync)
	must(t, err)
	root, err := disk.OpenDir("")
	must(t, err)
	must(t, errors.Join(root.Sync(), root.Close()))
	want := releasedRows(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	for what, kind := range map[string]byte{"log pages": 'l', "snapshot chunks": 'd', "receipts": 'r', "conflicts": 'f'} {
		if count(want, kind) == 0 {
			t.Fatalf("the archive has no %s to migrate", what)
		}
	}

	var mu sync.Mutex
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	db := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, kept := range []int{0, 50, 100} {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
			}
		}
		return nil
	})))
	whole := contents(t, db, want)
	must(t, db.Close())

	partly := 0
	for i, crashed := range crashes {
		left := releasedRows(t, crashed.CrashClone(vfs.CrashCloneCfg{}))
		if n := count(left, 'd'); n > 0 && n < count(want, 'd') {
			partly++
		}
		db := openStore(t, crashed)
		if !bytes.Equal(contents(t, db, want), whole) {
			t.Fatalf("after crash %d the records differ", i)
		}
		must(t, db.Close())
	}
	if partly == 0 {
		t.Errorf("none of %d crashes came between two shards", len(crashes))
	}
}

func openStore(t *testing.T, disk vfs.FS) *store.Store {
	db, err := store.Open(store.Options{Dir: "store", FS: disk, Memory: 32 << 20, Fatal: func(err error) { panic(err) }})
	must(t, err)
	return db
}

// releasedRows reads the database without the store.
func releasedRows(t *testing.T, disk vfs.FS) map[string]string {
	db, err := pebble.Open("store", &pebble.Options{FS: disk, ReadOnly: true, Logger: quiet{pebble.DefaultLogger}})
	must(t, err)
	iter, err := db.NewIter(nil)
	must(t, err)
	rows := map[string]string{}
	for ok := iter.First(); ok; ok = iter.Next() {
		rows[string(iter.Key())] = string(iter.Value())
	}
	must(t, errors.Join(iter.Close(), db.Close()))
	return rows
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func count(rows map[string]string, kind byte) (n int) {
	for k := range rows {
		if k[0] == kind {
			n++
		}
	}
	return n
}

// contents returns the text of a store's records. It also checks that its Raft snapshots, which carry pages and chunks
// as the first release stored them, hold the released rows.
func contents(t *testing.T, db *store.Store, released map[string]string) (text []byte) {
	rows, dictionaries := map[string]string{}, false
	for id := range uint16(4) {
		shard, err := db.Shard(id)
		must(t, err)
		snapshot, err := shard.RaftSnapshot()
		must(t, err)
		var sent bytes.Buffer
		_, err = snapshot.WriteTo(&sent)
		must(t, errors.Join(err, snapshot.Close()))
		s := record.NewScanner(sent.Bytes()[1:])
		for k := s.Bytes(); len(k) > 0; k = s.Bytes() {
			value := s.Bytes()
			rows[string(k)] = string(value)
			if k[0] == 'd' && released["e"+string(k[1:])] != "" {
				rows["e"+string(k[1:])] = indexOf(t, value)
			}
		}
		names, err := shard.Tables()
		must(t, err)
		for _, name := range names {
			table, _, err := shard.Table(name)
			must(t, err)
			dictionaries = dictionaries || table.HasDictionaries()
			for _, g := range table.Live(record.Range{}) {
				must(t, shard.Scan(table, g, g.Range, func(r record.Record) error {
					text = fmt.Appendf(text, "%s %q %q\n", name, r.Key, r.Body)
					return nil
				}))
			}
		}
	}
	if !dictionaries {
		t.Fatal("no table has a dictionary")
	}
	for k, value := range released {
		// A group's local state gains the addresses of its chunks.
		localState := k[0] == 'c' && k[len(k)-1] == 'h'
		if got, ok := rows[k]; !ok || got != value && !localState {
			t.Fatalf("the row %q is %.80q, and was %.80q", k, got, value)
		}
	}
	return text
}

// indexOf returns the row that the first release kept beside a chunk. It follows from the chunk, so no later release stores it.
func indexOf(t *testing.T, chunk []byte) string {
	var index []byte
	must(t, wire.ReadChunks(chunk, nil, func(records []record.Record) error {
		var previous record.Key
		for _, r := range records {
			index = binary.LittleEndian.AppendUint64(record.AppendKey(index, previous, r.Key), r.Hash())
			index, previous = binary.AppendUvarint(index, uint64(r.Size())), r.Key
		}
		return nil
	}))
	return string(index)
}
