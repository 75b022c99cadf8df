package store

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// logRedactor writes one table's pages again without erased values. Each keeps its number and its runs.
type logRedactor struct {
	shard   *Shard
	table   *Table
	erased  *erasure.Set
	through map[uint64]uint64 // by group, the last version to redact
	tags    map[tag]bool      // of the erased ids; nil if any record may hold their values
	// recodes says that the table has older models, which may hold the values too. They can go once no block needs them.
	recodes bool
	packer  wire.Packer

	rows     writes // the addresses of the new pages
	held     pins
	redacted map[record.GroupID]record.Version // the last version that has lost a value
	stale    map[record.GroupID]record.Version // a snapshot from before this version may hold one
}

func newLogRedactor(s *Shard, t *Table, erased *erasure.Set, through map[uint64]uint64) *logRedactor {
	r := &logRedactor{
		shard: s, table: t.ForOneReader(), erased: erased, through: through, recodes: len(t.models) > 1 || t.HasDictionaries() && len(t.models) > 0,
		redacted: map[record.GroupID]record.Version{}, stale: map[record.GroupID]record.Version{},
	}
	if !erased.HoldsRequests(t.Name) {
		r.tags = map[tag]bool{}
		for _, e := range erased.All() {
			if e.Type == t.Name.Type && erasure.Reaches(e, t.Name.Region) {
				r.tags[tagOf(e.Id)] = true
			}
		}
	}
	return r
}

func (r *logRedactor) rewritePages(ctx context.Context) error {
	var numbers []uint64
	all := slices.Clip(r.shard.key(kindPageAddress).table(r.table.Name))
	err := scan(r.shard.store.db, all, all.number(r.table.lastPage+1), func(k, _ []byte) error {
		numbers = append(numbers, lastNumber(k))
		return nil
	})
	for i := 0; i < len(numbers) && err == nil; i++ {
		err = r.rewritePage(ctx, numbers[i], all.number(numbers[i]))
	}
	return err
}

func (r *logRedactor) rewritePage(ctx context.Context, number uint64, row key) error {
	runs, err := r.shard.readPage(r.table, number)
	if err != nil {
		return err
	}
	var page []byte
	changed := false
	for rest := record.NewScanner(runs); rest.More(); {
		each := readRun(&rest)
		versions := each.stored
		each.stored = nil
		for version := each.from + 1; len(versions) > 0; version++ {
			block, tags, later, err := cutVersion(versions)
			if err != nil {
				return err
			}
			stored, err := r.rewrite(each.group, version, block, tags)
			if err != nil {
				return err
			}
			changed = changed || stored != nil
			if stored == nil {
				stored = versions[:len(versions)-len(later)]
			}
			each.stored, versions = append(each.stored, stored...), later
		}
		page = each.append(page)
	}
	if !changed {
		return ctx.Err()
	}
	at, err := r.shard.store.segments.write(pageStream, page, &r.held)
	r.rows.set(row, at.append(nil))
	r.shard.store.freedBytes.Add(int64(len(runs)))
	return err
}

// emptyVersion takes the place of one that is swept, and is still in a page that others need.
var emptyVersion = binary.AppendUvarint(nil, wire.CodecPlain)

// rewrite returns a version as it is to be stored, or nil if it stays as it is.
func (r *logRedactor) rewrite(group record.GroupID, version record.Version, block, tags []byte) ([]byte, error) {
	id, coded := modelOf(block)
	suspect := uint64(version) <= r.through[uint64(group)] && (r.tags == nil || !coded || r.hasTag(tags))
	if g := r.table.Group(group); g == nil || version <= g.swept { // its model may be gone
		if (suspect || g == nil) && len(block) > len(emptyVersion) {
			return emptyVersion, nil
		}
		return nil, nil
	}
	recoded := r.recodes && (!coded || id < r.table.NewestModel())
	if !suspect && !recoded {
		return nil, nil
	}
	updates, err := r.decode(parseBlock(block))
	if err != nil || !(suspect && r.redactUpdates(group, version, updates)) && !recoded {
		return nil, err
	}
	if !coded && !recoded { // uncoded blocks come first in a log, so this one stays so
		var plain []byte
		for _, u := range updates {
			plain = u.Append(plain)
		}
		return wire.Block{Codec: wire.CodecPlain, Payload: plain}.Append(nil), nil
	}
	if recoded {
		id = r.table.NewestModel()
	}
	model, err := r.shard.Model(r.table, id)
	if err != nil {
		return nil, err
	}
	return appendTags(r.packer.Coded(id, model, updates).Append(nil), updates), nil
}

func (r *logRedactor) hasTag(tags []byte) bool {
	for each := range slices.Chunk(tags, len(tag{})) {
		if r.tags[tag(each)] {
			return true
		}
	}
	return false
}

func (r *logRedactor) decode(block wire.Block) (updates []record.Update, err error) {
	keep := func(version []record.Update) error {
		updates = version
		return nil
	}
	if block.Codec == wire.CodecModel {
		err = block.Read(r.shard.Models(r.table), keep)
	} else {
		err = r.table.readUncoded(block, keep)
	}
	return updates, err
}

// redactUpdates changes a version's updates, and reports whether they held any erased value.
func (r *logRedactor) redactUpdates(group record.GroupID, version record.Version, updates []record.Update) (changed bool) {
	for i, u := range updates {
		redacted, found := r.erased.Update(r.table.Name, u)
		updates[i], changed = redacted, changed || found
		// Nothing tells what a deleted request held.
		if found || r.tags == nil && u.Op != record.Put || !r.erased.In(r.table.Name, u.ID).Empty() {
			r.stale[group] = version
		}
	}
	if changed {
		r.redacted[group] = version
	}
	return changed
}
