package planner

import (
	"errors"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// cheapModelBytes of old models are not worth coding a log again for one device. A usual model is about 3 kB.
const cheapModelBytes = 8 << 10

// maxCatchUpBytes of log may be added to a begun group, past its goal, before the device has any copy of it. Any link carries more.
const maxCatchUpBytes = 512

// part brings one group to a version: perhaps a snapshot, then log.
type part struct {
	group    *store.Group
	version  record.Version
	digest   uint64
	position record.Position // of its goal; otherwise 0

	run      *pb.SnapshotRun
	snapshot *store.Outgoing // nil if none of run is left to send
	thinned  []byte          // in place of snapshot; see thinned.go
	logFrom  record.Version
	log      blockLog
	models   []uint32 // that log needs

	resumes, keepsPartial bool
	derived               bool // starts from what its parents leave on the device

	awaits *pb.SummaryWanted // if set, the part is not sent, and its unit does not commit
}

func (p *part) size() uint64 {
	return p.run.GetSize() - p.run.GetOffset() + p.log.size
}

// start is a version of a group that the device has, or can make from its parents.
type start struct {
	version record.Version
	derived bool
}

func (p *Plan) ownStart(g *store.Group) *start {
	if c := p.held[g.ID]; c != nil && !c.Repair {
		return &start{version: record.Version(c.Version)}
	}
	return nil
}

// partsAtOnce bounds the parts that share an allocation.
const partsAtOnce = 8

// headPart returns a part without bytes that ends where the reply leaves a group.
func (p *Plan) headPart(g *store.Group) *part {
	if len(p.blank) == 0 {
		p.blank = make([]part, min(max(len(p.needed), 1), partsAtOnce))
	}
	part := &p.blank[0]
	part.version, part.digest, part.position = p.end(g)
	part.group, part.logFrom, p.blank = g, part.version, p.blank[1:]
	return part
}

// cheapestPart returns the fewest bytes that bring a needed group up to date. from is nil if the device has nothing to build on.
func (p *Plan) cheapestPart(g *store.Group, from *start) (*part, error) {
	if p.options.HeadsOnly {
		return p.headPart(g), nil
	}
	estimate, guessed := g.SnapshotSize()
	limit := estimate
	if guessed {
		limit = g.RawBytes + 64
	}
	continued, err := p.continuedPart(g, from, limit)
	if err != nil {
		return nil, err
	}
	// While the snapshot's size is only an estimate, the log is chosen without building the snapshot only if it is very short.
	if continued != nil && (continued.resumes || !guessed || continued.size() <= max(1024, g.RawBytes/64)) {
		return continued, nil
	}
	fresh, err := p.snapshotPart(g)
	if p.goals[g.ID] != nil && (errors.Is(err, store.ErrGone) || errors.Is(err, store.ErrNoRoom)) {
		return p.withoutSnapshot(g, from, continued)
	}
	if err != nil {
		return nil, err
	}
	// The log was held against an estimate, which may have been far too low.
	if worth := p.storedLogWorth(fresh.size()); continued == nil && p.staged[g.ID] == nil && worth > limit+limit/4 {
		continued, err = p.continuedPart(g, from, worth)
		if err != nil {
			return nil, err
		}
	}
	if continued != nil && p.costsNoMore(continued, fresh) {
		return continued, nil
	}
	if from != nil && from.version >= record.Version(fresh.run.Version) {
		// The snapshot's tail has all the log that the device lacks, however long that is.
		own := p.headPart(g)
		own.derived = from.derived
		if own, err := p.withLog(own, from.version, math.MaxUint64); own != nil || err != nil {
			return own, err
		}
	}
	if staged := p.staged[g.ID]; staged.GetSnapshot() != nil && staged.Snapshot.Version == fresh.run.Version {
		// The device has begun this very snapshot.
		if resumed, err := p.resumedPart(g, staged, fresh.size()); resumed != nil || err != nil {
			return resumed, err
		}
	}
	return p.thinned(fresh)
}

// costsNoMore reports whether one part takes no more of the link than another. In a reply that is compressed as a whole, a log is
// plain and has yet to shrink, while a snapshot will not.
func (p *Plan) costsNoMore(a, b *part) bool {
	if a.size() <= b.size() || !p.options.Encoding.GetPlain() {
		return a.size() <= b.size()
	}
	return a.size()-a.log.zstdSaving() <= b.size()-b.log.zstdSaving()
}

// storedLogWorth returns how large a log may be as stored, and yet be sent in so many bytes. In zstd, versions that repeat each other shrink.
func (p *Plan) storedLogWorth(sent uint64) uint64 {
	if p.options.Encoding.GetModel() {
		return sent
	}
	return sent + min(16*sent, zstdBlockBytes)
}

// continuedPart builds on what the device has staged or holds. It returns nil if that is impossible or takes more than limit bytes of log.
func (p *Plan) continuedPart(g *store.Group, from *start, limit uint64) (*part, error) {
	if staged := p.staged[g.ID]; staged != nil && (staged.Snapshot != nil || from != nil) {
		if part, err := p.resumedPart(g, staged, limit); part != nil || err != nil {
			if part != nil && staged.Snapshot == nil {
				part.derived = from.derived
			}
			return part, err
		}
	}
	if end, _, _ := p.end(g); from == nil || from.version < min(g.Trimmed(), end) {
		return nil, nil
	}
	part := p.headPart(g)
	part.derived = from.derived
	return p.withLog(part, from.version, limit)
}

// withSharedLog is withLog with the bytes that every device gets.
func (p *Plan) withSharedLog(part *part, from record.Version, limit uint64) (*part, error) {
	part.logFrom = from
	if from == part.version {
		return part, nil
	}
	log, err := p.shard.Log(p.table, part.group, from, part.version, limit)
	if err == nil {
		if _, _, coded := log.Models(); coded && p.options.Encoding.GetModel() {
			part.log, part.models = blockLog{stored: log, size: log.Size()}, log.UsedModels()
			p.shedOldModels(part)
		} else {
			part.log, err = p.asZstd(log)
		}
	}
	if errors.Is(err, store.ErrGone) || errors.Is(err, store.ErrLogTooLong) {
		return nil, nil
	}
	return part, err
}

// shedOldModels codes a part's log again if that is fewer bytes than the log with the old models that it would bring.
// The newest is not counted, since a snapshot or the next change would bring it too.
func (p *Plan) shedOldModels(part *part) {
	var old uint64
	for _, id := range part.models {
		if id != p.table.NewestModel() && !slices.Contains(p.request.Models, id) {
			old += uint64(len(p.table.StoredModel(id).GetContent()))
		}
	}
	if old <= max(part.log.size, cheapModelBytes) {
		return
	}
	// If that fails, the stored log still serves.
	if recoded, err := p.asZstd(part.log.stored); err == nil && recoded.size < part.log.size+old {
		part.log, part.models = recoded, nil
	}
}

// stopsAtGoal decides whether a resumed part ends at its goal or at the head.
func (p *Plan) stopsAtGoal(g *store.Group, staged *pb.Staged) bool {
	if p.leavesAt(g, staged.GoalVersion) {
		return true
	}
	// The head may run away from a link that keeps dropping, and the device would get neither this group nor those after it.
	arrived := staged.LogThrough == staged.GoalVersion && staged.Snapshot.GetOffset() == staged.Snapshot.GetSize()
	if p.held[g.ID] != nil || arrived {
		return false
	}
	_, err := p.shard.Log(p.table, g, record.Version(staged.GoalVersion), g.Version, maxCatchUpBytes)
	far := errors.Is(err, store.ErrLogTooLong) || errors.Is(err, store.ErrGone)
	p.unfinished = p.unfinished || far
	return far
}

func (p *Plan) resumedPart(g *store.Group, staged *pb.Staged, limit uint64) (*part, error) {
	part := p.headPart(g)
	part.resumes = true
	listed := p.goals[g.ID] != nil
	hasGoal := listed || !g.Closed() && staged.GoalPosition != 0 && staged.LogThrough <= staged.GoalVersion && record.Version(staged.GoalVersion) <= g.Version
	if hasGoal {
		if !listed && p.stopsAtGoal(g, staged) {
			part.version, part.digest, part.position = record.Version(staged.GoalVersion), staged.GoalDigest, record.Position(staged.GoalPosition)
		}
		limit = max(2*limit, 1<<20) // it was the cheaper choice once, and starting again might never end
		if p.request.Levels {
			limit = math.MaxInt64 // a snapshot would stand at another position
		}
	}
	part.run = staged.Snapshot
	if part.run != nil {
		if part.run.Offset > part.run.Size {
			return nil, nil
		}
		if part.run.Offset < part.run.Size {
			var err error
			if len(part.run.Thinning) > 0 {
				part.thinned, err = p.begunThinned(g, part.run)
			} else {
				part.snapshot, err = p.begunSnapshot(g, part.run)
			}
			if errors.Is(err, store.ErrGone) {
				p.Abandoned += part.run.Offset
				return nil, nil
			}
			if err != nil {
				return nil, err
			}
		}
		if !hasGoal {
			// Finishing the snapshot and catching up must beat a new one.
			limit -= min(limit, part.run.Size-part.run.Offset)
		}
	}
	part, err := p.withLog(part, record.Version(staged.LogThrough), limit+min(staged.PartialSize, math.MaxUint32))
	if part == nil || err != nil {
		if g.Trimmed() > record.Version(staged.LogThrough) {
			p.Abandoned += staged.Snapshot.GetOffset()
		}
		return nil, err
	}
	if n := staged.PartialSize; n > 0 && n < part.log.size {
		sum, err := part.log.sumOfFirst(n)
		if err != nil {
			return nil, err
		}
		if sum == staged.PartialSum {
			part.log.skipped, part.log.size, part.keepsPartial = n, part.log.size-n, true
		}
	}
	return part, nil
}

// begunSnapshot returns the snapshot that a device has begun. It fails with ErrGone if this replica cannot make the same bytes.
func (p *Plan) begunSnapshot(g *store.Group, run *pb.SnapshotRun) (*store.Outgoing, error) {
	snapshot, err := g.SnapshotWithSum(record.Version(run.Version), run.Sum), error(nil)
	if snapshot == nil {
		snapshot, err = p.compact(g, record.Version(run.Version), 0)
	}
	if err == nil && snapshot.Sum != run.Sum && snapshot.Model != p.table.NewestModel() && p.options.Encoding.GetModel() {
		err = p.options.Build(p.ctx, func() (err error) {
			snapshot, err = p.shard.Recode(p.table, g, record.Version(run.Version))
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	outgoing, err := p.offer(g, snapshot)
	if err == nil && (outgoing.Sum != run.Sum || outgoing.Size != run.Size) {
		err = store.ErrGone
	}
	return outgoing, err
}

// snapshotPart returns a stored snapshot and its tail, or compacts a new one if those would waste more than an eighth.
// So even in a storm, each snapshot is shared by all who ask while the group changes by that much.
func (p *Plan) snapshotPart(g *store.Group) (*part, error) {
	if end, _, _ := p.end(g); end < g.Version || g.Closed() {
		return p.earlierSnapshotPart(g, end)
	}
	estimate, _ := g.SnapshotSize()
	slack := estimate/8 + 256 + uint64(p.options.Waste*float64(estimate))
	snapshot := g.Snapshot(g.Version)
	stale := snapshot == nil || snapshot.Size+g.LogBytes-snapshot.LogBytes > estimate+slack || g.LogBytes-snapshot.LogBytes > 2*slack
	if stale && !p.ownTailIsShort(g, snapshot, slack) {
		if snapshot != nil && snapshot.Size > estimate+slack {
			slack = 0 // the group has shrunk
		}
		fresher, err := p.compact(g, g.Version, slack)
		if err == nil {
			snapshot = fresher
		} else if snapshot == nil || !errors.Is(err, store.ErrNoRoom) { // without room, the stale one only costs the device more bytes
			return nil, err
		}
	}
	part, err := p.withLog(p.headPart(g), snapshot.Version, math.MaxUint64)
	if part == nil && err == nil { // the device cannot have this tail
		part = p.headPart(g)
		snapshot, err = p.compact(g, g.Version, 0)
	}
	if err != nil {
		return nil, err
	}
	return p.withSnapshot(g, part, snapshot)
}

func (p *Plan) withSnapshot(g *store.Group, part *part, snapshot *store.Snapshot) (_ *part, err error) {
	part.snapshot, err = p.offer(g, snapshot)
	if err != nil {
		return nil, err
	}
	part.run = &pb.SnapshotRun{Version: uint64(snapshot.Version), Sum: part.snapshot.Sum, Size: part.snapshot.Size}
	return part, nil
}

func (p *Plan) offer(g *store.Group, snapshot *store.Snapshot) (*store.Outgoing, error) {
	outgoing, err := p.shard.Offer(p.table, g, snapshot)
	if err == nil && !p.options.Encoding.GetModel() {
		err = outgoing.AsZstd(p.ctx, p.options.Build)
	}
	return outgoing, err
}

func (p *Plan) compact(g *store.Group, version record.Version, slack uint64) (snapshot *store.Snapshot, err error) {
	snapshot = g.Snapshot(version)
	if snapshot != nil && snapshot.Version == version {
		return snapshot, nil
	}
	err = p.options.Build(p.ctx, func() (err error) {
		snapshot, err = p.shard.Compact(p.table, g, version, slack)
		return err
	})
	return snapshot, err
}
