package office

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	cel "github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

func refusedEdits(u user) {
	const at = " /v1/tables/ruled/permit/records/"
	crew, outsider := u.bed.user(u.T, "crew", everything, everything), u.bed.user(u.T, "outsider", []string{"other/*"}, []string{"other/*"})
	u.ok("PUT"+at+"1", `{"fields":{"price":10}}`)
	u.ok("PUT"+at+"2", `{"fields":{"price":"ten"}}`)

	rule := cel.Rule{Type: "permit", Name: "price", Check: `new.price >= 5 && region != "closed" || user == "desk"`, Message: "Too cheap."}
	trial, err := rulebook.TryRule(u.Context(), u.bed.Admin().At(u.bed.Addrs()[u.node]), rulebook.Trial{Rule: rule})
	u.check(err)
	if trial.Records != 2 || trial.Edits != 1 || trial.Deletes != 2 || trial.Examples[0].ID != "2" {
		u.Errorf("the dry run gave %+v", trial)
	}
	u.check(u.bed.Admin().Call(u.Context(), http.MethodPost, rulebook.Path, rule, nil))
	// Every leader has it once this much time has passed, and nearly always at once.
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		late := time.Now().After(deadline)
		first, _ := crew.call("PUT"+at+"3", `{"fields":{"price":1}}`)
		second, _ := crew.call("PUT /v1/tables/closed/permit/records/3", fmt.Sprintf(`{"fields":{"price":%d}}`, time.Now().UnixNano()))
		if first == http.StatusConflict && second == http.StatusConflict {
			break
		}
		if late {
			u.Fatal("the rule is not in force")
		}
		u.ok("DELETE"+at+"3", "")
	}
	for _, r := range get[RefusedList](u, "GET /v1/refused?type=permit", "").Refused {
		for range 2 { // as after a lost reply
			u.ok("DELETE /v1/refused/"+r.Region+"/"+r.ID, "", "Idempotency-Key", r.ID)
		}
	}

	if reply := crew.refused("409 rule", "PATCH"+at+"1", `{"fields":{"price":1}}`); !strings.Contains(reply, "Too cheap.") {
		u.Error(reply)
	}
	crew.refused("409 rule", "DELETE"+at+"2", "")
	crew.refused("409 rule", "POST"+at+"1/move", `{"to":"closed"}`)
	for range 2 {
		outsider.refused("403 forbidden", "POST /v1/uploads", `{"region":"ruled","sequence":1,"edits":[{"op":"add","type":"permit","id":"1","fields":{"price":2}}]}`)
	}
	u.shows(`"price":10`, "GET"+at+"1", "")
	outsider.shows(`"refused":[]`, "GET /v1/refused", "")

	var list []Refused
	var got []string
	for after := ""; ; {
		page := get[RefusedList](u, "GET /v1/refused?type=permit&limit=1&after="+after, "")
		list, after = append(list, page.Refused...), page.Next
		if after == "" {
			break
		}
	}
	for _, r := range list {
		got = append(got, fmt.Sprint(r.Reason.Code, " ", r.Author, " ", r.Edits[0].Op, " ", r.Edits[0].Summary()))
	}
	if want := `rule crew patch {"price":1}; rule crew delete {}; rule crew move {}; forbidden outsider add {"price":2}`; strings.Join(got, "; ") != want {
		u.Fatalf("got %q", got)
	}
	path := func(i int) string { return " /v1/refused/ruled/" + list[i].ID }
	crew.refused("409 rule", "POST"+path(0)+"/apply", "")
	outsider.refused("404 not_found", "POST"+path(0)+"/apply", "")
	u.ok("POST"+path(0)+"/apply", "")
	u.ok("POST"+path(3)+"/apply", "")
	u.refused("404 not_found", "POST"+path(3)+"/apply", "")
	u.ok("DELETE"+path(1), "")
	u.ok("POST"+path(2)+"/apply", "")
	u.shows(`"price":3`, "GET /v1/tables/closed/permit/records/1", "")
	u.shows(`"price":"ten"`, "GET"+at+"2", "")
	u.shows(`"refused":[]`, "GET /v1/refused?type=permit", "")
}
