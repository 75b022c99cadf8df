package office

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnAddThatLostToATotalIsAppliedAsAnAdd(t *testing.T) {
	for _, op := range []pb.Edit_Op{pb.Edit_ADD, pb.Edit_APPEND} {
		c := &pb.Conflict{Code: record.ConflictKeptServer, Op: op, Lost: []*pb.Field{{Name: "hours", Value: []byte("8")}}}
		if got := lostEdit(c).Op; got != op {
			t.Errorf("%v is applied as %v", op, got)
		}
	}
}
