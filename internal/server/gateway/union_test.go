package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Random writes, splits and merges, under devices that need different places and sometimes miss a pass.
func TestAnUpdateThatIsCutFromAUnionsIsWhatThePlannerWouldSend(t *testing.T) {
	t.Parallel()
	const places = 12
	s, table, d := decidetest.New(t, 1, 32<<20), record.Table{Region: "r", Type: "order"}, dialect{model: true}
	random := rand.New(rand.NewPCG(1, 2))
	place := func() string { return fmt.Sprintf("p%02d", random.IntN(places)) }
	options := planner.Options{Encoding: d.encoding(), Build: func(_ context.Context, compact func() error) error { return compact() }}
	plan := func(from standpoint) *update {
		p, err := planner.New(t.Context(), s.Replicas[0].Shard, from.request(), options)
		s.Check(err)
		var frames bytes.Buffer
		if w := bufio.NewWriter(&frames); !p.Empty() {
			s.Check(p.Write(w, 0))
			s.Check(w.Flush())
		}
		updates, err := readUpdates(d, []*pb.TableRequest{p.Next()}, frames.Bytes())
		s.Check(err)
		return updates[0]
	}
	follow := func(u *union) *unionUpdate {
		request := standpoint{rest: u.members[0].at.rest}.request()
		gained, _, err := planner.Follow(t.Context(), s.Replicas[0].Shard, request, u.held(), largestUpdates, options)
		s.Check(err)
		return u.updateOf(gained)
	}
	devices := make([]*audience, 30)
	for i := range devices {
		request := &pb.TableRequest{Region: table.Region, Type: table.Type}
		for range i % 4 {
			request.Needs = append(request.Needs, record.PlacesUnder(place()).Proto())
		}
		devices[i] = &audience{at: plan(d.at(request)).next}
	}
	cuts, plans := 0, 0
	for pass := range 300 {
		for range random.IntN(5) {
			value := fmt.Append(nil, random.Uint64())
			s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: fmt.Sprint(random.IntN(200)), Place: new(place()), Fields: []*pb.Field{{Name: "n", Value: value}}})
		}
		if view, _, _ := s.Replicas[0].Shard.Table(table); pass%10 == 5 {
			at := record.Key(fmt.Sprintf("p%02d", 1+random.IntN(places-1)))
			if view.GroupAt(at).Range.Low == at {
				s.Regroup(table, nil, []record.Key{at})
			} else {
				s.Regroup(table, []record.Key{at}, nil)
			}
		}
		var due []*audience
		for _, a := range devices {
			if random.IntN(30) > 0 {
				due = append(due, a)
			}
		}
		for _, u := range unite(due) {
			shared := follow(u)
			plans++
			for _, a := range u.members {
				want := plan(a.at)
				if got, ok := shared.cut(a.at); ok {
					cuts++
					got = cmp.Or(got, &update{next: a.at})
					if got.next != want.next || !sameFrames(got.appendTo(nil, 3), want.appendTo(nil, 3)) {
						t.Fatalf("pass %d, from %v:\ngot  %v %q\nwant %v %q", pass, a.at.request(), got.next.request(), got.payload, want.next.request(), want.payload)
					}
				}
				a.at = want.next
			}
		}
	}
	if cuts < 300*len(devices)*3/4 || plans > 3*300 {
		t.Errorf("%d plans have served %d devices", plans, cuts)
	}
}

// sameFrames compares two tables' frames, whatever the order of the fields in their starts.
func sameFrames(a, b []byte) bool {
	var starts [2]pb.TableStart
	var rests [2]bytes.Buffer
	for i, frames := range [][]byte{a, b} {
		in := bufio.NewReader(bytes.NewReader(frames))
		_, payload, err := wire.ReadFrame(in)
		if _, restErr := rests[i].ReadFrom(in); err != nil || restErr != nil || proto.Unmarshal(payload, &starts[i]) != nil {
			return false
		}
	}
	return proto.Equal(&starts[0], &starts[1]) && rests[0].String() == rests[1].String()
}
