package record

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

// FuzzValues holds the project's own readers of JSON against the standard library's.
func FuzzValues(f *testing.F) {
	f.Add([]byte(`{"b":[1.50,"\u00e9"], "a":-0e1}`), []byte(`{"a":0,"b":[15e-1,"é"]}`))
	f.Add([]byte(`[{"$file":"`+strings.Repeat("a", 64)+`"}]`), []byte("12.5"))
	f.Add([]byte("1e99"), []byte("-0.1"))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		edit := func(op pb.Edit_Op, value []byte) *pb.Edit {
			return &pb.Edit{Op: op, Type: "t", Id: "i", Fields: []*pb.Field{{Name: "n", Value: value}}}
		}
		if Validate(edit(pb.Edit_PUT, a)) != nil || Validate(edit(pb.Edit_PUT, b)) != nil {
			return
		}
		if !json.Valid(a) || !json.Valid(b) {
			t.Fatalf("%q and %q are both taken for JSON", a, b)
		}
		x, y := Field{Value: a}, Field{Value: b}
		var meansX, meansY any
		if json.Unmarshal(a, &meansX) == nil && json.Unmarshal(b, &meansY) == nil && SameValue(x, y) && !reflect.DeepEqual(meansX, meansY) {
			t.Errorf("%q and %q count as the same", a, b)
		}
		if !SameValue(x, Field{Value: canonical(a)}) {
			t.Errorf("%q differs from its own spelling %q", a, canonical(a))
		}
		held := Evaluate(Record{}, edit(pb.Edit_PUT, a), nil).Record
		for range held.Body.Files() {
		}
		for _, op := range []pb.Edit_Op{pb.Edit_PATCH, pb.Edit_ADD, pb.Edit_APPEND} {
			if Validate(edit(op, b)) != nil {
				continue
			}
			whole, editor := Evaluate(held, edit(op, b), nil), NewEditor(held)
			editor.Apply(edit(op, b), Policy{})
			if got := whole.Record.Body.Get("n").Value; Validate(edit(pb.Edit_PUT, got)) != nil || !bytes.Equal(whole.Record.Body, editor.Record().Body) {
				t.Errorf("%v of %q to %q gives %q, and in an editor %q", op, b, a, got, editor.Get("n").Value)
			}
		}
	})
}
