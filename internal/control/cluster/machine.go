package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// machine is the meta shard's state machine: a table in memory, saved whole to one file.
type machine struct {
	path    string
	applied func() // called after each accepted change

	saving sync.Mutex // held while the file is written; taken before mu
	saved  uint64     // the index in the file

	mu    sync.Mutex
	table *table
}

func metaPath(dir string) string { return filepath.Join(dir, "meta") }

// DeleteState deletes a stopped node's meta shard and mirror.
func DeleteState(dir string) error {
	return errors.Join(os.RemoveAll(metaPath(dir)), os.RemoveAll(mirrorPath(dir)), jsonfile.SyncDir(dir))
}

func readTable(path string) (*table, error) {
	t := new(table)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	}
	if err == nil {
		err = decode(data, t)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	t.recentFrom = t.Index
	return t, nil
}

func (m *machine) Applied() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.table.Index
}

func (m *machine) Apply(index uint64, data []byte) (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(data) == 0 {
		m.table.Index = index
		return true, nil
	}
	var c change
	if err := decode(data, &c); err != nil {
		return false, err
	}
	if c.Floor == 0 { // whoever needs the floor asks for it
		defer m.applied()
	}
	return m.table.apply(index, c), nil
}

func (m *machine) copy() *table {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.table.clone()
}

func (m *machine) since(index uint64) update {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.table.since(index)
}

func (m *machine) Flush() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	if m.Applied() == m.saved {
		return nil
	}
	return m.save(m.copy())
}

func (m *machine) save(t *table) error {
	if err := jsonfile.Replace(m.path, encode(t)); err != nil {
		return err
	}
	m.saved = t.Index
	return nil
}

func (m *machine) RaftSnapshot() (replica.RaftSnapshot, error) { return snapshot{m.copy()}, nil }

func (m *machine) Restore(index uint64, r io.Reader) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	t := new(table)
	if err := decode(data, t); err != nil {
		return err
	}
	t.Index, t.recentFrom = index, index
	return m.replace(t)
}

func (m *machine) Destroy() error { return m.replace(new(table)) }

func (m *machine) replace(t *table) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	if err := m.save(t); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.table = t
	return nil
}

type snapshot struct{ table *table }

func (s snapshot) Index() uint64 { return s.table.Index }
func (s snapshot) Close() error  { return nil }

func (s snapshot) WriteTo(w io.Writer) (int64, error) {
	n, err := w.Write(encode(s.table))
	return int64(n), err
}
