package decide_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnEditFromBeforeARestoreDoesNotReachARecordThatHasBeenCreatedSince(t *testing.T) {
	for name, sameBatch := range map[string]bool{"earlier": false, "in its batch": true} {
		t.Run(name, func(t *testing.T) {
			s := decidetest.New(t, 1, 16<<20)
			s.Leader.Epoch = func() uint64 { return 2 }
			add := edit(pb.Edit_ADD, "order", "1")
			add.SeenIn, add.SeenAt = 1, 100
			put, _ := s.Seal(table.Region, edit(pb.Edit_PUT, "order", "10"))
			batch := []*pb.Submission{{Device: "office", Upload: put}, called(t, table.Region, call(add))}
			if !sameBatch {
				s.Submit(batch[0])
				batch = batch[1:]
			}
			receipts := s.Submit(batch...)
			if got, left := outcomes(receipts[len(batch)-1]), value(s, "order"); got != "0 outcome_unknown" || left != "10" {
				t.Errorf("got %q, and the record has %s", got, left)
			}
		})
	}
}
