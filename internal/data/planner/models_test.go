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
