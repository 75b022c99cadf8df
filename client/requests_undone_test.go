package client_test

import (
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/rulebook"
)

// `tablets review` refuses as a rule does.
func TestAnAppliedRequestThatARestoredClusterRefusesIsAProblem(t *testing.T) {
	j, a := newJudge(t)
	restore := j.BackUp()
	a.apply(addHours(80)).sync()
	sent := j.requests()[0]
	j.publish(seventeen, "81", sent)
	j.decide(sent, "")
	a.sync().sync().wantProblems()

	j.Site = restore()
	rule := rules.Rule{Type: request.Type, Name: "postgres", Check: "false", Message: "no", Requested: []string{"order"}}
	must(t, j.Admin().Call(j.Ctx, http.MethodPost, rulebook.Path, rule, nil))
	config := j.user("ana")
	config.Dial = j.Dial
	a.as(config).sync().sync().want(seventeen, `problem p {"hours":1}`)
}

func TestAnOverdueRequestDoesNotPassTheReviewOfItsTablet(t *testing.T) {
	t.Parallel()
	for _, benComesFirst := range []bool{false, true} {
		j, a := startJudge(t)
		restore := j.BackUp("ana")
		a.apply(addHours(80)).sync()
		j.Site = restore()
		if benComesFirst { // so the store knows of the restore when it asks again
			a = a.as(j.user("ben"))
			must(t, a.Sync(t.Context()))
		}
		a.afterAMonth(j.user("ana")).sync().sync().want(seventeen, `problem p {"hours":1}`)
		if sent := j.requests(); len(sent) > 0 {
			t.Errorf("PostgreSQL is given %v", sent)
		}
	}
}
