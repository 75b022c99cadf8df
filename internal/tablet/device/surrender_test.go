package device

import (
	"maps"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// That happens without a recall once an upload has been numbered again, so that its dependencies name no receipt.
func TestASurrenderedCallThatIsOutOfTurnHasNotBeenTaken(t *testing.T) {
	a := &Answer{Upload: &Upload{ID: 1, Edits: []int64{10, 11, 12}}, Receipt: new(pb.Receipt)}
	for i, code := range []string{record.CodeErased, record.CodeOutOfTurn, record.CodeErased} {
		a.Receipt.Outcomes = append(a.Receipt.Outcomes, &pb.Outcome{Edit: uint32(i), Rejection: &pb.Error{Code: code}})
	}
	a.surrender()
	if left := a.failedEdits(); !maps.Equal(left, map[sealedEdit]bool{{1, 11}: true}) {
		t.Errorf("left to send again: %v", left)
	}
}
