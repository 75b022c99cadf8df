package store

import (
	"google.golang.org/protobuf/proto"
)

// Rows of other packages share the shard's commits and its Raft snapshots. Each package starts its keys with a name of its own.

func (s *Shard) rowKey(name string) key { return append(s.key(kindOther), name...) }

// SetRow writes another package's row.
func (e *Entry) SetRow(name string, value proto.Message) { e.setMessage(e.shard.rowKey(name), value) }

// Row reads another package's row into value, and reports whether there is one.
func (s *Shard) Row(name string, value proto.Message) (bool, error) {
	return s.getMessage(s.rowKey(name), value)
}

func (s *Shard) getMessage(k key, m proto.Message) (bool, error) {
	if !s.mayHave(k) {
		return false, nil
	}
	return s.store.get(k, func(value []byte) error { return proto.Unmarshal(value, m) })
}
