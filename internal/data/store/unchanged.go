package store

import (
	"bytes"
	"errors"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Unchanged reports whether no version of g after this one has changed the record. Unlike Changed, it is exact.
// It fails as Log does.
func (s *Shard) Unchanged(t *Table, g *Group, since record.Version, id string, limit uint64) (bool, error) {
	if since > g.Version {
		return false, ErrGone
	}
	log, err := s.Log(t, g, since, g.Version, limit)
	if err != nil || since == g.Version {
		return err == nil, err
	}
	f, wanted := finders.Get().(*finder), tagOf(id)
	defer f.release()
	f.hits = log.spans[1].search(log.spans[0].search(f.hits, wanted), wanted)
	for _, h := range f.hits {
		f.plain, err = s.appendUpdate(f.plain[:0], t, h.block, h.nth)
		if err != nil {
			return false, err
		}
		update := record.NewScanner(f.plain)
		switch op, name, body := update.Update(); {
		case op != record.Put && string(name) == id:
			return false, nil
		case op == record.Put && record.Key(name).ID() == id:
			if same, err := s.restates(t, g, h.version, record.Record{Key: record.Key(name), Body: body}); !same {
				return false, err
			}
		}
	}
	return true, nil
}

// restates reports whether a version is known to put a record as it was already. The end of a move in two steps logs its record again.
func (s *Shard) restates(t *Table, g *Group, version record.Version, put record.Record) (bool, error) {
	before, err := s.findAsOf(t, g, version-1, put.Key, nil)
	if errors.Is(err, ErrGone) {
		return false, nil
	}
	return err == nil && before.Key == put.Key && bytes.Equal(before.Body, put.Body), err
}
