package store

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The database keeps a row in one block, and each search or compaction holds a block of every file that it looks at. An entry's history
// has a copy of each record that leaves the region, so one row could have megabytes. It is cut into parts then.
const (
	historyPartRows  = "history-part/" // position, number: some bytes of the History
	historyPartBytes = 32 << 10
	// historyInParts, which no message begins with, is followed by the size of the whole.
	historyInParts = 0
)

func (s *Shard) historyParts(position record.Position) key {
	return s.rowKey(historyPartRows).number(uint64(position))
}

func (e *Entry) setHistory(header, changes []byte) {
	row := e.shard.key(kindHistory).number(uint64(e.Position))
	if len(changes) <= 8*historyPartBytes {
		e.set(row, header, changes)
		return
	}
	e.Reserve(len(changes) + len(changes)/256)
	e.set(row, binary.AppendUvarint([]byte{historyInParts}, uint64(len(header)+len(changes))))
	for n, part := range slices.AppendSeq([][]byte{header}, slices.Chunk(changes, historyPartBytes)) {
		e.set(e.shard.historyParts(e.Position).number(uint64(n)), part)
	}
}

// readHistory decodes a row of the history. It returns nil if the row's parts have been deleted since, with the row.
func (s *Shard) readHistory(position record.Position, row []byte) (*pb.History, error) {
	if len(row) > 0 && row[0] == historyInParts {
		size, _ := binary.Uvarint(row[1:]) // the parts will not match a bad one
		parts := s.historyParts(position)
		row = make([]byte, 0, size)
		err := scan(s.store.db, parts, parts.end(), func(_, part []byte) error {
			row = append(row, part...)
			return nil
		})
		if err != nil || len(row) == 0 {
			return nil, err
		}
		if uint64(len(row)) != size {
			return nil, record.ErrMalformed
		}
	}
	h := new(pb.History)
	return h, proto.Unmarshal(row, h)
}

func (s *Shard) deleteHistory(w *writes, position record.Position, h *pb.History) error {
	w.delete(s.key(kindHistory).number(uint64(position)))
	if proto.Size(h) < historyPartBytes { // far too small to have been cut
		return nil
	}
	parts := s.historyParts(position)
	return scan(s.store.db, parts, parts.end(), func(k, _ []byte) error {
		w.delete(k)
		return nil
	})
}
