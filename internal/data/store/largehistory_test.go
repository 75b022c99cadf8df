package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestLargeHistoryIsStoredInSmallRowsThatATrimDeletes(t *testing.T) {
	s, _ := openWatched(t, vfs.NewMem(), "store")
	shard, err := s.Shard(2)
	must(t, err)
	apply := func(index uint64, e *Entry) {
		data, err := e.Encode()
		must(t, err)
		_, err = shard.Apply(index, data)
		must(t, err)
	}
	sizes := func() (largest, total int) {
		must(t, scan(s.db, nil, nil, func(_, value []byte) error {
			largest, total = max(largest, len(value)), total+len(value)
			return nil
		}))
		return largest, total
	}
	var c Changes
	e, moved := shard.NewEntry(), bytes.Repeat([]byte("record "), 500_000)
	c.encoded = appendField(c.encoded, historyChanges, appendField(nil, changeDevice, moved))
	e.Position = 1
	e.SetChanges(c, time.UnixMilli(7))
	apply(1, e)
	whole := false
	must(t, shard.History(0, 1, func(_ record.Position, h *pb.History) error {
		whole = h.TimeMs == 7 && h.Changes[0].Device == string(moved)
		return nil
	}))
	if largest, _ := sizes(); !whole || largest > historyPartBytes {
		t.Errorf("read whole: %v; the largest row has %d bytes", whole, largest)
	}
	e = shard.NewEntry()
	must(t, e.Trim(1, nil))
	apply(2, e)
	must(t, shard.trim(t.Context()))
	if _, total := sizes(); total > 1000 {
		t.Errorf("%d bytes are left after the trim", total)
	}
}
