package planner_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// aiming is a device that names the goals which replies have listed, and levels its table.
type aiming struct {
	*device
	goals  map[uint64]*pb.Part // with their ranges and positions
	raised []record.Range      // the next request takes these to the head, and first
	start  *pb.TableStart      // of the last reply that had one
}

func newAiming(t *testing.T, needs ...record.Range) *aiming {
	return &aiming{device: newDevice(t, needs...), goals: map[uint64]*pb.Part{}}
}

func (d *aiming) request() *pb.TableRequest {
	if d.target == 0 {
		clear(d.goals)
	}
	isRaised := func(r record.Range) bool { return slices.ContainsFunc(d.raised, r.Overlaps) }
	maps.DeleteFunc(d.goals, func(_ uint64, goal *pb.Part) bool { return isRaised(record.RangeOf(goal.Range)) })
	r := d.device.request()
	r.Levels = true
	for _, raised := range d.raised {
		r.First = append(r.First, raised.Proto())
	}
	for _, c := range r.Cursors {
		c.Settled = c.Settled && !isRaised(d.groups[c.Group].Range)
	}
	begun := map[uint64]*pb.Staged{}
	for _, s := range r.Staged {
		s.GoalVersion, s.GoalDigest, s.GoalPosition, begun[s.Group] = 0, 0, 0, s
	}
	// Unlike the library, it also names goals that it has reached or passed.
	for id, goal := range d.goals {
		s := begun[id]
		if s == nil {
			s = &pb.Staged{Group: id}
			r.Staged = append(r.Staged, s)
		}
		s.GoalVersion, s.GoalDigest, s.GoalPosition, s.Listed = goal.Version, goal.Digest, goal.Position, true
	}
	return r
}

// read is the device's, after it has taken the reply's goals.
func (d *aiming) read(reply []byte) bool {
	_, payload, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(reply)))
	if err != nil {
		return false
	}
	d.start, d.raised = new(pb.TableStart), nil
	d.check(proto.Unmarshal(payload, d.start))
	take := func(goal *pb.Part) {
		maps.DeleteFunc(d.goals, func(_ uint64, old *pb.Part) bool {
			return record.RangeOf(old.Range).Overlaps(record.RangeOf(goal.Range))
		})
		d.goals[goal.Group] = goal
	}
	for _, goal := range d.start.Goals {
		goal.Position = cmp.Or(goal.Position, d.start.Position)
		if goal.Range == nil {
			goal.Range = d.groups[goal.Group].Proto()
		}
		take(goal)
	}
	return d.device.read(reply)
}

// resume plays one request of a history, and checks what it leaves.
func (d *aiming) resume(s *decidetest.Shard, rng *rand.Rand, past map[record.Position]map[string]record.Record) {
	switch rng.IntN(12) {
	case 0:
		d.needs = randomNeeds(rng)
	case 1:
		d.raised = randomNeeds(rng)
	}
	request, began := d.request(), d.target
	sent := replyTo(s, rng.IntN(3), request, d.encoding)
	if rng.IntN(4) > 0 {
		sent = sent[:rng.IntN(len(sent))]
	}
	before := maps.Clone(d.groups)
	whole := d.read(sent)
	var covered []record.Range
	for id, g := range d.groups {
		settled := slices.ContainsFunc(request.Cursors, func(c *pb.Cursor) bool { return c.Group == id && c.Settled })
		if whole && g == before[id] && !settled && d.goals[id] == nil { // it had no part, so it is current
			g.position = record.Position(d.start.Position)
			d.groups[id] = g
		}
		d.expect(g.Range, past[g.position])
		if whole && g.position < began {
			d.t.Fatalf("group %d ends at position %d, before the sync began at %d", id, g.position, began)
		}
		covered = append(covered, g.Range)
	}
	if !whole {
		return
	}
	covered = record.Union(covered)
	for _, need := range slices.Concat(d.needs, []record.Range{{}})[:max(len(d.needs), 1)] {
		if !slices.ContainsFunc(covered, func(r record.Range) bool { return r.Covers(need) }) {
			d.t.Fatalf("the groups %q do not cover %q", covered, need)
		}
	}
	if d.start.FollowsRecords {
		d.expectEveryRecord(past, began)
	}
}

