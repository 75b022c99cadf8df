package record

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnAppendedItemNestsInItsList(t *testing.T) {
	for _, c := range []struct {
		edit    *pb.Edit
		deepest int
	}{
		{&pb.Edit{}, MaxDepth},
		{&pb.Edit{Op: pb.Edit_APPEND}, MaxDepth - 1},
		{&pb.Edit{Import: &pb.Import{Exported: true}}, MaxDepth + 1}, // as an append under release 0.3.0 left it
	} {
		c.edit.Type, c.edit.Id = "t", "1"
		for _, depth := range []int{c.deepest, c.deepest + 1} {
			c.edit.Fields = []*pb.Field{{Name: "a", Value: []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth))}}
			if rejection := Validate(c.edit); (rejection == nil) != (depth == c.deepest) {
				t.Errorf("%s, %d deep: %v", c.edit.Op, depth, rejection)
			}
		}
	}
}
