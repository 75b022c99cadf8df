package store

import (
	"errors"
	"io"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Scan visits g's records within a range, in key order. visit may keep them, and may return io.EOF to stop.
func (s *Shard) Scan(t *Table, g *Group, within record.Range, visit func(record.Record) error) error {
	return s.Select(t, g, within, nil, visit)
}

// Get returns the record with this id as last applied, or no record and perhaps the region that it moved to.
func (s *Shard) Get(name record.Table, id string) (found record.Record, movedTo string, err error) {
	for {
		t, _, err := s.Table(name)
		if err != nil {
			return found, "", err
		}
		where, err := s.Locate(name, id)
		if err != nil || !where.Exists {
			return found, where.MovedTo, err
		}
		key := record.MakeKey(where.Place, id)
		found, err = s.Find(t, t.GroupAt(key), key, nil)
		if err != nil || found.Exists() {
			return found, "", err
		}
		// The record came or moved after the table was read.
		if now, _, err := s.Table(name); err != nil || now == t {
			return found, "", ErrGone
		}
	}
}

// Select is Scan for the records whose keys are wanted. It does not decode the others.
func (s *Shard) Select(t *Table, g *Group, within record.Range, wanted func(record.Key) bool, visit func(record.Record) error) error {
	return s.SelectAt(t, g, g.Version, within, wanted, visit)
}

// SelectAt is Select at a version that the log still reaches.
func (s *Shard) SelectAt(t *Table, g *Group, version record.Version, within record.Range, wanted func(record.Key) bool, visit func(record.Record) error) error {
	records, err := s.recordsAt(t, g, version)
	if err != nil {
		return err
	}
	if err := records.eachRecord(within, wanted, visit); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// Keys visits g's keys at a version in order, each with about its record's size, until visit returns false. It decodes only what the log has changed.
func (s *Shard) Keys(t *Table, g *Group, version record.Version, visit func(key record.Key, size int) bool) error {
	records, err := s.recordsAt(t, g, version)
	if err != nil {
		return err
	}
	like := records
	for like.from == nil {
		like = like.parents[0]
	}
	expansion := float64(like.from.RawBytes+1) / float64(like.from.Size+1)
	err = records.each(g.Range, func(r storedRecord) error {
		size := len(r.key) + len(r.body)
		if r.model != nil {
			const keyAndLengths = 8 // about, in a chunk
			size = int(float64(len(r.code)+keyAndLengths) * expansion)
		}
		if !visit(r.key, size) {
			return io.EOF
		}
		return nil
	}, nil)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
