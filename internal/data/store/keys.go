package store

import (
	"encoding/binary"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A key is a kind, the shard in two bytes, and the rest below. The kind comes first so that compacting busy keys leaves quiet
// ones alone. A table is its region and type as strings, and numbers are big-endian.
const (
	// table: TableInfo. table, 0, 'm', id: Model. table, 0, 'r': ModelReview. table, group, 'g': GroupInfo. table, group, 'h': LocalState
	kindCatalog     = 'c'
	kindConflict    = 'f' // region, position, number: Conflict
	kindSkipIndex   = 'g' // table, group, version: the number of the page whose run ends there
	kindHeads       = 'h' // table, bucket: the Head and last page of each of its groups, or only the sum of their versions
	kindPlace       = 'i' // table, id: 'p' and the record's place, or 'm' and the region that it moved to
	kindPageAddress = 'k' // table, number: the page's extent
	kindOther       = 'o' // rows of other packages; see Entry.SetRow
	kindHistory     = 'p' // position: History
	kindReceipt     = 'r' // region, device, writer: Watermark. The same and a sequence number: StoredReceipt
	kindState       = 's' // nothing: the format and the shard's counters
	kindPending     = 'x' // table, group: empty; the group has snapshots to build or to drop
)

// These rows hold this replica's key filter, and never leave it. The words seldom change, so they sort before all that does.
const (
	kindFilterWords = 'a' // number: so many of its words
	kindFilterKeys  = 'b' // nothing: its header. An index: the hashes that it gained before the checkpoint there
)

// These rows occur only in entries. A checkpoint turns them into pages and heads.
const (
	kindBlock = 'B' // table, group: its next block, and that block's tags
	kindHead  = 'H' // table, group: Head
)

// These rows occur in Raft snapshots and backups, and in a store of format 1 until it is opened. They then move to segments.
const (
	kindChunk = 'd' // table, group, version, number, and the model if there is one: a snapshot chunk
	kindIndex = 'e' // table, group, version, number: that chunk's keys, hashes and sizes, which only format 1 has
	kindPage  = 'l' // table, number: runs of log
)

var (
	kinds         = []byte{kindCatalog, kindConflict, kindSkipIndex, kindHeads, kindPlace, kindPageAddress, kindOther, kindHistory, kindReceipt, kindState, kindPending}
	transferKinds = []byte{kindChunk, kindIndex, kindPage}
	allKinds      = slices.Sorted(slices.Values(slices.Concat(kinds, transferKinds))) // of a shard's contents
	filterKinds   = []byte{kindFilterWords, kindFilterKeys}
	storedKinds   = slices.Concat(filterKinds, allKinds)
)

const (
	prefixSize        = 3
	catalogGroup      = 'g'
	catalogLocalState = 'h'
	catalogModel      = 'm'
	catalogReview     = 'r'
)

// isLocalState reports whether a key of the catalog, of which rest follows the table, is a group's local state.
func isLocalState(rest []byte) bool { return len(rest) > 4 && rest[4] == catalogLocalState }

type key []byte

func (s *Shard) key(kind byte) key {
	return binary.BigEndian.AppendUint16(append(make(key, 0, 64), kind), s.id)
}

func (s *Shard) groupKey(kind byte, t record.Table, group record.GroupID) key {
	return s.key(kind).table(t).small(uint64(group))
}

func (s *Shard) bucketKey(t record.Table, bucket uint64) key {
	return s.key(kindHeads).table(t).small(bucket)
}

func (k key) text(s string) key        { return record.AppendBytes(k, s) }
func (k key) table(t record.Table) key { return k.text(t.Region).text(t.Type) }
func (k key) number(n uint64) key      { return binary.BigEndian.AppendUint64(k, n) }
func (k key) small(n uint64) key       { return binary.BigEndian.AppendUint32(k, uint32(n)) }

// end returns the first key after all those that start with k.
func (k key) end() key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// splitTableKey returns the encoded table that a key names, and what follows it.
func splitTableKey(k []byte) (table, rest []byte) {
	s := record.NewScanner(k[prefixSize:])
	s.Bytes()
	s.Bytes()
	return k[prefixSize : len(k)-len(s.Rest())], s.Rest()
}

func parseTable(encoded []byte) record.Table {
	s := record.NewScanner(encoded)
	return record.Table{Region: string(s.Bytes()), Type: string(s.Bytes())}
}

func parseSmall(b []byte) uint64 { return uint64(binary.BigEndian.Uint32(b)) }

func lastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }
