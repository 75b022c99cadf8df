package planner_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// device follows docs/protocol.md in the plainest way, for one table.
type device struct {
	t        *testing.T
	needs    []record.Range
	records  map[record.Key]record.Body
	groups   map[uint64]held
	staged   map[uint64]*staging
	encoding *pb.Encoding
	models   map[uint32]*codec.Model
	texts    []byte          // of every model received
	target   record.Position // of the sync under way
	received int             // bytes of snapshots and logs
}

type held struct {
	record.Range
	version  uint64
	position record.Position
}

type staging struct {
	part          *pb.Part
	span          record.Range
	from          uint64
	position      record.Position
	snapshot, log []byte
}

func newDevice(t *testing.T, needs ...record.Range) *device {
	return &device{t: t, encoding: &pb.Encoding{Model: true, Appends: true}, models: map[uint32]*codec.Model{}, needs: needs, records: map[record.Key]record.Body{}, groups: map[uint64]held{}, staged: map[uint64]*staging{}}
}

func (d *device) request() *pb.TableRequest {
	r := &pb.TableRequest{Region: table.Region, Type: table.Type, Models: slices.Collect(maps.Keys(d.models))}
	for _, need := range d.needs {
		r.Needs = append(r.Needs, need.Proto())
	}
	for id, g := range d.groups {
		r.Cursors = append(r.Cursors, &pb.Cursor{Group: id, Version: g.version, Settled: d.target > 0 && g.position >= d.target})
	}
	for id, s := range d.staged {
		size, versions := wire.WholeBlocks(s.log)
		staged := &pb.Staged{Group: id, LogThrough: s.from + versions, PartialSize: uint64(len(s.log) - size), PartialSum: xxhash.Sum64(s.log[size:])}
		staged.Snapshot = proto.CloneOf(s.part.Snapshot)
		if staged.Snapshot != nil {
			staged.Snapshot.Offset = uint64(len(s.snapshot))
		}
		if d.target > 0 && s.position >= d.target {
			staged.GoalVersion, staged.GoalDigest, staged.GoalPosition = s.part.Version, s.part.Digest, uint64(s.position)
		}
		r.Staged = append(r.Staged, staged)
	}
	return r
}

// read takes in a reply, which may be cut short, and reports whether it was whole.
func (d *device) read(reply []byte) bool {
	in := bufio.NewReader(bytes.NewReader(reply))
	var start pb.TableStart
	for {
		kind, payload, err := wire.ReadFrame(in)
		if err != nil {
			return false
		}
		switch kind {
		case wire.TableStart:
			d.check(proto.Unmarshal(payload, &start))
			for _, m := range start.Models {
				d.models[m.Id], err = codec.Open(m.Content)
				d.check(err)
				d.texts = append(d.texts, m.Content...)
			}
			if d.target == 0 {
				d.target = record.Position(start.Position)
			}
		case wire.Part:
			var part pb.Part
			d.check(proto.Unmarshal(payload, &part))
			if !d.stage(&part, record.Position(start.Position), in) {
				return false
			}
			if !part.Waits {
				d.commit(&pb.Commit{Apply: []uint64{part.Group}, Keep: []uint64{part.Group}})
			}
		case wire.Commit:
			var commit pb.Commit
			d.check(proto.Unmarshal(payload, &commit))
			d.commit(&commit)
		case wire.TableEnd:
			for id, g := range d.groups {
				if !d.needsAny(g.Range) {
					delete(d.groups, id)
					maps.DeleteFunc(d.records, func(k record.Key, _ record.Body) bool { return g.Contains(k) })
				}
			}
			clear(d.staged)
			maps.DeleteFunc(d.models, func(id uint32, _ *codec.Model) bool { return id < start.Model })
			d.target = 0
			return true
		}
	}
}

func (d *device) needsAny(r record.Range) bool {
	return len(d.needs) == 0 || slices.ContainsFunc(d.needs, r.Overlaps)
}

