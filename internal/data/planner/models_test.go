package planner_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAQuietGroupBringsOnlyTheModelsThatItUses(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	put := func(id, place, field string) {
		s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: id, Place: &place, Fields: []*pb.Field{{Name: field, Value: text(rng, 9)}}})
	}
	for i := range 300 {
		put(fmt.Sprint("quiet", i), "a", "note")
		put(fmt.Sprint("busy", i), "z", "note")
	}
	s.Regroup(table, []record.Key{"m"}, nil)
	d := newDevice(t, record.Places("a", "a"))
	d.read(reply(s, 0, d))
	put("quiet0", "a", "note")
	for round := range 6 {
		for i := range 300 {
			put(fmt.Sprint("busy", i), "z", fmt.Sprintf("%x_%d", uint64(round+1)*0x9e3779b97f4a7c15, round))
		}
		_, err := s.ReviewBusiest(t.Context())
		s.Check(err)
	}
	put("quiet1", "a", "note")
	stored, _, err := s.Replicas[0].Table(table)
	s.Check(err)
	before := len(d.texts)
	d.read(reply(s, 0, d))
	if got, newest := len(d.texts)-before, stored.StoredModel(stored.NewestModel()); stored.NewestModel() < 4 || got > len(newest.Content) {
		t.Errorf("%d bytes of models, where model %d has %d", got, newest.Id, len(newest.Content))
	}
}

func TestAnImportIsNotCodedWithTheModelOfAFewUnlikeRows(t *testing.T) {
	imported := func(before func(s *decidetest.Shard)) int {
		s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
		before(s)
		d := synced(t, s, 0)
		d.received, d.texts = 0, nil
		for batch := range 3 {
			var edits []*pb.Edit
			for i := range 500 {
				e := &pb.Edit{Type: table.Type, Id: fmt.Sprint(batch, "-", i)}
				for _, name := range []string{"department", "neighbourhood", "reason", "source", "status"} {
					e.Fields = append(e.Fields, &pb.Field{Name: name, Value: fmt.Appendf(nil, `"Public works, %s number %d"`, name, rng.IntN(8))})
				}
				edits = append(edits, e)
			}
			s.Edit(table.Region, edits...)
		}
		d.read(reply(s, 0, d))
		return d.received + len(d.texts)
	}
	alone := imported(func(*decidetest.Shard) {})
	after := imported(func(s *decidetest.Shard) { fill(s, rand.New(rand.NewPCG(2, 1)), 20) })
	if after > alone*11/10 {
		t.Errorf("the import takes %d bytes after 20 other rows, and %d without them", after, alone)
	}
}
