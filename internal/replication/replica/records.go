package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// A batch in the write-ahead log is a run of records, each starting with its kind. The first batch of a
// segment repeats the identity, every peer and every state, so only entries can be needed from older segments.
const (
	recordIdentity   = iota + 1 // identity
	recordPeer                  // node, position
	recordState                 // shard, state
	recordEntries               // shard, first index, count, then each entry; replaces all from that index on
	recordDrop                  // shard; forgets its state and entries
	recordLineage               // shard, the lineage of its log, and that of the snapshot that it is restoring
	recordDepartures            // shard, departures
)

// logChange is a record of entries, or of a drop, that waits to be written.
type logChange struct {
	shard   ShardID
	drop    bool
	first   uint64
	entries []*pb.Entry
	slots   []*slot
}

// placement is where an entry's data lies in its batch.
type placement struct {
	slot   *slot
	offset int
	sum    uint32
}

func (c logChange) append(b []byte, placed []placement) ([]byte, []placement) {
	if c.drop {
		return appendUints(b, recordDrop, uint64(c.shard)), placed
	}
	b = appendUints(b, recordEntries, uint64(c.shard), c.first, uint64(len(c.entries)))
	for i, e := range c.entries {
		b = appendEntry(b, e)
		placed = append(placed, placement{c.slots[i], len(b) - len(e.GetData()), wal.Checksum(e.GetData())})
	}
	return b, placed
}

func appendEntry(b []byte, e *pb.Entry) []byte {
	return record.AppendBytes(appendUints(b, e.GetTerm(), uint64(e.GetType())), e.GetData())
}

func (d *decoder) entry() (term uint64, kind pb.EntryType, data []byte) {
	return d.Uvarint(), pb.EntryType(d.atMost(uint64(entryStartsRun))), d.Bytes()
}

func appendStateRecord(b []byte, shard ShardID, s *state) []byte {
	return s.append(appendUints(b, recordState, uint64(shard)))
}

// recovered is what replaying the write-ahead log yields.
type recovered struct {
	identity   identity
	peers      map[NodeID]logPosition
	states     map[ShardID]state
	logs       map[ShardID]*entryLog
	lineages   map[ShardID]storedLineages
	departures map[ShardID]departures
}

type storedLineages struct{ log, restoring lineage }

func newRecovered() *recovered {
	return &recovered{
		peers: map[NodeID]logPosition{}, states: map[ShardID]state{}, logs: map[ShardID]*entryLog{}, lineages: map[ShardID]storedLineages{},
		departures: map[ShardID]departures{},
	}
}

func (r *recovered) log(shard ShardID) *entryLog {
	if r.logs[shard] == nil {
		r.logs[shard] = &entryLog{}
	}
	return r.logs[shard]
}

// replay is a wal.Visitor.
func (r *recovered) replay(at wal.Location, batch []byte) error {
	d := newDecoder(batch[wal.HeaderSize:])
	for d.More() {
		switch d.Uvarint() {
		case recordIdentity:
			r.identity = d.identity()
		case recordPeer:
			node := NodeID(d.Uvarint())
			r.peers[node] = d.position()
		case recordState:
			shard := d.shard()
			r.states[shard] = d.state()
		case recordEntries:
			shard, first := d.shard(), d.atMost(1<<63)
			slots := make([]*slot, d.count())
			for i := range slots {
				term, kind, data := d.entry()
				offset := at.Offset + int64(len(batch)-len(d.Rest())-len(data))
				_, runID := splitEntry(kind, data)
				slots[i] = &slot{
					term: term, kind: kind, size: uint32(len(data)), sum: wal.Checksum(data), run: runID,
					at: wal.Location{Segment: at.Segment, Offset: offset},
				}
			}
			r.log(shard).put(first, slots)
		case recordDrop:
			shard := d.shard()
			delete(r.states, shard)
			delete(r.logs, shard)
			delete(r.lineages, shard)
		case recordLineage:
			shard := d.shard()
			r.lineages[shard] = storedLineages{d.lineage(), d.lineage()}
		case recordDepartures:
			shard := d.shard()
			r.departures[shard] = d.departures()
		default:
			d.Fail()
		}
	}
	if d.Err() != nil {
		return fmt.Errorf("%w: malformed record in the batch at offset %d", ErrCorrupt, at.Offset)
	}
	return nil
}

// check cuts each log to its state, and makes sure that no entry is missing.
func (r *recovered) check() error {
	for shard, s := range r.states {
		l := r.log(shard)
		l.dropThrough(s.base.index)
		if l.first != s.base.index+1 || s.commit >= l.next() || s.scanned > s.commit || s.scanned < s.base.index {
			return fmt.Errorf("%w: shard %d needs entries %d to %d, and has %d to %d",
				ErrCorrupt, shard, s.base.index+1, s.commit, l.first, l.next()-1)
		}
		l.past = r.lineages[shard].log
		l.inheritRuns(l.first)
	}
	return nil
}
