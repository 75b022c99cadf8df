package store

import (
	"cmp"
	"runtime"
	"slices"
	"sort"
	"sync"
	"weak"

	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// layers are a group's records at one version: its log, laid over its snapshot or else over its parents' layers.
// So a new group is read and compacted without compacting its parents first.
type layers struct {
	shard   *Shard
	table   *Table
	keys    record.Range
	log     *netLog
	from    *Snapshot // nil if it has parents
	parents []*layers // in key order

	codedPuts bool // a record that the log has only put is visited with the put's code
}

func (l *layers) leavePutsCoded() {
	l.codedPuts = true
	for _, parent := range l.parents {
		if !parent.codedPuts {
			parent.leavePutsCoded()
		}
	}
}

// storedRecord is a record that is decoded only if it is asked for. Its code lasts until the next one is visited.
type storedRecord struct {
	key    record.Key
	body   record.Body
	model  *codec.Model // nil if body is set
	id     uint32       // the model's
	code   []byte
	logged bool // code is a put's, and not a snapshot's
}

func (r storedRecord) decode() (_ record.Record, err error) {
	if r.model != nil {
		scratch := chunkBuffers.Get().(*[]byte)
		defer chunkBuffers.Put(scratch)
		if r.logged {
			var plain []byte
			plain, err = r.model.DecodeUpdates(*scratch, r.code, wire.MaxBlockSize)
			put := record.NewScanner(plain)
			_, _, r.body = put.Update()
		} else {
			r.body, err = r.model.DecodeBody(*scratch, r.code, r.key, record.MaxSize)
		}
		r.body = slices.Clone(r.body)
	}
	return record.Record{Key: r.key, Body: r.body}, err
}

// closedLogs lets the children of a closed group share one reading of its log, and keeps none that nobody is using.
type closedLogs struct {
	mu   sync.Mutex
	logs map[stretchKey]weak.Pointer[netLog]
}

type stretchKey struct {
	GroupKey
	incarnation uint64
	from, to    record.Version
}

func (c *closedLogs) share(at stretchKey) *netLog {
	c.mu.Lock()
	defer c.mu.Unlock()
	if log := c.logs[at].Value(); log != nil {
		return log
	}
	log := new(netLog)
	c.logs[at] = weak.Make(log)
	runtime.AddCleanup(log, c.forget, at)
	return log
}

func (c *closedLogs) forget(at stretchKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.logs[at].Value() == nil {
		delete(c.logs, at)
	}
}

func (s *Shard) recordsAt(t *Table, g *Group, version record.Version) (*layers, error) {
	return s.recordsOver(t, g, g.Snapshot(version), version)
}

// recordsOver starts from a snapshot of g, or from its parents if that is nil.
func (s *Shard) recordsOver(t *Table, g *Group, snapshot *Snapshot, version record.Version) (*layers, error) {
	return s.stackLayers(t, g, snapshot, version, map[record.GroupID]*layers{})
}

// stackLayers makes each ancestor's layers once, since every split that was merged again doubles the paths to it.
func (s *Shard) stackLayers(t *Table, g *Group, snapshot *Snapshot, version record.Version, ancestors map[record.GroupID]*layers) (*layers, error) {
	at := GroupKey{t.Name, g.ID}
	l, from := &layers{shard: s, table: t, keys: g.Range, from: snapshot}, g.Start
	if snapshot != nil {
		from = snapshot.Version
	} else if len(g.Parents) == 0 {
		return nil, ErrGone
	} else {
		for _, id := range g.Parents {
			parent := t.Group(id)
			if parent == nil {
				return nil, ErrGone
			}
			if ancestors[id] == nil {
				stacked, err := s.stackLayers(t, parent, parent.Snapshot(parent.Version), parent.Version, ancestors)
				if err != nil {
					return nil, err
				}
				ancestors[id] = stacked
			}
			l.parents = append(l.parents, ancestors[id])
		}
	}
	l.log = new(netLog)
	if g.Closed() && from < version && from >= g.redacted {
		l.log = s.store.closed.share(stretchKey{at, t.incarnation, from, version})
	}
	l.log.read.Do(func() { l.log.fill(s, t, g, from, version) })
	return l, l.log.err
}

// each visits the records within a range, in key order. superseded, unless it is nil, gets those beneath that the log has changed.
func (l *layers) each(within record.Range, visit func(storedRecord) error, superseded func(record.Record)) error {
	within.Low = max(within.Low, l.keys.Low)
	if l.keys.High != "" && within.EndsAfter(l.keys.High) {
		within.High = l.keys.High
	}
	if !within.EndsAfter(within.Low) {
		return nil
	}
	puts := l.log.puts[sort.Search(len(l.log.puts), func(i int) bool { return l.log.puts[i].key >= within.Low }):]
	visitPuts := func(before record.Range) error {
		for ; len(puts) > 0 && before.EndsAfter(puts[0].key); puts = puts[1:] {
			r, err := l.put(puts[0])
			if err == nil {
				err = visit(r)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err := l.eachBeneath(within, func(stored storedRecord) error {
		c := l.log.changes[stored.key.ID()]
		if c != nil && (!c.replaced || superseded != nil) {
			old, err := stored.decode()
			if err != nil {
				return err
			}
			if superseded != nil {
				superseded(old)
			}
			if !c.replaced {
				stored = storedRecord{key: old.Key}
				stored.body, err = l.apply(c, old.Body)
				if err != nil {
					return err
				}
			}
		}
		if c != nil && c.replaced {
			return nil
		}
		if err := visitPuts(record.Range{High: stored.key}); err != nil {
			return err
		}
		return visit(stored)
	})
	if err != nil {
		return err
	}
	return visitPuts(within)
}

// eachRecord is each for a visitor that needs records' fields, and may keep them. A nil wanted takes all.
func (l *layers) eachRecord(within record.Range, wanted func(record.Key) bool, visit func(record.Record) error) error {
	return l.each(within, func(stored storedRecord) error {
		if wanted != nil && !wanted(stored.key) {
			return nil
		}
		r, err := stored.decode()
		if err != nil {
			return err
		}
		return visit(r)
	}, nil)
}

func (l *layers) eachBeneath(within record.Range, visit func(storedRecord) error) error {
	for _, parent := range l.parents {
		if err := parent.each(within, visit, nil); err != nil {
			return err
		}
	}
	if l.from == nil {
		return nil
	}
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	for n := max(l.from.chunkAt(within.Low), 0); n < len(l.from.chunks) && within.EndsAfter(record.Key(l.from.firstKey(n))); n++ {
		chunk, err := l.shard.chunk(*buffer, l.from, n)
		if err != nil {
			return err
		}
		err = l.shard.eachInChunk(l.table, chunk, func(r storedRecord) error {
			if !within.Contains(r.key) {
				return nil
			}
			return visit(r)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) eachInChunk(t *Table, chunk wire.Chunk, visit func(storedRecord) error) error {
	if !chunk.Coded() {
		records, err := chunk.Decode(nil)
		for i := 0; i < len(records) && err == nil; i++ {
			err = visit(storedRecord{key: records[i].Key, body: records[i].Body})
		}
		return err
	}
	records := chunk.Records(nil)
	model, err := s.Model(t, records.Model)
	for err == nil && records.Next() {
		err = visit(storedRecord{key: record.Key(records.Key), model: model, id: records.Model, code: records.Code})
	}
	return cmp.Or(err, records.Err())
}
