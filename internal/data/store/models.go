package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// The leader commits a table's models. Each replica deletes an old one by itself, once none of its own blocks and chunks needs it.

// coding is what a table's blocks and chunks are coded with. It never changes.
type coding struct {
	models []*pb.Model // oldest first
	// Review is nil if the table has had none.
	Review *pb.ModelReview
	// dictionaries are for the blocks of store format 1.
	dictionaries [][]byte
}

var noCoding = &coding{}

// emptyModel is model 0 of every table.
var emptyModel = sync.OnceValues(func() (*codec.Model, error) { return codec.Open(nil) })

// NewestModel returns the id of the model that the table's next blocks and chunks get.
func (c *coding) NewestModel() uint32 {
	if len(c.models) == 0 {
		return 0
	}
	return c.models[len(c.models)-1].Id
}

// StoredModel returns a model as tablets are sent it, or nil.
func (c *coding) StoredModel(id uint32) *pb.Model {
	for _, m := range c.models {
		if m.Id == id {
			return m
		}
	}
	return nil
}

// HasDictionaries reports whether the table was written in store format 1, and has not outlived that yet.
func (c *coding) HasDictionaries() bool { return len(c.dictionaries) > 0 }

// Model opens one of a table's models. It fails with ErrGone if that has been deleted.
func (s *Shard) Model(t *Table, id uint32) (*codec.Model, error) {
	if id == 0 {
		return emptyModel()
	}
	stored := t.StoredModel(id)
	if stored == nil {
		return nil, ErrGone
	}
	if t.inHand == nil {
		return s.openModel(t, stored)
	}
	place := &t.inHand.models[id%uint32(len(t.inHand.models))]
	if held := place.Load(); held != nil && held.id == id {
		return held.Model, nil
	}
	model, err := s.openModel(t, stored)
	if err != nil {
		return nil, err
	}
	if t.inHand.prefetches {
		model.Prefetch()
	}
	place.Store(&numberedModel{id, model})
	return model, nil
}

func (s *Shard) openModel(t *Table, stored *pb.Model) (*codec.Model, error) {
	if model, ok := s.store.models.GetIfPresent(stored); ok {
		return model, nil
	}
	model, err := codec.Open(stored.Content)
	if err != nil {
		return nil, fmt.Errorf("model %d of %s: %w", stored.Id, t.Name, err)
	}
	s.store.models.Set(stored, model)
	return model, nil
}

// Models is Model for one reader of many blocks or chunks.
func (s *Shard) Models(t *Table) wire.Models {
	var last *codec.Model
	var lastID uint32
	return func(id uint32) (_ *codec.Model, err error) {
		if last == nil || id != lastID {
			last, err = s.Model(t, id)
			lastID = id
		}
		return last, err
	}
}

// firstDictionary is the codec of a block that is compressed with a table's first dictionary.
const firstDictionary = 2

// readUncoded reads a block that was written before every node of the cluster had store format 2.
func (c *coding) readUncoded(block wire.Block, visit func([]record.Update) error) error {
	if n := block.Codec - firstDictionary; n >= 0 {
		if n >= len(c.dictionaries) {
			return ErrGone
		}
		plain, err := s2.NewDict(c.dictionaries[n]).Decode(nil, block.Payload)
		if err != nil {
			return fmt.Errorf("log block: %w", err)
		}
		block = wire.Block{Codec: wire.CodecPlain, Payload: plain}
	}
	return block.Read(nil, visit)
}

func (s *Shard) modelKey(t record.Table, id uint32) key {
	return append(s.groupKey(kindCatalog, t, 0), catalogModel).small(uint64(id))
}

// SetModel gives a table its next model.
func (e *Entry) SetModel(t record.Table, m *pb.Model) { e.setMessage(e.shard.modelKey(t, m.Id), m) }

// SetReview records a review of a table's model.
func (e *Entry) SetReview(t record.Table, r *pb.ModelReview) {
	e.setMessage(append(e.shard.groupKey(kindCatalog, t, 0), catalogReview), r)
}

// absorbCoding takes in a catalog row that is of no group. rest is its key after the table, and value is nil if it was deleted.
func (e *tableEditor) absorbCoding(rest, value []byte) error {
	next := *e.coding
	e.coding = &next
	switch {
	case len(rest) == 0:
		var info pb.TableInfo
		err := proto.Unmarshal(value, &info)
		next.dictionaries = info.Dictionaries
		return err
	case rest[4] == catalogReview:
		next.Review = new(pb.ModelReview)
		return proto.Unmarshal(value, next.Review)
	}
	id := uint32(parseSmall(rest[5:]))
	next.models = slices.DeleteFunc(slices.Clone(next.models), func(m *pb.Model) bool { return m.Id == id })
	if value == nil {
		return nil
	}
	added := new(pb.Model)
	next.models = append(next.models, added)
	err := proto.Unmarshal(value, added)
	slices.SortFunc(next.models, func(a, b *pb.Model) int { return int(a.Id) - int(b.Id) })
	return err
}

// retireModels deletes the models and dictionaries that no stored block needs. It first compacts again the snapshots that use them,
// and those that have no model at all.
func (s *Shard) retireModels(ctx context.Context, name record.Table) error {
	t, _, err := s.Table(name)
	if err != nil || len(t.models) == 0 {
		return err
	}
	t = t.ForOneReader()
	oldest, uncoded := t.NewestModel(), false
	if len(t.models) > 1 || t.HasDictionaries() {
		oldest, uncoded, err = s.oldestInLog(t)
		if err != nil {
			return err
		}
	}
	oldest = max(oldest, 1) // a snapshot with the empty model is large, and worth coding again
	for _, g := range t.Live(record.Range{}) {
		if snapshot := g.newest(g.Version); snapshot != nil && (!snapshot.Coded || snapshot.Model < oldest) {
			if _, err := s.Recode(t, g, g.Version); errors.Join(err, ctx.Err()) != nil {
				return errors.Join(err, ctx.Err())
			}
		}
	}
	if t.models[0].Id >= oldest && (uncoded || !t.HasDictionaries()) {
		return nil
	}
	return s.deleteModels(t, oldest, !uncoded)
}

// oldestInLog returns the oldest model that a stored block uses, and whether any block is older than models.
func (s *Shard) oldestInLog(t *Table) (oldest uint32, uncoded bool, _ error) {
	oldest = t.NewestModel()
	for g := range t.Groups() {
		from := max(g.Start, g.swept)
		if from >= g.Version {
			continue
		}
		log, err := s.storedLog(t, g, from, from+1, math.MaxUint64)
		if err != nil {
			return 0, false, err
		}
		id, _, coded := log.Models()
		oldest, uncoded = min(oldest, id), uncoded || !coded
	}
	return oldest, uncoded, nil
}

// deleteModels deletes those before oldest that no snapshot uses.
func (s *Shard) deleteModels(seen *Table, oldest uint32, dictionaries bool) error {
	// No compaction may be under way, since it could be using one.
	s.contents.Lock()
	defer s.contents.Unlock()
	t, _, err := s.Table(seen.Name)
	if err != nil || t.incarnation != seen.incarnation {
		return err
	}
	used := map[uint32]bool{}
	for g := range t.Groups() {
		for _, snapshot := range g.snapshots {
			used[snapshot.Model] = true
		}
	}
	var rows writes
	for _, m := range t.models {
		if m.Id < oldest && !used[m.Id] {
			rows.delete(s.modelKey(t.Name, m.Id))
		}
	}
	if dictionaries && t.HasDictionaries() {
		rows.delete(s.key(kindCatalog).table(t.Name))
	}
	return s.commitAfterCheckpoint(rows)
}
