package flat

import (
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func FuzzCells(f *testing.F) {
	f.Add("note", []byte(`"'=a\r"`), false)
	f.Add("_a:json", []byte(`{"type":"Polygon","coordinates":[[[1,2]]]}`), false)
	f.Add("photo", []byte{0, 255}, true)
	f.Add(" @AZ[ az\t", []byte(`"plain"`), false)
	f.Add("ZE\u0301RO\u00a0", []byte(" 1"), false)
	f.Fuzz(func(t *testing.T, name string, value []byte, isBytes bool) {
		_ = geo.Positions(value, func(_, _ float64) {})
		geo.Degrees(string(value))
		ParseStamp(string(value)).BaselineFor("t", name).Index()
		ParseStamp(string(value)).SourcesOf(name)
		Resaved(name, string(value))
		if folded := string(AppendFold([]byte("A"), name)); folded != "A"+Fold(name) {
			t.Errorf("%q was folded to %q", name, folded)
		}

		field := &pb.Field{Name: name, Value: value}
		if isBytes {
			field.Kind = pb.Field_BYTES
		}
		if record.Validate(&pb.Edit{Type: "t", Id: "i", Fields: []*pb.Field{field}}) != nil {
			return
		}
		stored := record.Field{Name: []byte(name), Kind: field.Kind, Value: value}
		column, text := Cell(stored)
		if fieldMark(stored) != columnMark(Unguard(column, true)) {
			t.Errorf("%v has another mark than its column %q", field, column)
		}
		fromCell := &pb.Field{Name: Unguard(column, true)}
		fromCell.Value, _ = jsontext.AppendQuote(nil, Unguard(text, true))
		fromMember := new(pb.Field)
		fromMember.Name, fromMember.Value = Member(stored)
		for _, back := range []*pb.Field{fromCell, fromMember} {
			if err := Restore(back); err != nil || !proto.Equal(back, field) {
				t.Errorf("%v came back as %v: %v", field, back, err)
			}
		}
	})
}
