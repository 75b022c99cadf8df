package planner

import (
	"math"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
)

// leastOwnLog is the smallest stored log that is searched for a device's own values. One that codes smaller is not worth the work.
const leastOwnLog = 16 << 10

// ownBytes is the most that a log may shrink by, once the device's own values are left out.
func (p *Plan) ownBytes() uint64 {
	return min(uint64(len(p.request.Own))*record.MaxSize, mostRecodedBytes)
}

// withLog returns nil if the log is gone, is more than limit bytes as stored, or cannot be read by the device.
// A log that holds the device's own large values is coded again without them, for it alone, and then counts as it is sent.
func (p *Plan) withLog(part *part, from record.Version, limit uint64) (*part, error) {
	if m := p.memory(); m != nil && p.shard.ReadsMuch(p.table, part.group, from, part.version) {
		done, err := m.Reads.Take(p.ctx, 1)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	if own := p.ownBytes(); own > 0 && from < part.version {
		log, err := p.shard.Log(p.table, part.group, from, part.version, limit+min(own, math.MaxUint64-limit))
		if err == nil && log.Size() >= leastOwnLog {
			// If that fails, the shared log either serves or fails in the same way.
			if elided, err := p.asZstd(log); err == nil && elided.size < log.Size() && elided.size <= limit {
				part.logFrom, part.log = from, elided
				return part, nil
			}
		}
	}
	return p.withSharedLog(part, from, limit)
}

// ownTailIsShort reports whether a stale snapshot will do, because its tail is mostly the device's own values.
func (p *Plan) ownTailIsShort(g *store.Group, snapshot *store.Snapshot, slack uint64) bool {
	if snapshot == nil || p.ownBytes() == 0 {
		return false
	}
	tail, _ := p.withLog(p.headPart(g), snapshot.Version, 2*slack) // a compaction meets any error again
	return tail != nil
}
