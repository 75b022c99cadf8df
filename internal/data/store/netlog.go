package store

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// netLog is the net effect of a stretch of a group's log. It keeps the updates coded, since a few bytes can stand for megabytes,
// and decodes one record's when that record is wanted.
type netLog struct {
	read    sync.Once
	changes map[string]*change // by id
	puts    []*change          // by key
	err     error
}

// change is the net effect on one record.
type change struct {
	replaced bool       // the record beneath no longer counts
	key      record.Key // if replaced: where a record was put, unless it was deleted
	updates  []loggedUpdate
	first    [1]loggedUpdate // their memory, while there is only one
}

// loggedUpdate is an update's code or, without a model, its body. One in a large block is only its place there.
type loggedUpdate struct {
	model *codec.Model
	id    uint32 // the model's
	data  []byte
	large *largeBlock
	nth   int
}

func (n *netLog) fill(s *Shard, t *Table, g *Group, from, to record.Version) {
	var log Log
	log, n.err = s.Log(t, g, from, to, math.MaxUint64)
	if n.err != nil {
		return
	}
	n.changes = make(map[string]*change, min(log.Updates(), g.Records))
	models := s.Models(t)
	scratch := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(scratch)
	name := *scratch
	n.err = log.pieces(func(piece blockRef) error {
		blocks, err := s.load(t, piece)
		for r := record.NewScanner(blocks); r.More() && err == nil; {
			if block := wire.NextBlock(&r); block.Codec == wire.CodecModel {
				name, err = n.addCoded(block, piece.large, models, name)
			} else {
				err = t.readUncoded(block, n.addDecoded)
			}
		}
		return err
	})
	for _, c := range n.changes {
		if c.key != "" {
			n.puts = append(n.puts, c)
		}
	}
	slices.SortFunc(n.puts, func(a, b *change) int { return cmp.Compare(a.key, b.key) })
}

func (n *netLog) addCoded(block wire.Block, large *largeBlock, models wire.Models, name []byte) ([]byte, error) {
	updates := block.Updates()
	model, err := models(updates.Model)
	for nth := 0; err == nil; nth++ {
		code, ok := updates.Next()
		if !ok {
			break
		}
		var op record.Op
		op, name, err = model.DecodeName(name[:0], code, wire.MaxBlockSize)
		if large != nil {
			n.add(op, string(name), loggedUpdate{large: large, nth: nth})
		} else {
			n.add(op, string(name), loggedUpdate{model: model, id: updates.Model, data: code})
		}
	}
	return name, err
}

func (n *netLog) addDecoded(updates []record.Update) error {
	for _, u := range updates {
		n.add(u.Op, cmp.Or(string(u.Key), u.ID), loggedUpdate{data: u.Body})
	}
	return nil
}

// add takes the next update. name is a put's key, or else the record's id.
func (n *netLog) add(op record.Op, name string, u loggedUpdate) {
	id := name
	if op == record.Put {
		id = record.Key(name).ID()
	}
	c := n.changes[id]
	if c == nil {
		c = new(change)
		n.changes[id], c.updates = c, c.first[:0]
	}
	switch op {
	case record.Put:
		c.replaced, c.key, c.updates = true, record.Key(name), append(c.updates[:0], u)
	case record.Delete:
		*c = change{replaced: true}
	default:
		c.updates = append(c.updates, u)
	}
}

// put returns the record that a change has put.
func (l *layers) put(c *change) (storedRecord, error) {
	if u := c.updates[0]; l.codedPuts && len(c.updates) == 1 && u.model != nil {
		return storedRecord{key: c.key, model: u.model, id: u.id, code: u.data, logged: true}, nil
	}
	body, err := l.apply(c, nil)
	return storedRecord{key: c.key, body: body}, err
}

// apply returns a record's fields after a change. It ignores those beneath if the record was put.
func (l *layers) apply(c *change, body record.Body) (record.Body, error) {
	var patches record.Patches
	for i, u := range c.updates {
		fields, err := l.fields(u)
		if err != nil {
			return nil, err
		}
		if c.replaced && i == 0 {
			body = fields
		} else {
			patches.Add(fields)
		}
	}
	return patches.Apply(body, nil), nil
}

func (l *layers) fields(u loggedUpdate) (_ record.Body, err error) {
	var plain []byte
	switch {
	case u.large != nil:
		plain, err = l.shard.appendUpdate(nil, l.table, blockRef{large: u.large}, u.nth)
	case u.model != nil:
		plain, err = u.model.DecodeUpdates(nil, u.data, wire.MaxBlockSize)
	default:
		return u.data, nil
	}
	decoded := record.NewScanner(plain)
	_, _, fields := decoded.Update()
	return fields, err
}
