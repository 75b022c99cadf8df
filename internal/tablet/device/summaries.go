package device

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// If the log is trimmed between two syncs that are cut short, the second would download again what the first has brought. So a request
// offers to summarize the ranges that have had snapshots since a sync last completed. The server asks for those that it would send a
// snapshot of, and thins that out by the spans of keys whose digests match. The device stages its own records of those spans ahead of
// the rest, which makes a whole snapshot again.

// summaryBytes in one request are enough. A request has to arrive whole, so the other ranges wait for the next.
const summaryBytes = 4 << 10

// summarizedBytes of records are enough too, since they wait in memory for the reply.
const summarizedBytes = 8 << 20

// recordStore is a Store that keeps records, and so can summarize them.
type recordStore interface {
	Copy(table record.Table, keys record.Range, visit func(record.Record) error) error
	// Keys returns where the copy has a record.
	Keys(RecordName) ([]record.Key, error)
	// Staged returns a stage's bytes, and the models to read them with.
	Staged(*Table, *Stage) ([]byte, wire.Models, error)
}

func (g Group) brought() bool { return g.Brought }

// markBrought is for a commit's new groups, which inherit the mark from those that they replace.
func (d *Device) markBrought(c *Commit) {
	_, keeps := d.store.(recordStore)
	brought := slices.ContainsFunc(c.Remove, Group.brought) || slices.ContainsFunc(c.Apply, func(s *Stage) bool { return s.HasSnapshot })
	for i := range c.Add {
		c.Add[i].Brought = keeps && brought
	}
}

// endOffers is for a sync that has completed. The next one gets the snapshots that all devices share, which cost the server nothing.
func (d *Device) endOffers() error {
	for _, t := range d.tables {
		if !slices.ContainsFunc(t.Groups, Group.brought) {
			continue
		}
		change := &Commit{Table: t, Remove: t.Groups, Add: slices.Clone(t.Groups)}
		for i := range change.Add {
			change.Add[i].Brought = false
		}
		if err := d.commit(change); err != nil {
			return err
		}
	}
	return nil
}

// unstageOverlaid drops the stages of closed groups whose descendants have begun snapshots, which hold what was of use in them.
// While groups keep being split and merged, they would otherwise crowd the disk and each request.
func (d *Device) unstageOverlaid(name record.Table) error {
	t := d.tables[name]
	if t == nil || len(t.toSummarize) == 0 {
		return nil
	}
	change := &Commit{Table: t}
	var overlaid []record.Range
	for _, s := range slices.Backward(t.stagesByAge()) {
		if slices.ContainsFunc(overlaid, func(r record.Range) bool { return r.Covers(s.Goal.Range) }) {
			change.Unstage = append(change.Unstage, s.Goal.ID)
		} else if s.HasSnapshot {
			overlaid = record.Union(append(overlaid, s.Goal.Range))
		}
	}
	if len(change.Unstage) == 0 {
		return nil
	}
	return d.commit(change)
}

// stagesByAge relies on a parent's number being below its children's.
func (t *Table) stagesByAge() []*Stage {
	return slices.SortedFunc(slices.Values(t.Stages), func(a, b *Stage) int { return cmp.Compare(a.Goal.ID, b.Goal.ID) })
}

// summarize gives a request's tables their offers, and the summaries that the last reply has asked for.
func (r *run) summarize(p *plan) error {
	store, keeps := r.device.store.(recordStore)
	size, held := 0, 0
	p.holdings = map[record.Table][]*holding{}
	for i, n := range p.needs {
		t, request := r.device.tables[n.Table], p.message.Tables[i]
		if t == nil || !keeps {
			continue
		}
		for _, keys := range t.brought() {
			request.Summaries = append(request.Summaries, &pb.Summary{Range: keys.Proto()})
		}
		for ; len(t.toSummarize) > 0 && size < summaryBytes && held < summarizedBytes; t.toSummarize = t.toSummarize[1:] {
			wanted := t.toSummarize[0]
			h, err := t.holding(store, record.RangeOf(wanted.Range), r.device.cluster.Epoch)
			if err != nil {
				return err
			}
			summary, err := h.summary(wanted.Matched)
			if err != nil {
				return err
			}
			request.Summaries, p.holdings[t.Name] = append(request.Summaries, summary), append(p.holdings[t.Name], h)
			size, held = size+len(summary.Spans), held+h.size()+len(h.partial)
		}
	}
	return nil
}

// brought returns the ranges that have had snapshots, or the start of one, since a sync last completed.
func (t *Table) brought() (ranges []record.Range) {
	for _, g := range t.Groups {
		if g.Brought && !g.Repair {
			ranges = append(ranges, g.Range)
		}
	}
	for _, s := range t.Stages {
		if s.HasSnapshot && s.Size > 0 {
			ranges = append(ranges, s.Goal.Range)
		}
	}
	ranges = record.Union(ranges)
	if len(ranges) > wire.MaxSummaries/2 {
		return []record.Range{ranges[0].Span(ranges[len(ranges)-1])}
	}
	return ranges
}

// holding is the latest records that the device has in a range. They may be of several versions, so only matching digests make them usable.
type holding struct {
	keys    record.Range
	records []record.Record // in key order
	edges   []record.Key    // where the device's knowledge may begin or end. A span across one would not match
	partial []byte          // the start of a chunk
}

