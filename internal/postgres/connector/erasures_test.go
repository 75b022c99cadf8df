package connector

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/filesearch"
	"github.com/grouplog/grouplog/internal/server/erasures"
)

// erase returns once no token can read the values.
func (s *site) erase(order int, fields ...string) error {
	name := rand.Text()
	orders := []cluster.ErasureOrder{{Name: name, Region: "north", Type: "order", ID: fmt.Sprint(order), Fields: fields}}
	err := s.cluster.Admin().Call(s.t.Context(), http.MethodPost, cluster.ErasuresPath, orders, nil)
	for left := []string{name}; err == nil && len(left) > 0; {
		err = s.cluster.Admin().Call(s.t.Context(), http.MethodGet, erasures.AwaitPath, []string{name}, &left)
	}
	return err
}

// Numbers are in requests that have applied, have been refused, wait, have not been read, and come late.
func TestAnErasedRowsValuesLeaveItsRequests(t *testing.T) {
	const quoting = `CREATE FUNCTION quote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''call % first'', new.phone; END';
CREATE TRIGGER quote BEFORE UPDATE ON work_order FOR EACH ROW WHEN (new.hours > 100) EXECUTE FUNCTION quote();
ALTER TABLE timesheet DROP CONSTRAINT timesheet_order_id_fkey;
UPDATE work_order SET phone = '555-010' || id WHERE id <= 2;`
	s := newSite(t, utilitySchema+applyFunction+someOrders+quoting, utilityMapping)
	r := s.withRequests().init().run()
	folder, tablets := t.TempDir(), map[string]*client.Client{}
	for _, user := range []string{"ana", "ben", "cy", "di"} {
		tablets[user] = s.openTablet(filepath.Join(folder, user), s.tabletConfig(user, []string{"north/*"}, mayAsk), client.Need{Region: "north", Type: "order"})
		s.held(tablets[user])
	}
	correct := func(user string, also int) {
		must(t, tablets[user].Apply(
			client.Patch(orderIn("north", 1), client.Fields{"phone": "555-0198"}), client.Patch(orderIn("north", 2), client.Fields{"phone": "555-0199", "status": "onsite"}),
			client.Add(orderIn("north", also), client.Fields{"hours": 1})))
	}
	correct("ana", 3)
	s.addHours(tablets["ana"], 1, 200)
	if problems, _ := s.problemsOf(tablets["ana"]); len(problems) != 1 || problems[0].Message != "call 555-0101 first" {
		t.Fatal(problems)
	}
	wantError(t, s.erase(1), "first delete its row")
	wantError(t, s.erase(2, "phone"), "first set phone to NULL")

	dispatcher := s.connect()
	defer disconnect(dispatcher)
	_, err := dispatcher.Exec(t.Context(), "BEGIN; SELECT FROM work_order WHERE id = 4 FOR UPDATE")
	must(t, err)
	correct("ben", 4)
	must(t, tablets["ben"].SyncRecords(t.Context()))
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.waiting")
	correct("cy", 3)
	correct("di", 3)
	s.sql("DELETE FROM work_order WHERE id = 1; UPDATE work_order SET phone = NULL WHERE id = 2")
	s.eventually("the rows have been published", func() bool { return !strings.Contains(strings.Join(s.records(), ""), "555-0101") })
	r.stop()
	must(t, tablets["cy"].SyncRecords(t.Context()))
	must(t, s.erase(1))
	must(t, s.erase(2, "phone"))
	must(t, tablets["di"].SyncRecords(t.Context()))
	planted := map[string][]byte{"a number": []byte("555-01")}
	all := s.fetchAll(auth.Claims{Device: "clerk", Read: []string{"*/*"}})
	if text := slices.Concat(all.json.Bytes(), all.parts.Bytes(), all.models.Bytes()); bytes.Contains(text, planted["a number"]) || !bytes.Contains(text, []byte("onsite")) {
		t.Errorf("a token can read %s", all.json.String())
	}

	s.run()
	s.eventually("the connector has reported", func() bool {
		var listed []erasures.Status
		must(t, s.cluster.Admin().Call(t.Context(), http.MethodGet, cluster.ErasuresPath, nil, &listed))
		return !slices.ContainsFunc(listed, func(e erasures.Status) bool { return strings.Contains(strings.Join(e.Left, ""), "database") })
	})
	const kept = "SELECT r::text FROM grouplog.request r WHERE r::text LIKE '%555-01%' UNION SELECT w::text FROM grouplog.waiting w WHERE w::text LIKE '%555-01%'"
	s.wantTexts(kept)
	_, err = dispatcher.Exec(t.Context(), "COMMIT")
	must(t, err)
	s.awaitSQL("SELECT sum(hours) = 4 FROM work_order")
	s.wantTexts(kept)
	s.wantTexts("SELECT author FROM timesheet WHERE order_id = 1", "ana")
	for user, c := range tablets {
		if problems, _ := s.problemsOf(c); len(problems) != map[string]int{"ana": 1}[user] {
			t.Errorf("%s has %v", user, problems)
		}
	}
	if left := filesearch.InFiles(t, folder, planted); len(left) > 0 {
		t.Errorf("%d of the tablets' files have a number", len(left))
	}

	must(t, tablets["ana"].Apply(client.Patch(orderIn("north", 2), client.Fields{"phone": "555-0200"})))
	s.held(tablets["ana"])
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.request WHERE edits->0->'fields'->>'phone' = '555-0200'")
}

func TestARequestThatHasWaitedThroughAnErasureBringsNoValueBack(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	r := s.withRequests().init().run()
	ana := s.openTablet(filepath.Join(t.TempDir(), "ana"), s.tabletConfig("ana", []string{"north/*"}, mayAsk), client.Need{Region: "north", Type: "order"})
	s.held(ana)
	s.sql("UPDATE work_order SET phone = NULL WHERE id = 2")
	s.eventually("the row has been published", func() bool { return s.erase(2, "phone") == nil })
	s.held(ana)
	dispatcher := s.connect()
	defer disconnect(dispatcher)
	_, err := dispatcher.Exec(t.Context(), "BEGIN; SELECT FROM work_order WHERE id = 2 FOR UPDATE")
	must(t, err)
	must(t, ana.Apply(client.Patch(orderIn("north", 2), client.Fields{"phone": "555-0199", "status": "onsite"})))
	must(t, ana.SyncRecords(t.Context()))
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.waiting w WHERE w::text LIKE '%555-0199%'")
	r.stop()
	s.eventually("it is erased", func() bool { return s.erase(2, "phone") == nil })
	_, err = dispatcher.Exec(t.Context(), "COMMIT")
	must(t, err)
	s.run()
	s.awaitSQL("SELECT status = 'onsite' FROM work_order WHERE id = 2")
	s.wantTexts("SELECT phone FROM work_order WHERE phone = '555-0199'")
}
