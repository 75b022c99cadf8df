package check

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAParcelLeavesAMoversViewOnlyForACause(t *testing.T) {
	moved, refused := &pb.Receipt{Position: 1, TargetPosition: 2}, rejecting(1, "id_taken", 0)
	for name, c := range map[string]struct {
		device, id string
		receipt    *pb.Receipt
		second     int64
		explains   bool
	}{
		"a rival's move":            {"office", "a", moved, 15, true},
		"its own refused move":      {"tablet", "a", refused, 15, true},
		"its own move":              {"tablet", "a", moved, 15, false},
		"a rival's refused move":    {"office", "a", refused, 15, false},
		"another parcel's move":     {"office", "b", moved, 15, false},
		"a move that it knew of":    {"office", "a", moved, 5, false},
		"a move that came too late": {"office", "a", moved, 25, false},
	} {
		m := &mover{Workload: &Workload{history: newHistory()}, who: identity{device: "tablet"}}
		m.absences = []absence{{client.Ref{Region: "south", Type: parcelType, ID: "a"}, time.Unix(10, 0), time.Unix(20, 0)}}
		u := record(t, m.history, c.device, moveOf(1, c.id, "north", "south"), c.receipt)
		u.sent, u.answered = time.Unix(c.second, 0), time.Unix(c.second+1, 0)
		m.verifyAbsences([]*upload{u})
		if m.history.report.Passed() != c.explains {
			t.Errorf("after %s, the checker says: %v", name, m.history.report.Violations)
		}
	}
}
