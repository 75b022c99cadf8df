package planner

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A device whose syncs are all cut short would get the same groups again after each trim, and never finish. So it offers to summarize
// what an unfinished sync has brought, and gets a snapshot without the spans of keys that have not changed. These are the only snapshots
// that are made for one device. They come from the records as they are, so the server keeps nothing for it.

// leastThinnedBytes is the smallest snapshot that is worth a summary.
const leastThinnedBytes = 512

// leastSpareBytes are worth another request, with a finer summary.
const leastSpareBytes = 4 << 10

// thinned returns what to send in place of a fresh snapshot.
func (p *Plan) thinned(fresh *part) (*part, error) {
	g, offered := fresh.group, false
	if fresh.size() < leastThinnedBytes {
		return fresh, nil
	}
	for _, s := range p.request.Summaries {
		keys := record.RangeOf(s.Range)
		if keys == g.Range && len(s.Spans) > 0 {
			return p.thinnedPart(g, s)
		}
		offered = offered || keys.Overlaps(g.Range)
	}
	if !offered {
		return fresh, nil
	}
	return p.awaiting(g, nil), nil
}

func (p *Plan) awaiting(g *store.Group, matched []byte) *part {
	part := p.headPart(g)
	part.awaits = &pb.SummaryWanted{Range: g.Range.Proto(), Matched: matched}
	return part
}

func (p *Plan) thinnedPart(g *store.Group, summary *pb.Summary) (*part, error) {
	part := p.headPart(g)
	omitted, spare, err := p.unchanged(g, part.version, summary)
	if err != nil {
		return nil, err
	}
	thinning := wire.Thinning{Omitted: omitted}
	if summary.Coarse && spare >= leastSpareBytes {
		return p.awaiting(g, thinning.Encode()), nil
	}
	chunks, err := p.thinnedChunks(g, part.version, thinning)
	if err != nil {
		return nil, err
	}
	part.run = &pb.SnapshotRun{Version: uint64(part.version)}
	begun := func(chunk []byte) bool {
		return summary.PartialSize < uint64(len(chunk)) && xxhash.Sum64(chunk[:summary.PartialSize]) == summary.PartialSum
	}
	if at := slices.IndexFunc(chunks, begun); at >= 0 {
		thinning.First, part.run.Offset = uint64(at), summary.PartialSize
	}
	part.thinned = joinChunks(chunks, thinning.First)
	part.run.Sum, part.run.Size, part.run.Thinning = xxhash.Sum64(part.thinned), uint64(len(part.thinned)), thinning.Encode()
	return part, nil
}

// begunThinned returns the thinned snapshot that a device has begun. It fails with ErrGone if this replica cannot make the same bytes.
func (p *Plan) begunThinned(g *store.Group, run *pb.SnapshotRun) ([]byte, error) {
	thinning, err := wire.DecodeThinning(run.Thinning)
	if err != nil {
		return nil, err
	}
	version := record.Version(run.Version)
	if version > g.Version || version < max(g.Start, min(g.Trimmed(), g.Version)) {
		return nil, store.ErrGone
	}
	chunks, err := p.thinnedChunks(g, version, thinning)
	if err != nil {
		return nil, err
	}
	if thinned := joinChunks(chunks, thinning.First); uint64(len(thinned)) == run.Size && xxhash.Sum64(thinned) == run.Sum {
		return thinned, nil
	}
	return nil, store.ErrGone
}

func joinChunks(chunks [][]byte, first uint64) []byte {
	if first >= uint64(len(chunks)) {
		return nil
	}
	return bytes.Join(slices.Concat(chunks[first:first+1], chunks[:first], chunks[first+1:]), nil)
}

// unchanged returns the ranges in which the device has exactly the group's records, and about how many more bytes finer spans might spare.
func (p *Plan) unchanged(g *store.Group, version record.Version, summary *pb.Summary) (ranges []record.Range, spare int, _ error) {
	spans, err := wire.DecodeSpans(summary.Spans)
	if err != nil {
		return nil, 0, err
	}
	type tally struct {
		digest         uint64
		bytes, largest int
	}
	ours := map[record.Key]tally{}
	err = p.options.Build(p.ctx, func() error {
		return p.shard.SelectAt(p.table, g, version, g.Range, nil, func(r record.Record) error {
			low := wire.SpanOf(spans, r.Key).Low
			t := ours[low]
			ours[low] = tally{t.digest + r.Hash(), t.bytes + r.Size(), max(t.largest, r.Size())}
			return nil
		})
	})
	high := g.Range.High
	for _, s := range slices.Backward(spans) {
		if t := ours[s.Low]; t.digest == s.Digest {
			ranges = append(ranges, record.Range{Low: s.Low, High: high})
		} else if s.Digest != 0 { // the device has records there
			spare += t.bytes - t.largest
		}
		high = s.Low
	}
	return record.Union(ranges), spare, err
}

// thinnedChunks leaves their size set aside in the plan's memory.
func (p *Plan) thinnedChunks(g *store.Group, version record.Version, thinning wire.Thinning) (chunks [][]byte, err error) {
	memory, working := p.memory(), 2*int64(g.RawBytes)
	if err := memory.take(working); err != nil {
		return nil, err
	}
	err = p.options.Build(p.ctx, func() error {
		var packed wire.SmallChunks
		wanted := func(key record.Key) bool { return !thinning.Omits(key) }
		err := p.shard.SelectAt(p.table, g, version, g.Range, wanted, func(r record.Record) error {
			packed.Add(r)
			return nil
		})
		chunks = packed.End()
		return err
	})
	memory.give(working)
	for i := 0; i < len(chunks) && err == nil; i++ {
		err = memory.take(int64(len(chunks[i])))
	}
	return chunks, err
}

// awaited returns the summaries for want of which groups are left out.
func (p *Plan) awaited() (wanted []*pb.SummaryWanted) {
	for _, u := range p.units {
		for _, part := range u.parts {
			if part.awaits != nil {
				wanted = append(wanted, part.awaits)
			}
		}
	}
	return wanted[:min(len(wanted), wire.MaxSummaries/2)]
}
