package planner_test

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

func placed(op pb.Edit_Op, id, place string) *pb.Edit {
	return &pb.Edit{Op: op, Type: table.Type, Id: id, Place: &place}
}

// The link drops in the second of two groups, or in the first. The crane then goes from the second to the first.
func TestAResumedSyncGetsARecordThatChangedGroups(t *testing.T) {
	move := func(s *decidetest.Shard) { s.Edit(table.Region, placed(pb.Edit_PATCH, "crane", "a")) }
	cut := []record.Key{"m"}
	for name, meanwhile := range map[string]func(*decidetest.Shard){
		"alone":           move,
		"before a trim":   func(s *decidetest.Shard) { move(s); trimAll(s) },
		"before a split":  func(s *decidetest.Shard) { move(s); s.Regroup(table, []record.Key{"b"}, nil) },
		"after a split":   func(s *decidetest.Shard) { s.Regroup(table, []record.Key{"b"}, nil); move(s) },
		"while merged":    func(s *decidetest.Shard) { s.Regroup(table, nil, cut); move(s); s.Regroup(table, cut, nil) },
		"before a reload": func(s *decidetest.Shard) { move(s); s.Check(s.Replicas[1].Flush()); s.Crash(1) },
	} {
		for _, quarters := range []int{1, 3} {
			s, rng, d := decidetest.New(t, 2, 32<<20), rand.New(rand.NewPCG(1, 1)), newDevice(t)
			for _, place := range []string{"a", "z"} {
				large := note(place, text(rng, 20_000))
				large.Place = &place
				s.Edit(table.Region, large)
			}
			s.Edit(table.Region, placed(pb.Edit_PUT, "crane", "z"))
			s.Regroup(table, cut, nil)
			first := reply(s, 1, d)
			_, start, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(first)))
			s.Check(err)
			d.read(first[:len(start)+(len(first)-len(start))*quarters/4])
			meanwhile(s)
			if name == "alone" && len(d.groups) != quarters/2 {
				t.Fatalf("%d groups arrived in %d quarters", len(d.groups), quarters)
			}
			if quarters == 3 {
				clear(d.staged) // as if the second group had not begun
			}
			d.read(reply(s, 1, d))
			if _, found := d.records[record.MakeKey("a", "crane")]; !found || len(d.records) != 3 {
				t.Errorf("a move %s, after %d quarters: the device has %d of 3 records", name, quarters, len(d.records))
			}
		}
	}
}

func TestASettledGroupStaysWhileNoRecordChangesGroups(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	s.Edit(table.Region, placed(pb.Edit_PUT, "crane", "z"), placed(pb.Edit_PUT, "pole", "a"))
	s.Regroup(table, []record.Key{"m"}, nil)
	s.Edit(table.Region, placed(pb.Edit_PATCH, "crane", "a"))
	d := synced(t, s, 1)
	d.target, d.received = 1, 0
	s.Edit(table.Region, placed(pb.Edit_PATCH, "crane", "b"), placed(pb.Edit_PUT, "new", "z"), &pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "pole"})
	s.Regroup(table, []record.Key{"c"}, nil)
	if d.read(reply(s, 1, d)); d.received > 0 {
		t.Errorf("%d bytes came for settled groups", d.received)
	}
}

// The device is like one of 0.3.0, which does not level tables.
func TestABegunGroupArrivesBeforeItsHeadIsChased(t *testing.T) {
	s, rng, d := decidetest.New(t, 2, 32<<20), rand.New(rand.NewPCG(1, 1)), newDevice(t)
	write := func(id, place string) {
		large := note(id, text(rng, 60_000))
		large.Place = &place
		s.Edit(table.Region, large)
	}
	write("first", "a")
	write("last", "z")
	s.Edit(table.Region, placed(pb.Edit_PUT, "crane", "z"))
	s.Regroup(table, []record.Key{"m"}, nil)
	link := len(reply(s, 1, d)) / 4
	for i := 0; len(d.groups) < 2; i++ {
		if i == 12 {
			t.Fatalf("%d of 2 groups have arrived", len(d.groups))
		}
		sent := reply(s, 1, d)
		d.read(sent[:min(link, len(sent))])
		write("first", "a")
		s.Edit(table.Region, placed(pb.Edit_PATCH, "crane", []string{"a", "z"}[i%2]))
	}
}
