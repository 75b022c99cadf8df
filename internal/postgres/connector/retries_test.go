package connector

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/office"
)

// retryCall is for the request that was refused last, or that many refusals earlier.
func (s *site) retryCall(back string) office.Call {
	s.t.Helper()
	name := s.texts("SELECT region || ' ' || id FROM grouplog.request WHERE code IS NOT NULL ORDER BY turn DESC LIMIT 1 OFFSET " + back)[0]
	region, id, _ := strings.Cut(name, " ")
	return office.Call{Method: http.MethodPost, Path: []string{"requests", region, id, "retry"}}
}

// retry waits for the verdict, and returns its code.
func (s *site) retry(call office.Call) string {
	s.t.Helper()
	s.caughtUp()
	var retry office.Retry
	must(s.t, s.office().Do(s.t.Context(), call, &retry))
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.request WHERE id = '" + retry.ID + "'")
	code := s.texts("SELECT coalesce(code, '') FROM grouplog.request WHERE id = '" + retry.ID + "'")[0]
	if retry.State != office.RetryWaiting && (retry.Code != code || (retry.State == office.RetryApplied) != (code == "")) {
		s.t.Errorf("the office is told %+v of the verdict %q", retry, code)
	}
	return code
}

func (s *site) wantRetry(call office.Call, want string) {
	s.t.Helper()
	if code := s.retry(call); code != want {
		s.t.Fatalf("the retry has the code %q, and should have %q", code, want)
	}
}

func TestARefusedRequestCountsOnceWhoeverRunsItAgain(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().snapshotDatabase()
	r, ana := s.run(), s.crewMember("ana", "north")
	resolve := func(p client.Problem) {
		must(t, ana.Resolve(p.ID, p.Edit))
		if _, codes := s.problemsOf(ana); codes != "" {
			t.Fatal("the problems are ", codes)
		}
	}

	problem := s.refusedOnce(ana, 1)
	s.wantRetry(s.retryCall("0"), "")
	s.wantRetry(s.retryCall("0"), "")
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "8")
	resolve(problem)

	resolve(s.refusedOnce(ana, 2))
	s.wantRetry(s.retryCall("0"), "")

	// The office fails once, and then names that try. Two clerks and the tablet come at once.
	problem = s.refusedOnce(ana, 3)
	s.sql("ALTER TABLE work_order ADD CONSTRAINT budget CHECK (hours < 5) NOT VALID")
	s.wantRetry(s.retryCall("0"), "23514")
	s.sql("ALTER TABLE work_order DROP CONSTRAINT budget")
	s.caughtUp()
	var clerks sync.WaitGroup
	for _, name := range []string{"cy", "di"} {
		clerk, call := office.NewClient(s.access(name)), s.retryCall("0")
		defer clerk.Close()
		clerks.Go(func() {
			if err := clerk.Do(t.Context(), call, new(office.Retry)); err != nil {
				t.Error(err)
			}
		})
	}
	resolve(problem)
	clerks.Wait()
	s.wantNoDrift()

	const booked = "SELECT author || order_id FROM timesheet ORDER BY n"
	s.wantTexts(booked, "ana1", "ana2", "ana3")
	s.wantTexts("SELECT author || ' ' || replace(retried_by, 'di', 'cy') FROM grouplog.request WHERE retried_by IS NOT NULL ORDER BY turn", "ana office", "ana office", "ana office", "ana cy")
	s.held(ana)
	s.wantLines(s.held(ana), slices.DeleteFunc(s.texts(utilityRecords), func(line string) bool { return !strings.HasPrefix(line, "north/order") }))
	var audit []admin.AuditEntry
	must(t, s.cluster.Admin().Call(t.Context(), http.MethodGet, "/admin/v1/audit?last=100", nil, &audit))
	if n := len(slices.DeleteFunc(audit, func(e admin.AuditEntry) bool { return !strings.HasSuffix(e.Action, "/retry") || e.Who == "" })); n != 4 {
		t.Errorf("the audit log has %d retries", n)
	}

	r.stop()
	s.restoreDatabase()
	s.resync()
	s.wantTexts(booked, "ana1", "ana2", "ana3")
}

func TestTheOfficeRunsARequestAgainAfterTheOneThatItDependsOn(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders+"ALTER TABLE work_order ADD CONSTRAINT budget CHECK (hours < 5)", utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	ana.ask(1, `{"hours":8}`)
	second := ana.draft(2, `{"hours":1}`)
	second.After = ana.ids[:1]
	must(t, ana.queue(second))
	ana.wantCodes("23514,aborted")
	first, dependent := s.retryCall("1"), s.retryCall("0")
	s.sql("ALTER TABLE work_order DROP CONSTRAINT budget")
	s.wantRetry(dependent, request.CodeAborted)
	s.wantRetry(first, "")
	s.wantRetry(dependent, "")
	s.wantTexts("SELECT order_id FROM timesheet ORDER BY n", "1", "2")
}

