package connector

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
)

var northsOrders = client.Need{Region: "north", Type: "order"}

func TestAListedRequestCountsOnceIfItsUserRetriesItAndTheOfficeAppliesIt(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	review := func() (err error) {
		var list office.RefusedList
		must(t, s.office().Do(t.Context(), office.Call{Path: []string{"refused"}}, &list))
		apply := office.Call{Method: http.MethodPost, Path: []string{"refused", list.Refused[0].Region, list.Refused[0].ID, "apply"}}
		apply.Key = rand.Text()
		var first, again office.Receipt
		s.eventually("the verdict", func() bool {
			err = s.office().Do(t.Context(), apply, &first)
			return !strings.Contains(fmt.Sprint(err), "has yet to answer")
		})
		if err == nil && (s.office().Do(t.Context(), apply, &again) != nil || !reflect.DeepEqual(first, again)) {
			t.Errorf("the review got %+v, and its repeat %+v", first, again)
		}
		return err
	}
	// listed has a request with so many equal adds forbidden, and returns its tablet with a better token.
	listed := func(order, adds int) (*client.Client, []client.Problem) {
		store := s.tabletPath()
		ana := s.openTablet(store, s.tabletConfig("ana", []string{"north/*"}, []string{"north/*"}), northsOrders)
		s.held(ana)
		must(t, ana.Apply(slices.Repeat([]client.Edit{client.Add(orderIn("north", order), client.Fields{"hours": 8})}, adds)...))
		problems, _ := s.problemsOf(ana)
		must(t, ana.Close())
		return s.openTablet(store, s.tabletConfig("ana", []string{"north/*"}, mayAsk), northsOrders), problems
	}

	ana, problems := listed(1, 1)
	must(t, ana.Resolve(problems[0].ID, problems[0].Edit))
	s.problemsOf(ana)
	must(t, review())

	ana, problems = listed(2, 1)
	must(t, review())
	must(t, ana.Resolve(problems[0].ID, problems[0].Edit))
	if _, codes := s.problemsOf(ana); codes != "" {
		t.Error("the problems are ", codes)
	}

	// The office cannot apply the rest of a request, but its user can.
	ana, problems = listed(3, 2)
	must(t, ana.Resolve(problems[1].ID, problems[1].Edit))
	s.problemsOf(ana)
	wantError(t, review(), "applied already")
	wantError(t, review(), "applied already")
	must(t, ana.Resolve(problems[0].ID, problems[0].Edit))
	s.problemsOf(ana)
	s.wantTexts("SELECT hours FROM work_order ORDER BY id", "8", "8", "16", "0")
}

// refusedOnce returns the problem of 8 hours that PostgreSQL would now take.
func (s *site) refusedOnce(c *client.Client, order int) client.Problem {
	s.sql("ALTER TABLE work_order ADD CONSTRAINT budget CHECK (hours < 5) NOT VALID")
	s.addHours(c, order, 8)
	problems, _ := s.problemsOf(c)
	s.sql("ALTER TABLE work_order DROP CONSTRAINT budget")
	return problems[0]
}

func TestARequestThatTwoCopiesOfAStoreRetryCountsOnce(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	first, second, config := s.tabletPath(), s.tabletPath(), s.tabletConfig("ana", []string{"north/*"}, mayAsk)
	ana := s.openTablet(first, config, northsOrders)
	s.held(ana)
	problem := s.refusedOnce(ana, 1)
	must(t, ana.Close())
	must(t, os.CopyFS(filepath.Dir(second), os.DirFS(filepath.Dir(first))))
	for _, store := range []string{first, second} {
		ana = s.openTablet(store, config, northsOrders)
		s.addHours(ana, 2, 0) // so that the copy has found out what it is
		must(t, ana.Resolve(problem.ID, problem.Edit))
		s.problemsOf(ana)
	}
	s.wantTexts("SELECT sum(hours) FROM work_order", "8")
}

