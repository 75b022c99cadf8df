package wire_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

func TestSeekFindsExactlyTheKeysOfAChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfNDistinct(rapid.StringMatching(`[ab]{1,6}`), 0, 40, rapid.ID)
		held := slices.Sorted(slices.Values(keys.Draw(t, "held")))
		var records []byte
		var previous record.Key
		for _, key := range held {
			records, previous = wire.AppendCodedRecord(records, previous, record.Key(key), []byte("of "+key)), record.Key(key)
		}
		framed := record.NewScanner(wire.AppendCodedChunk(nil, 1, records))
		chunk := wire.Chunk(framed.Bytes())
		for _, key := range append(keys.Draw(t, "others"), held...) {
			r := chunk.Records(nil)
			if found := r.Seek(record.Key(key)); found != slices.Contains(held, key) || found && string(r.Code) != "of "+key || r.Err() != nil {
				t.Fatalf("seeking %q gives %v, %q, %v", key, found, r.Code, r.Err())
			}
		}
	})
}
