package store

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// ErrLogTooLong means that a stretch of log is more bytes than its reader wants.
var ErrLogTooLong = errors.New("the log is longer than the limit")

// Log is some consecutive versions of a group: those that are in pages, and then those that are still only in memory.
type Log struct {
	shard *Shard
	table *Table
	spans [2]span
}

// Size returns the bytes of its blocks.
func (l Log) Size() (size uint64) {
	for _, s := range l.spans {
		size += uint64(len(s.bytes(s.from, s.to)))
		for _, large := range s.onDisk(s.from, s.to) {
			size += uint64(large.size)
		}
	}
	return size
}

// Updates returns how many updates its versions have.
func (l Log) Updates() (count uint64) {
	for _, s := range l.spans {
		if s.from < s.to {
			count += uint64(s.end(int(s.to-s.base)).tags-s.end(int(s.from-s.base)).tags) / uint64(len(tag{}))
		}
	}
	return count
}

// Blocks visits the blocks as they are stored, in a few pieces. They are shared, and must not be changed.
func (l Log) Blocks(visit func([]byte) error) error {
	return l.pieces(func(piece blockRef) error {
		blocks, err := l.shard.load(l.table, piece)
		if err != nil {
			return err
		}
		return visit(blocks)
	})
}

// pieces visits each run of blocks that are in memory, and each large block.
func (l Log) pieces(visit func(blockRef) error) error {
	for _, s := range l.spans {
		from, large := s.from, s.onDisk(s.from, s.to)
		for from < s.to {
			piece, to := blockRef{}, s.to
			switch {
			case len(large) > 0 && large[0].version == from+1:
				piece.large, to, large = &large[0], from+1, large[1:]
			case len(large) > 0:
				to = large[0].version - 1
			}
			piece.bytes, from = s.bytes(from, to), to
			if err := visit(piece); err != nil {
				return err
			}
		}
	}
	return nil
}

// Models returns the ids of the oldest and the newest model that the blocks use. coded is false if some are not coded with a model.
// The log must not be empty.
func (l Log) Models() (oldest, newest uint32, coded bool) {
	first, last := l.spans[0], l.spans[1]
	if first.from == first.to {
		first = last
	} else if last.from == last.to {
		last = first
	}
	// A log's models only ever rise, and its uncoded blocks come first.
	oldest, coded = first.model(first.from + 1)
	newest, _ = last.model(last.to)
	return oldest, newest, coded
}

// UsedModels returns the ids of the models that a coded log's blocks use, in order.
func (l Log) UsedModels() (ids []uint32) {
	for _, s := range l.spans {
		for from := s.from; from < s.to; {
			id, _ := s.model(from + 1)
			ids = append(ids, id)
			if last, _ := s.model(s.to); last == id {
				break
			}
			from += record.Version(sort.Search(int(s.to-from), func(i int) bool {
				next, _ := s.model(from + 1 + record.Version(i))
				return next > id
			}))
		}
	}
	return slices.Compact(ids)
}

// Log returns g's versions after from, up to to. It fails with ErrGone if they have been deleted or redacted,
// and with ErrLogTooLong if they are more than limit bytes.
func (s *Shard) Log(t *Table, g *Group, from, to record.Version, limit uint64) (Log, error) {
	if from < min(g.redacted, to) {
		return Log{}, ErrGone
	}
	return s.storedLog(t, g, from, to, limit)
}

func (s *Shard) storedLog(t *Table, g *Group, from, to record.Version, limit uint64) (log Log, err error) {
	if from == to {
		return log, nil
	}
	if from < g.Start || from < g.swept || to > g.Version {
		return log, ErrGone
	}
	paged := g.paged()
	log.shard, log.table = s, t
	log.spans[1] = span{&g.recent, paged, max(from, paged), max(to, paged)}
	if from < paged {
		log.spans[0], err = s.pagedLog(t, g, from, min(to, paged), limit)
	}
	if err == nil && limit < math.MaxUint64 && log.Size() > limit {
		err = ErrLogTooLong
	}
	return log, err
}

// Versions visits the updates of each of g's versions after from, up to to, in order. visit may keep them.
// It fails with ErrGone if some have been deleted. Those up to g.Trimmed may lack erased values.
func (s *Shard) Versions(t *Table, g *Group, from, to record.Version, visit func([]record.Update) error) error {
	log, err := s.storedLog(t, g, from, to, math.MaxUint64)
	if err != nil {
		return err
	}
	return log.Versions(visit)
}

// Versions visits the updates of each version, in order. visit may keep them.
func (l Log) Versions(visit func([]record.Update) error) error {
	models := l.shard.Models(l.table)
	return l.Blocks(func(piece []byte) (err error) {
		for r := record.NewScanner(piece); r.More() && err == nil; {
			if block := wire.NextBlock(&r); block.Codec == wire.CodecModel {
				err = block.Read(models, visit)
			} else {
				err = l.table.readUncoded(block, visit)
			}
		}
		return err
	})
}

// cachedLog is the newest part of a group's paged log. Tablets read back to their cursors, and the leader to the snapshot,
// so one copy serves them all, however many pages it came from.
type cachedLog struct {
	stretch
	base  record.Version // the version before its first
	older uint64         // the page whose run ends at base
}

func (c *cachedLog) head() record.Version { return c.base + record.Version(len(c.ends)) }

type logKey struct {
	table uint64 // Table.identity
	group record.GroupID
}

// shedBytes is the size from which a cached log gives up its older half when that is not being read.
const shedBytes = 128 << 10

