package office

import (
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/proto/pb"
)

// Nodes of 0.6.0 send and expect the bare query and the bare receipt.
func TestChargesAddOnlyMembersToWhatNodesSendEachOther(t *testing.T) {
	name, receipt := conflictName{"north", store.ConflictID{Position: 7}}, &pb.Receipt{Position: 7, Changed: 1}
	for _, pair := range [][2]any{{name, sizedQuery[conflictName]{Query: name}}, {receipt, written{Receipt: receipt}}} {
		bare, bareErr := storedJSON.Marshal(pair[0])
		wrapped, err := storedJSON.Marshal(pair[1])
		if string(bare) != string(wrapped) || bareErr != nil || err != nil {
			t.Errorf("%s is sent as %s: %v, %v", bare, wrapped, bareErr, err)
		}
	}
}

func TestSmallRequestsGetLargeValuesWhole(t *testing.T) {
	u := newBed(t, localcluster.Options{Nodes: 1}).user(t, "office", everything, everything)
	const record = "/v1/tables/north/plan/records/1"
	text := strings.Repeat("long ", requestBytes)
	has := func(reply string) {
		t.Helper()
		if !strings.Contains(reply, text) {
			t.Fatalf("got %.500s", reply)
		}
	}
	u.ok("PUT "+record, fmt.Sprintf(`{"fields":{"text":%q}}`, text))
	const overwrite = `{"fields":{"text":"none"},"seen":{"fields":{"text":"draft"}}}`
	has(u.ok("PATCH "+record, overwrite, "Idempotency-Key", "once"))
	repeat := get[Receipt](u, "PATCH "+record, overwrite, "Idempotency-Key", "once").Outcomes[0].Conflict
	has(string(repeat.Lost.Fields))
	has(u.ok("GET /v1/conflicts/north/"+repeat.ID, ""))
	u.ok("POST /v1/conflicts/north/"+repeat.ID+"/resolve", `{"keep":"lost"}`)
	has(u.ok("GET "+record, ""))
	has(u.ok("PATCH "+record, overwrite))
}
