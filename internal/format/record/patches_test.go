package record

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/proto/pb"
)

func TestPatchesWithAppendsGiveTheSameRecordOneByOneAndMerged(t *testing.T) {
	long := `["` + strings.Repeat("x", leastAppended) + `"]`
	appends := 0
	rapid.Check(t, func(t *rapid.T) {
		values := map[string]string{"a": long, "b": "1"}
		encode := func() (b Body) {
			for _, name := range slices.Sorted(maps.Keys(values)) {
				b = b.With(Field{Name: []byte(name), Value: []byte(values[name]), Kind: pb.Field_JSON})
			}
			return b
		}
		first := encode()
		body := first
		var all Patches
		for step := range rapid.IntRange(1, 30).Draw(t, "steps") {
			name := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "field")
			switch choice := rapid.IntRange(0, 6).Draw(t, "change"); {
			case choice == 0:
				delete(values, name)
			case choice == 1:
				values[name] = fmt.Sprint(step)
			case strings.HasPrefix(values[name], "["):
				values[name] = fmt.Sprintf("%s,%d]", strings.TrimSuffix(values[name], "]"), step)
			default:
				values[name] = long
			}
			next := encode()
			patch := body.WithAppends(body.Diff(next))
			for f := range patch.Fields() {
				if f.Kind == pb.Field_APPENDED && len(patch) < 16 {
					appends++
				}
			}
			all.Add(patch)
			body = body.Patched(patch)
			if !bytes.Equal(body, next) || !bytes.Equal(all.Apply(first, nil), next) {
				t.Fatalf("after step %d the record is not %q", step, next)
			}
		}
	})
	if appends == 0 {
		t.Fatal("no append was logged as its items alone")
	}
}

// BenchmarkPatch is what a leader does to a record of 28 fields for a patch of five.
func BenchmarkPatch(b *testing.B) {
	var fields, patch []*pb.Field
	for i := range 28 {
		f := &pb.Field{Name: fmt.Sprintf("%c_field_%d", 'a'+i*5%26, i), Value: fmt.Appendf(nil, `"%0*d"`, 4+i*7%40, i)}
		fields = append(fields, f)
		if i%6 == 1 {
			patch = append(patch, &pb.Field{Name: f.Name, Value: []byte(`"changed"`), Seen: new(fieldOf(f).Fingerprint())})
		}
	}
	before := Record{Key: MakeKey("p", "1"), Body: MakeBody(fields)}
	b.ReportAllocs()
	for b.Loop() {
		before.Body.Diff(Evaluate(before, &pb.Edit{Op: pb.Edit_PATCH, Fields: patch}, nil).Record.Body)
	}
}