// expectEveryRecord checks that the device has each record once that has been in its needs at every position since one.
func (d *aiming) expectEveryRecord(past map[record.Position]map[string]record.Record, since record.Position) {
	copies := map[string]int{}
	for key := range d.records {
		copies[key.ID()]++
	}
	for id := range past[record.Position(d.start.Position)] {
		always := true
		for position, model := range past {
			r := model[id]
			always = always && (position < since || r.Exists() && d.needsAny(record.Range{Low: r.Key, High: r.Key + "\x00"}))
		}
		if always && copies[id] != 1 {
			d.t.Fatalf("the device has %d copies of %s", copies[id], id)
		}
	}
}

// fiveGroups has 150 kB in a group for each two places.
func fiveGroups(t *testing.T) (*decidetest.Shard, *rand.Rand) {
	s, rng := decidetest.New(t, 2, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 800)
	s.Regroup(table, []record.Key{"02", "04", "06", "08"}, nil)
	return s, rng
}

func TestGoalsOutlastWritesAndRegroupings(t *testing.T) {
	regroupings := map[string]func(s *decidetest.Shard, i int){
		"none":   func(*decidetest.Shard, int) {},
		"splits": func(s *decidetest.Shard, i int) { s.Regroup(table, []record.Key{record.Key(place(9 - i))}, nil) },
		"merges": func(s *decidetest.Shard, i int) { s.Regroup(table, nil, []record.Key{record.Key(place(8 - 2*i))}) },
		"merges and trims": func(s *decidetest.Shard, i int) {
			s.Regroup(table, nil, []record.Key{record.Key(place(8 - 2*i))})
			s.SetHorizon(s.Replicas[0].Counters().Position)
			s.Check(s.Replicas[0].Store.Maintain(context.Background()))
		},
	}
	for name, regroup := range regroupings {
		for _, holds := range []bool{false, true} {
			if holds && name == "merges and trims" { // its log would go
				continue
			}
			s, rng := fiveGroups(t)
			d := newAiming(t)
			if holds {
				d.read(replyTo(s, 0, d.request(), d.encoding))
				fill(s, rng, 400)
				s.Regroup(table, []record.Key{"05"}, nil)
			}
			goal, whole := s.Replicas[0].Counters().Position, len(replyTo(s, 0, d.request(), d.encoding))
			d.received = 0
			for i := 0; ; i++ {
				sent := replyTo(s, 0, d.request(), d.encoding)
				if d.read(sent[:min(len(sent), whole/4)]) {
					break
				}
				if i == 5 {
					t.Fatalf("%s, holding %v: not done after %d bytes of %d", name, holds, d.received, whole)
				}
				fill(s, rng, 800)
				regroup(s, i)
			}
			for id, g := range d.groups {
				if g.position != goal {
					t.Errorf("%s, holding %v: group %d is at position %d, not %d", name, holds, id, g.position, goal)
				}
			}
		}
	}
}

func TestOnlyTheGroupWithoutAGoalGoesToTheHeadAndFirst(t *testing.T) {
	s, rng := fiveGroups(t)
	d, began := newAiming(t), s.Replicas[0].Counters().Position
	first := replyTo(s, 0, d.request(), d.encoding)
	d.read(first[:len(first)/10])
	fill(s, rng, 800)
	d.raised = []record.Range{record.Places("07", "07")}
	second := replyTo(s, 0, d.request(), d.encoding)
	d.read(second[:len(second)*3/10])
	if len(d.groups) != 1 {
		t.Fatalf("%d groups have come", len(d.groups))
	}
	d.read(replyTo(s, 0, d.request(), d.encoding))
	for id, g := range d.groups {
		if raised := g.Contains("07"); raised != (g.position > began) {
			t.Errorf("group %d, of %q, is at position %d, and the sync began at %d", id, g.Range, g.position, began)
		}
	}
}
