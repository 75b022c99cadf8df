package office

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	checks "github.com/grouplog/grouplog/internal/data/rules"
	asked "github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

// retriedRequests writes the verdicts itself. The connector's tests have a real one.
func retriedRequests(u user) {
	rule := checks.Rule{Type: asked.Type, Name: asked.RuleName, Check: "old == null && new.author == user", Message: "It is final.", Requested: []string{"job"}}
	u.check(u.bed.Admin().Call(u.Context(), http.MethodPost, rulebook.Path, rule, nil))
	made := asked.Request{}.Next(time.Now(), "1")
	made.Edits = json.RawMessage(`[{"op":"add","type":"job","id":"1","fields":{"hours":1.50}}]`)
	const tables, retry = "/v1/tables/_requests-00/", "POST /v1/requests/_requests-00/r/retry"
	put := func(writer user, path string, body map[string]any) {
		text, err := json.Marshal(body)
		u.check(err)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) { // until the rule is in force
			if status, reply := writer.call("PUT "+tables+path, string(text)); status == http.StatusOK {
				return
			} else if time.Now().After(deadline) {
				u.Fatal(reply)
			}
		}
	}
	decide := func(id string, v asked.Verdict) {
		path := fmt.Sprint(asked.VerdictType, "/records/", asked.VerdictID(asked.Sender(made.Stream), id))
		put(u, path, map[string]any{"bytes": map[string][]byte{asked.SealedField: v.Seal(made.Key)}})
	}

	u.refused("404 not_found", retry, "")
	put(u.bed.user(u.T, "ana", everything, everything), asked.Type+"/records/r", map[string]any{"place": made.Place(), "fields": made})
	u.refused("409 impossible", retry, "")
	decide("r", asked.Verdict{Code: "P0001", Message: "No."})
	decide("r-2", asked.Verdict{})
	u.shows(`{"id":"r-2","state":"applied"}`, retry, "")
	for _, field := range []string{`"author":"ana"`, `"retried_by":"desk"`, `"hours":1.50`, `"request":"r"`} {
		u.shows(field, "GET "+tables+asked.Type+"/records/r-2", "")
	}
}
