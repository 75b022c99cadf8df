package cluster

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
)

// tableFormat is the version of log entries, snapshots and files of the meta shard.
const tableFormat = 1

const (
	// keptChanges is how far behind a node can be and still fetch changes, not the whole table.
	keptChanges = 256
	// keptIDs is how many later changes may pass before a retried one is no longer recognised.
	keptIDs = 4096
)

// table is the meta shard's whole state: a map of keys to values. Values are never changed in place.
type table struct {
	Index      uint64         `json:"index"` // of the last entry applied
	Rows       map[string]row `json:"rows"`
	LastDelete uint64         `json:"last_delete"`     // stands in for the version of every absent key
	IDs        []uint64       `json:"ids"`             // of the latest accepted changes
	Floor      uint64         `json:"floor,omitempty"` // see floor.go

	// recent holds every accepted change with an index above recentFrom.
	recent     []change
	recentFrom uint64
}

type row struct {
	Value   []byte `json:"value"`
	Version uint64 `json:"version"` // the index that wrote it
}

// change writes some keys together, provided that none of them was written after Base. So a
// proposal that arrives late or twice can never undo a later one.
type change struct {
	ID     uint64            `json:"id"`
	Base   uint64            `json:"base"`
	Writes map[string][]byte `json:"writes"`          // nil deletes
	Index  uint64            `json:"index,omitempty"` // set once accepted
	Floor  uint64            `json:"floor,omitempty"` // if set, the change only raises the floor to this

	Reserve uint64 `json:"reserve,omitempty"` // and then by this much more
}

func (t *table) apply(index uint64, c change) (accepted bool) {
	t.Index = index
	if c.Floor > 0 {
		t.Floor = max(t.Floor, c.Floor) + c.Reserve
		return true
	}
	if slices.Contains(t.IDs, c.ID) {
		return true
	}
	for key := range c.Writes {
		if r, ok := t.Rows[key]; r.Version > c.Base || !ok && t.LastDelete > c.Base {
			return false
		}
	}
	c.Index = index
	t.write(c)
	t.IDs = append(t.IDs[max(0, len(t.IDs)+1-keptIDs):], c.ID)
	t.recent = append(t.recent, c)
	if len(t.recent) > keptChanges {
		t.recentFrom, t.recent = t.recent[0].Index, t.recent[1:]
	}
	return true
}

func (t *table) write(c change) {
	if t.Rows == nil {
		t.Rows = map[string]row{}
	}
	for key, value := range c.Writes {
		if value == nil {
			delete(t.Rows, key)
			t.LastDelete = c.Index
		} else {
			t.Rows[key] = row{value, c.Index}
		}
	}
}

func (t *table) clone() *table {
	return &table{Index: t.Index, Rows: maps.Clone(t.Rows), LastDelete: t.LastDelete, IDs: slices.Clone(t.IDs), Floor: t.Floor, recentFrom: t.Index}
}

// update brings a copy of the table up to Index: by Changes, or if those are gone, Whole.
type update struct {
	Index   uint64   `json:"index"`
	Founded bool     `json:"founded"` // false until the first change
	Floor   uint64   `json:"floor,omitempty"`
	Changes []change `json:"changes,omitempty"`
	Whole   *table   `json:"whole,omitempty"`
}

func (t *table) since(index uint64) update {
	u := update{Index: t.Index, Founded: len(t.Rows) > 0, Floor: t.Floor}
	if index < t.recentFrom || index == 0 {
		u.Whole = t.clone()
	} else if at := slices.IndexFunc(t.recent, func(c change) bool { return c.Index > index }); at >= 0 {
		u.Changes = slices.Clone(t.recent[at:])
	}
	return u
}

// encode writes the format version, v as JSON, and a checksum of both.
func encode(v any) []byte {
	data := bytes.NewBuffer([]byte{tableFormat})
	if err := json.NewEncoder(data).Encode(v); err != nil {
		panic(err) // only this package's plain types come here
	}
	return binary.BigEndian.AppendUint32(data.Bytes(), crc32.ChecksumIEEE(data.Bytes()))
}

func decode(data []byte, v any) error {
	end := len(data) - 4
	if end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return fmt.Errorf("cluster metadata of %d bytes fails its checksum", len(data))
	}
	if data[0] != tableFormat {
		return fmt.Errorf("cluster metadata has format %d, and this release reads format %d", data[0], tableFormat)
	}
	return json.Unmarshal(data[1:end], v)
}
