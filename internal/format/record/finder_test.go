package record

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/proto/pb"
)

func drawFields(t *rapid.T) (fields []*pb.Field) {
	names := rapid.SliceOfNDistinct(rapid.StringMatching(`[a-e]{0,4}`), rapid.IntRange(0, 50).Draw(t, "least"), 60, rapid.ID).Draw(t, "names")
	if rapid.Bool().Draw(t, "sorted") {
		slices.Sort(names)
	}
	for _, name := range names {
		fields = append(fields, &pb.Field{Name: name, Kind: pb.Field_BYTES, Value: slices.Repeat([]byte(name+"."), len(fields))})
	}
	return fields
}

func TestAFinderGetsWhatGetDoesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body, wanted := MakeBody(drawFields(t)), append(drawFields(t), drawFields(t)...)
		finder := body.finder(wanted)
		for _, f := range wanted {
			for range 2 {
				if got, want := finder.get(f.Name), body.Get(f.Name); !reflect.DeepEqual(got, want) {
					t.Fatalf("%q is %v; want %v", f.Name, got, want)
				}
			}
		}
	})
}

func TestBodiesInAnArenaDoNotOverlap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		arena := NewArena(rapid.IntRange(0, 40_000).Draw(t, "expected"))
		var got, want []Body
		for range 3 {
			fields, patch := drawFields(t), MakeBody(drawFields(t))
			body := MakeBody(fields)
			got, want = append(got, arena.MakeBody(fields), arena.Patched(body, patch), arena.Clone(patch)), append(want, body, body.Patched(patch), patch)
		}
		for i, body := range got {
			clear(body[len(body):cap(body)])
			if !slices.Equal(body, want[i]) {
				t.Fatalf("body %d has been overwritten", i)
			}
		}
	})
}

// Callers count a body by its length.
func TestAPatchedBodyKeepsNoRoomForWhatItHasLost(t *testing.T) {
	large := MakeBody([]*pb.Field{{Name: "a", Value: make([]byte, 1<<20)}, {Name: "b", Value: make([]byte, 1<<20)}})
	patch := MakeBody([]*pb.Field{{Name: "a", Value: []byte("1")}, {Name: "b", Kind: pb.Field_ABSENT}})
	for _, arena := range []*Arena{nil, NewArena(0)} {
		if body := arena.Patched(large, patch); cap(body) > 100 {
			t.Errorf("got room for %d bytes, expected about the %d that it has", cap(body), len(body))
		}
	}
}