// holding reads a range from the copy, and lays over it the staged snapshots that are newer.
func (t *Table) holding(store recordStore, keys record.Range, epoch uint64) (*holding, error) {
	h := &holding{keys: keys, edges: []record.Key{keys.Low}}
	err := store.Copy(t.Name, keys, func(r record.Record) error {
		h.records = append(h.records, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, s := range t.stagesByAge() {
		newer := func(g Group) bool {
			return g.Epoch == epoch && g.ID > s.Goal.ID && g.Range.Overlaps(keys) && g.Range.Overlaps(s.Goal.Range)
		}
		if !s.HasSnapshot || !s.Goal.Range.Overlaps(keys) || slices.ContainsFunc(t.Groups, newer) {
			continue
		}
		data, models, err := store.Staged(t, s)
		if err != nil {
			return nil, err
		}
		h.lay(s, data[:min(s.Size, s.SnapshotSize)], models)
	}
	h.records = slices.DeleteFunc(h.records, func(r record.Record) bool { return !keys.Contains(r.Key) })
	slices.SortFunc(h.records, func(a, b record.Record) int { return cmp.Compare(a.Key, b.Key) })
	return h, nil
}

// lay replaces the records in a stage's range by those in its snapshot's whole chunks.
func (h *holding) lay(s *Stage, snapshot []byte, models wire.Models) {
	h.records = slices.DeleteFunc(h.records, func(r record.Record) bool { return s.Goal.Range.Contains(r.Key) })
	thinning, _ := wire.DecodeThinning(s.Thinning) // it was read when it came
	for _, r := range append(thinning.Omitted, s.Goal.Range) {
		h.edges = append(h.edges, r.Low, r.High)
	}
	var last record.Key
	for at := 0; ; {
		records, size := wire.FirstChunk(snapshot[at:], models)
		if len(records) == 0 {
			h.edges, h.partial = append(h.edges, last), snapshot[at:]
			return
		}
		h.records, last = append(h.records, records...), records[len(records)-1].Key+"\x00"
		if uint64(at) == s.Kept { // the first to arrive may be out of order
			h.edges = append(h.edges, records[0].Key, last)
		}
		at += size
	}
}

func (h *holding) size() (size int) {
	for _, r := range h.records {
		size += r.Size()
	}
	return size
}

// summary cuts the range into spans. Their size makes one changed span cost about as much as the digests of all.
// Once the server has said which of those match, the others are cut again by the same rule.
func (h *holding) summary(matched []byte) (*pb.Summary, error) {
	thinning, err := wire.DecodeThinning(matched)
	if err != nil {
		return nil, err
	}
	coarse := len(matched) == 0
	bounds, cuts, most := []record.Key{h.keys.Low}, h.edges, spanBytes(h.size())
	if !coarse {
		most = spanBytes(most)
	}
	for _, r := range thinning.Omitted {
		bounds = append(bounds, r.Low, r.High)
	}
	size := 0
	for _, r := range h.records {
		if size+r.Size() > most && !thinning.Omits(r.Key) {
			cuts, size = append(cuts, r.Key), 0
		}
		size += r.Size()
	}
	bounds = h.pick(bounds, wire.MaxSpans)
	var spans []wire.Span
	for _, low := range h.pick(append(bounds, h.pick(cuts, wire.MaxSpans-len(bounds))...), wire.MaxSpans) {
		spans = append(spans, wire.Span{Low: low})
	}
	for _, r := range h.records {
		wire.SpanOf(spans, r.Key).Digest += r.Hash()
	}
	return &pb.Summary{
		Range: h.keys.Proto(), Spans: wire.EncodeSpans(spans), Coarse: coarse,
		PartialSize: uint64(len(h.partial)), PartialSum: xxhash.Sum64(h.partial),
	}, nil
}

func spanBytes(total int) int {
	const bytesOfDigest = 16 // with its key
	return int(math.Sqrt(float64(total) * bytesOfDigest))
}

// pick returns at most n of the keys that lie in the range, in order and evenly spread.
func (h *holding) pick(keys []record.Key, n int) []record.Key {
	keys = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(keys))), func(k record.Key) bool { return !h.keys.Contains(k) })
	picked := make([]record.Key, min(len(keys), n))
	for i := range picked {
		picked[i] = keys[i*len(keys)/len(picked)]
	}
	return picked
}

// stageKept begins the stage of a thinned snapshot with what the server has left out of it.
func (x *reading) stageKept(stage *Stage, run *pb.SnapshotRun) error {
	holdings := x.holdings[x.table.Name]
	at := slices.IndexFunc(holdings, func(h *holding) bool { return h.keys == stage.Goal.Range })
	thinning, err := wire.DecodeThinning(run.Thinning)
	if err != nil || at < 0 || run.Offset > min(run.Size, uint64(len(holdings[at].partial))) {
		return x.repair([]*Stage{stage}, fmt.Errorf("group %d: its snapshot does not fit its summary: %w", stage.Goal.ID, ErrMismatch))
	}
	var kept wire.SmallChunks
	for _, r := range holdings[at].records {
		if thinning.Omits(r.Key) {
			kept.Add(r)
		}
	}
	data := bytes.Join(append(kept.End(), holdings[at].partial[:run.Offset]), nil)
	stage.Thinning, stage.Size, stage.Kept = run.Thinning, uint64(len(data)), uint64(len(data))-run.Offset
	stage.SnapshotSize += stage.Kept
	x.run.progressed = true
	return x.run.device.store.Stage(x.table.Name, stage, 0, data)
}
