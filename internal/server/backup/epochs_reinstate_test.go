package backup

import (
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// A restore on trial begins a later epoch, while the first cluster goes on.
func TestAReinstatementUndoesOnlyItsOwnEpochsRevocation(t *testing.T) {
	logged := func(route string, epoch, index uint64) *action {
		entry := admin.AuditEntry{Request: `["stolen"]`, Status: http.StatusOK, Position: admin.Position{Epoch: epoch, Index: index}}
		return &action{AuditEntry: entry, route: "devices/" + route}
	}
	for epoch, wantRevoked := range map[uint64]int{1: 0, 2: 1} {
		genesis := &cluster.Genesis{Settings: map[string][]byte{}}
		new(Carried).replayDevices(genesis, []*action{logged("revoke", 1, 5), logged("reinstate", epoch, 9)})
		revoked := len(cluster.Barred(genesis.Settings))
		if revoked != wantRevoked {
			t.Errorf("after a reinstatement in epoch %d, %d devices are revoked", epoch, revoked)
		}
	}
}