func TestOnlyTheOfficeRetriesAndOnlyARefusal(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	ana.ask(1, `{"hours":1}`)
	ana.ask(1, `{"status":"lost"}`)
	ana.wantCodes(",23514")
	try := func(c *office.Client, id string) error {
		return c.Do(t.Context(), office.Call{Method: http.MethodPost, Path: []string{"requests", home, id, "retry"}}, new(office.Retry))
	}
	wantError(t, try(s.office(), ana.ids[0]), "has not refused")
	wantError(t, try(s.office(), "none"), "no such request")
	for _, claims := range []auth.Claims{{Device: "tablet", Read: []string{"north/*"}, Write: mayAsk}, {Device: "viewer", Read: []string{auth.Everything}}} {
		c := office.NewClient(s.accessWith(claims))
		wantError(t, try(c, ana.ids[1]), "must read and write")
		c.Close()
	}

	forged := ana.draft(1, `{"hours":1}`)
	forged.RetriedBy = "boss"
	must(t, ana.Apply(requestPut("forged", forged)))
	if problems, _ := s.problemsOf(ana.Client); len(problems) != 1 || !strings.Contains(problems[0].Message, "who has retried") {
		t.Error("the problems are ", problems)
	}

	s.sql("UPDATE grouplog.feed SET known_from = now()")
	ana.ask(1, `{"hours":2}`)
	ana.wantCodes(",23514," + request.CodeUnknown)
	s.sql("UPDATE grouplog.feed SET known_from = NULL")
	wantError(t, try(s.office(), ana.ids[2]), "may have applied already")
	forced := s.retryCall("0")
	forced.Query = map[string]string{"force": "1"}
	s.wantRetry(forced, "")
	s.wantTexts("SELECT sum(hours) FROM work_order", "3")
}

func TestARetriedRequestKeepsItsAuthorsRightsToFilesAndConditions(t *testing.T) {
	s := newSite(t, filesSchema, filesMapping)
	s.withRequests().init().run()
	ana, deal := s.tablet("ana", []string{"legal/*"}, []string{"legal/*"}), client.Ref{Region: "legal", Type: "deal", ID: "1"}
	contract, err := ana.AddFile("contract.pdf", strings.NewReader("the rates"))
	must(t, err)
	must(t, ana.Apply(client.Put(deal, client.Fields{"contract": contract})))
	must(t, ana.Sync(t.Context()))
	crew := client.Ref{Region: "crew", Type: "t", ID: "1"}
	ben := s.tablet("ben", []string{"crew/*"}, mayAsk, client.Need{Region: "crew", Type: "t"})
	s.held(ben)
	refuse := func(fields client.Fields) {
		s.sql("ALTER TABLE t ADD CONSTRAINT frozen CHECK (false) NOT VALID")
		must(t, ben.Apply(client.Patch(crew, fields)))
		must(t, ben.Sync(t.Context()))
		s.problemsOf(ben)
		s.sql("ALTER TABLE t DROP CONSTRAINT frozen")
	}
	refuse(client.Fields{"photo": contract})
	s.wantRetry(s.retryCall("0"), "")
	s.caughtUp()
	if _, err := ben.Fetch(t.Context(), crew, contract); client.Code(err) != "not_uploaded" {
		t.Error("the fetch of the hidden file ends with ", err)
	}

	own, err := ben.AddFile("pole.jpg", strings.NewReader("his own"))
	must(t, err)
	refuse(client.Fields{"photo": own})
	s.wantRetry(s.retryCall("0"), "")
	s.awaitFile(s.tablet("cy", []string{"staff/*"}, nil), client.Ref{Region: "staff", Type: "t", ID: "1"}, own)

	guesser := s.technician("di", []string{"crew/*"})
	guess := guesser.draft(1, "{}")
	guess.Author, guess.Edits = "", json.RawMessage(`[{"op":"patch","region":"crew","type":"t","id":"1","fields":{},"require":{"contract":null}}]`)
	must(t, guesser.queue(guess))
	guesser.wantCodes(request.CodeForbidden)
	forced := s.retryCall("0")
	forced.Query = map[string]string{"force": "1"}
	s.wantRetry(forced, request.CodeForbidden)
}
