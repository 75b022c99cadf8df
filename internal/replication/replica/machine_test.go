package replica

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// listState is the test state machine's state: the first line of every accepted entry, in order.
type listState struct {
	Last  uint64
	Items []string
}

func (s listState) Index() uint64 { return s.Last }

func (s listState) Close() error { return nil }

func (s listState) WriteTo(w io.Writer) (int64, error) { return 0, gob.NewEncoder(w).Encode(s) }

// listMachine is durable only when flushed. It refuses entries that start with "!".
type listMachine struct {
	fs   vfs.FS
	path string
	// before, if set, runs before each Apply.
	before func(data []byte) error

	saving sync.Mutex
	mu     sync.Mutex
	state  listState
}

func openListMachine(fs vfs.FS, shard ShardID) (*listMachine, error) {
	m := &listMachine{fs: fs, path: fmt.Sprint("/shard", shard)}
	f, err := fs.Open(m.path)
	if errors.Is(err, os.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	return m, errors.Join(gob.NewDecoder(f).Decode(&m.state), f.Close())
}

func (m *listMachine) current() listState {
	m.mu.Lock()
	defer m.mu.Unlock()
	return listState{m.state.Last, slices.Clip(m.state.Items)}
}

func (m *listMachine) set(s listState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = s
}

func (m *listMachine) Applied() uint64 { return m.current().Last }

func (m *listMachine) Apply(index uint64, data []byte) (bool, error) {
	if m.before != nil {
		if err := m.before(data); err != nil {
			return false, err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if index != m.state.Last+1 {
		panic(fmt.Sprintf("%s: entry %d follows %d", m.path, index, m.state.Last))
	}
	m.state.Last = index
	line, _, _ := bytes.Cut(data, []byte("\n"))
	if len(line) == 0 || line[0] == '!' {
		return false, nil
	}
	m.state.Items = append(m.state.Items, string(line))
	return true, nil
}

func (m *listMachine) Flush() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	f, err := m.fs.Create(m.path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = m.current().WriteTo(f)
	if err := errors.Join(err, f.Sync(), f.Close(), m.fs.Rename(m.path+".new", m.path)); err != nil {
		return err
	}
	dir, err := m.fs.OpenDir("/")
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (m *listMachine) RaftSnapshot() (RaftSnapshot, error) { return m.current(), nil }

func (m *listMachine) Restore(index uint64, r io.Reader) error {
	var s listState
	if err := gob.NewDecoder(r).Decode(&s); err != nil {
		return err
	}
	if s.Last != index {
		panic(fmt.Sprintf("%s: a snapshot at %d was announced as %d", m.path, s.Last, index))
	}
	m.set(s)
	return m.Flush()
}

func (m *listMachine) Destroy() error {
	m.set(listState{})
	return nil
}

// padded returns an entry of about size bytes that the machine records as item.
func padded(item string, size int) []byte { return []byte(item + "\n" + strings.Repeat("x", size)) }