func (s *Shard) pagedLog(t *Table, g *Group, from, to record.Version, limit uint64) (span, error) {
	at, paged := logKey{t.identity, g.ID}, g.paged()
	cached, ok := s.store.logs.GetIfPresent(at)
	if ok && cached.base <= from && to <= cached.head() {
		return span{&cached.stretch, cached.base, from, to}, nil
	}
	// The feed may read a few versions from long ago, which are not worth keeping.
	keep := paged-to <= skipIndexVersions && (!ok || cached.head() <= paged)
	if ok && (!keep || cached.head() < from || len(cached.blocks) > shedBytes && from > cached.base+record.Version(len(cached.ends)/2)) {
		cached = nil
	}
	var newer, older []run
	var err error
	switch {
	case !keep:
		newer, err = s.oldRuns(t, g, from, to, limit)
	case cached == nil:
		newer, err = s.runs(t, g, g.page, paged, from, limit)
	default:
		newer, err = s.runs(t, g, g.page, paged, cached.head(), limit)
		if err == nil {
			older, err = s.runs(t, g, cached.older, cached.base, from, limit)
		}
	}
	if err != nil {
		return span{}, err
	}
	if cached != nil && len(newer) > 0 && newer[0].from != cached.head() {
		return span{}, ErrGone // a Raft snapshot has brought another replica's pages
	}
	joined, err := joinRuns(t, g, older, cached, newer)
	if err == nil && keep {
		s.store.logs.Set(at, joined)
	}
	return span{&joined.stretch, joined.base, from, to}, err
}

// uncacheSwept drops a group's cached log if it begins with versions that have been swept. They would otherwise stay
// for as long as the cache has room, deleted values among them.
func (s *Shard) uncacheSwept(t *Table, group record.GroupID, swept record.Version) {
	at := logKey{t.identity, group}
	cached, ok := s.store.logs.GetIfPresent(at)
	if ok && cached.base < swept {
		s.store.logs.Invalidate(at)
	}
}

// joinRuns lays runs, oldest first, before and after a cached log, which may be nil. It leaves out what has been swept.
func joinRuns(t *Table, g *Group, older []run, cached *cachedLog, newer []run) (*cachedLog, error) {
	joined, bytes, versions := new(cachedLog), 0, 0
	switch {
	case len(older) > 0:
		joined.base, joined.older = older[0].from, older[0].previous
	case cached != nil:
		joined.base, joined.older = cached.base, cached.older
	default:
		joined.base, joined.older = newer[0].from, newer[0].previous
	}
	if cached != nil {
		bytes, versions = len(cached.blocks), len(cached.ends)
	}
	for _, runs := range [...][]run{older, newer} {
		for _, r := range runs {
			bytes, versions = bytes+len(r.stored), versions+int(r.to-r.from)
			if r.parsed != nil {
				bytes += len(r.parsed.blocks)
			}
		}
	}
	tags := versions * len(tag{})
	room := make([]byte, tags+bytes)
	joined.tags, joined.blocks, joined.ends = room[:0:tags], room[tags:tags], make([]versionEnd, 0, versions)
	if len(older) > 0 || cached == nil {
		joined.base = max(joined.base, g.swept)
	}
	add := func(runs []run) (err error) {
		for i := 0; i < len(runs) && err == nil; i++ {
			if runs[i].parsed != nil {
				joined.addAll(runs[i].parsed)
			} else {
				err = joined.addRun(t, runs[i], g.swept)
			}
		}
		return err
	}
	if err := add(older); err != nil {
		return joined, err
	}
	if cached != nil {
		joined.addAll(&cached.stretch)
	}
	return joined, add(newer)
}

// oldRuns returns the runs that hold g's versions after from, up to to, starting from the skip index.
func (s *Shard) oldRuns(t *Table, g *Group, from, to record.Version, limit uint64) ([]run, error) {
	number, end := g.page, g.paged()
	prefix := slices.Clip(s.groupKey(kindSkipIndex, t.Name, g.ID))
	err := scan(s.store.db, prefix.number(uint64(to)), prefix.number(uint64(end)), func(k, value []byte) error {
		number, _ = binary.Uvarint(value)
		end = record.Version(lastNumber(k))
		return io.EOF
	})
	if err != nil {
		return nil, err
	}
	// The walk first passes up to skipIndexVersions later versions, whose bytes must not count against the limit.
	return s.runs(t, g, number, end, from, max(limit, math.MaxInt32))
}

// runs returns g's runs, oldest first, from the one in a page that ends at a version back to the one that holds the version after from.
// It gives up once they are sure to be more than limit.
func (s *Shard) runs(t *Table, g *Group, page uint64, end, from record.Version, limit uint64) (runs []run, _ error) {
	for size := uint64(0); end > from; {
		if size/2 > limit { // tags are under half of what is stored
			return nil, ErrLogTooLong
		}
		r, err := s.run(t, page, g.ID)
		if err != nil {
			return nil, err
		}
		if r.to != end {
			return nil, ErrGone // a Raft snapshot has brought another replica's pages
		}
		size += uint64(len(r.stored))
		if len(r.stored) >= largeUpdate {
			r.parsed = new(stretch)
			if err := r.parsed.addRun(t, r, g.swept); err != nil {
				return nil, err
			}
			r.stored = nil
		}
		runs, page, end = append(runs, r), r.previous, r.from
	}
	slices.Reverse(runs)
	return runs, nil
}
