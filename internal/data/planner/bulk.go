package planner

import (
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
)

// ErrBulk is the result of Options.LeaveBulk.
var ErrBulk = errors.New("the reply is a bulk download")

// leastBulkBytes of records take about as long to compact and send as an ordinary reconnect does in all.
const leastBulkBytes = 128 << 10

// startsOver reports whether the device has nothing to build on for most of what it needs: it is new, or has been away for longer
// than the log is kept. Whether a snapshot will be built or sent says less, since any device gets one where that is fewer bytes.
func (p *Plan) startsOver() bool {
	var ancestors []record.Range
	for id := range p.held {
		if g := p.table.Group(id); g.Closed() && p.logReaches(g) {
			ancestors = append(ancestors, g.Range)
		}
	}
	var all, lacking uint64
	for _, g := range p.needed {
		all += g.RawBytes
		if !p.logReaches(g) && !slices.ContainsFunc(ancestors, g.Range.Overlaps) {
			lacking += g.RawBytes
		}
	}
	return lacking >= leastBulkBytes && lacking > all/2
}

// logReaches reports whether the device holds a group at a version from which its log goes on.
func (p *Plan) logReaches(g *store.Group) bool {
	c := p.held[g.ID]
	return c != nil && record.Version(c.Version) >= min(g.Trimmed(), g.Version)
}