func (d *device) stage(part *pb.Part, position record.Position, in io.Reader) bool {
	s := d.staged[part.Group]
	if !part.Resumes {
		s = &staging{from: part.LogFrom}
		d.staged[part.Group] = s
	}
	size, versions := wire.WholeBlocks(s.log)
	if !part.KeepsPartial {
		s.log = s.log[:size]
	}
	if s.from+versions != part.LogFrom || uint64(len(s.snapshot)) != part.Snapshot.GetOffset() {
		d.t.Fatalf("part %v does not continue what is staged", part)
	}
	s.part, s.position, s.span = part, position, d.groups[part.Group].Range
	if part.Range != nil {
		s.span = record.RangeOf(part.Range)
	}
	if part.Position != 0 {
		s.position = record.Position(part.Position)
	}
	take := func(into *[]byte, n uint64) bool {
		got, _ := io.ReadAll(io.LimitReader(in, int64(n)))
		*into, d.received = append(*into, got...), d.received+len(got)
		return uint64(len(got)) == n
	}
	return take(&s.snapshot, part.Snapshot.GetSize()-part.Snapshot.GetOffset()) && take(&s.log, part.LogSize)
}

func (d *device) commit(c *pb.Commit) {
	for _, id := range c.Apply {
		d.apply(d.staged[id])
	}
	before := maps.Clone(d.groups)
	for _, cleared := range c.Clear {
		maps.DeleteFunc(d.groups, func(_ uint64, g held) bool { return record.RangeOf(cleared).Overlaps(g.Range) })
	}
	for _, id := range c.Keep {
		s := d.staged[id]
		for other, g := range before {
			if _, stays := d.groups[other]; g.Overlaps(s.span) && (g.version > s.part.Version || stays && other != id) {
				d.t.Fatalf("group %d at %d overlaps or lowers group %d at %d", id, s.part.Version, other, g.version)
			}
		}
		d.groups[id] = held{s.span, s.part.Version, s.position}
	}
	maps.DeleteFunc(d.records, func(k record.Key, _ record.Body) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(d.groups)), func(g held) bool { return g.Contains(k) })
	})
	for _, id := range c.Apply {
		delete(d.staged, id)
	}
}

func (d *device) apply(s *staging) {
	byID := map[string]record.Record{}
	for key, body := range d.records {
		if s.span.Contains(key) {
			byID[key.ID()] = record.Record{Key: key, Body: body}
			delete(d.records, key)
		}
	}
	if run := s.part.Snapshot; run != nil {
		if xxhash.Sum64(s.snapshot) != run.Sum || run.Version != s.from {
			d.t.Fatalf("the snapshot of %v is not as announced", s.part)
		}
		clear(byID)
		d.check(wire.ReadChunks(s.snapshot, d.model, func(records []record.Record) error {
			for _, r := range records {
				byID[r.Key.ID()] = r
			}
			return nil
		}))
	} else if g, ok := d.groups[s.part.Group]; ok && g.version != s.from {
		d.t.Fatalf("the log of group %d starts after %d, not %d", s.part.Group, s.from, g.version)
	}
	version := s.from
	d.check(wire.ReadBlocks(s.log, d.model, func(updates []record.Update) error {
		version++
		for _, u := range updates {
			byID[u.ID] = u.Apply(byID[u.ID])
		}
		return nil
	}))
	var digest uint64
	for _, r := range byID {
		if r.Exists() {
			d.records[r.Key], digest = r.Body, digest+r.Hash()
		}
	}
	if version != s.part.Version || digest != s.part.Digest {
		d.check(fmt.Errorf("part %v ends at version %d with digest %d", s.part, version, digest))
	}
}

func (d *device) model(id uint32) (*codec.Model, error) {
	switch {
	case !d.encoding.GetModel() || id > 0 && d.models[id] == nil:
		return nil, fmt.Errorf("the device cannot read model %d", id)
	case id == 0:
		return codec.Open(nil)
	}
	return d.models[id], nil
}

func (d *device) check(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}
