package flat

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestOnlyAFieldsOwnColumnCanEmptyIt(t *testing.T) {
	name := []byte("height")
	forms := []record.Field{{Name: name, Value: []byte(`"9"`)}, {Name: name, Value: []byte("13.5")}, {Name: name, Value: []byte("1\n")}, {Name: name, Kind: pb.Field_BYTES, Value: []byte{1}}}
	for i, f := range forms {
		for j, other := range forms {
			column, _ := Cell(other)
			kept := Baseline(nil).with(RegionField("east")).with(PlaceField("p")).with(f).Within(ColumnsOf([]string{column}))
			if emptied := !kept.Index().Had(record.Field{Name: name, Kind: pb.Field_ABSENT}); emptied != (i == j) || kept.Index().Len() < 2 {
				t.Errorf("with only the column %s, %q counts as emptied: %v", column, f.Value, emptied)
			}
		}
	}
}