func TestARequestThatTwoCopiesOfAStoreRetryShowsOnceBeforeItsVerdict(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	r := s.withRequests().init().run()
	first, second, config := s.tabletPath(), s.tabletPath(), s.tabletConfig("ana", []string{"north/*"}, mayAsk)
	ana := s.openTablet(first, config, northsOrders)
	s.held(ana)
	problem := s.refusedOnce(ana, 1)
	must(t, ana.Close())
	must(t, os.CopyFS(filepath.Dir(second), os.DirFS(filepath.Dir(first))))
	ana = s.openTablet(first, config, northsOrders)
	must(t, ana.Resolve(problem.ID, problem.Edit))
	s.problemsOf(ana)
	r.stop()

	ana = s.openTablet(second, config, northsOrders)
	s.held(ana)
	must(t, ana.Resolve(problem.ID, problem.Edit))
	if shown := s.held(ana)[0]; !strings.Contains(shown, `"hours":8`) {
		t.Error(shown)
	}

	s.init().sql("UPDATE grouplog.request SET kept_until = now()")
	s.run()
	s.awaitSQL("SELECT count(kept_until) = 0 FROM grouplog.request")
	s.wantTexts("SELECT count(*) FROM grouplog.mark", "0")
}

func TestARefusalStandsWhenBothSidesAreRestored(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().snapshotDatabase()
	b, r, ana := s.backUpCluster(), s.run(), s.crewMember("ana", "north")
	retried := s.refusedOnce(ana, 1)
	must(t, ana.Resolve(retried.ID, retried.Edit))
	s.problemsOf(ana)
	must(t, ana.Resolve(s.refusedOnce(ana, 2).ID))
	r.stop()
	s.restoreDatabase()
	s.restoreCluster(b)
	s.resync()
	s.run()
	if _, codes := s.problemsOf(ana); codes != "" {
		t.Error("the problems are ", codes)
	}
	s.wantTexts("SELECT hours FROM work_order ORDER BY id", "8", "0", "0", "0")
}

func TestARestoreRevivesNoRequestOnceTheConnectorIsRemoved(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	ana := s.withRequests().init().crewMember("ana", "north")
	s.addHours(ana, 1, 8)
	s.init().held(ana)
	must(t, s.connector().Remove(t.Context(), s.cluster.Admin()))
	put := office.Call{Method: http.MethodPut, Path: []string{"tables", "north", "order", "records", "1"}, Body: json.RawMessage(`{"fields":{"hours":8}}`)}
	s.eventually("the rule to go", func() bool { return s.office().Do(t.Context(), put, new(office.Receipt)) == nil })
	s.restoreCluster(s.backUpCluster())
	s.held(ana)
	if shown := s.held(ana)[0]; !strings.HasSuffix(shown, `{"hours":8}`) {
		t.Error(shown)
	}
}

func TestARetryOfARequestAppliesWhatIsLeftAndItsReviewNothingMore(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	reviewAll := func() {
		var list office.RefusedList
		must(t, s.office().Do(t.Context(), office.Call{Path: []string{"refused"}}, &list))
		for _, item := range list.Refused {
			apply := office.Call{Method: http.MethodPost, Path: []string{"refused", item.Region, item.ID, "apply"}}
			s.eventually("the verdict", func() bool { return s.office().Do(t.Context(), apply, new(office.Receipt)) == nil })
		}
	}
	store, order := s.tabletPath(), orderIn("north", 1)
	ana := s.openTablet(store, s.tabletConfig("ana", []string{"north/*"}, []string{"north/*"}), northsOrders)
	s.held(ana)
	must(t, ana.Apply(client.Add(order, client.Fields{"hours": 5})))
	s.held(ana)
	reviewAll()
	problems, err := ana.Problems()
	must(t, err)
	must(t, ana.Resolve(problems[0].ID, problems[0].Edit, client.Patch(order, client.Fields{"status": "onsite"})))
	retryAll := func(want string) {
		problems, codes := s.problemsOf(ana)
		if codes != want {
			t.Fatalf("got the problems %q, want %q", codes, want)
		}
		for _, p := range problems {
			must(t, ana.Resolve(p.ID, p.Edit))
		}
	}
	must(t, ana.Close())
	ana = s.openTablet(store, s.tabletConfig("ana", []string{"north/*"}, mayAsk), northsOrders)
	retryAll("repeated,aborted")

	// That retry is forbidden and listed, and the next applies.
	must(t, ana.Close())
	ana = s.openTablet(store, s.tabletConfig("ana", []string{"north/*"}, []string{"north/*"}), northsOrders)
	retryAll("forbidden")
	must(t, ana.Close())
	ana = s.openTablet(store, s.tabletConfig("ana", []string{"north/*"}, mayAsk), northsOrders)
	retryAll("")
	s.wantTexts("SELECT status || hours FROM work_order WHERE id = 1", "onsite5")
	s.sql("UPDATE work_order SET status = 'open'")
	reviewAll()
	s.wantTexts("SELECT status || hours FROM work_order WHERE id = 1", "open5")
}
