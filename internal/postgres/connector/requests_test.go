package connector

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/internal/server/office"
)

// applyFunction is a customer's function. Version 1 of its app called the hours "time".
const applyFunction = `
CREATE TABLE timesheet (n serial PRIMARY KEY, author text, made timestamptz, request text, order_id int REFERENCES work_order DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION apply(id text, author text, made timestamptz, app_version text, edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE e jsonb;
BEGIN
  FOR e IN SELECT jsonb_array_elements(edits) LOOP
    UPDATE work_order o SET status = coalesce(e->'fields'->>'status', status),
      hours = hours + coalesce((e->'fields'->>CASE app_version WHEN '1' THEN 'time' ELSE 'hours' END)::numeric, 0) WHERE o.id = (e->>'id')::int;
    INSERT INTO timesheet (author, made, request, order_id) VALUES (author, made, id, (e->>'id')::int);
  END LOOP;
END $$;`

func (s *site) withRequests() *site {
	s.config.Requests = &mapping.Requests{Function: "apply", Connections: new(4)}
	return s
}

// technician makes requests with plain puts, and so can make any that the library would not.
type technician struct {
	*client.Client
	s            *site
	user, stream string
	version      string
	made         []request.Request // by number, from 1
	ids          []string
}

const home = request.RegionPrefix + "00"

func (s *site) technician(user string, read []string, needs ...client.Need) *technician {
	a := &technician{s: s, user: user, stream: rand.Text(), version: "2"}
	needs = append(needs, client.Need{Region: home, Type: request.VerdictType, Under: a.sender()})
	a.Client = s.tablet(user, append(read, home+"/"+request.VerdictType), []string{home + "/" + request.Type}, needs...)
	return a
}

func (a *technician) sender() string { return request.Sender(a.stream) }

var madeAt = time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)

// draft returns the next request, with one edit of an order.
func (a *technician) draft(order int, fields string) request.Request {
	key := make([]byte, request.KeySize)
	rand.Read(key)
	return request.Request{
		Format: request.Format, Author: a.user, Stream: a.stream, Number: int64(len(a.made) + 1), Made: madeAt, AppVersion: a.version, Key: key,
		Edits: fmt.Appendf(nil, `[{"op":"patch","type":"order","id":"%d","fields":%s}]`, order, fields),
	}
}

func requestPut(id string, r request.Request) client.Edit {
	text, _ := json.Marshal(r)
	var members map[string]json.RawMessage
	_ = json.Unmarshal(text, &members)
	fields := client.Fields{}
	for name, value := range members {
		fields[name] = value
	}
	return client.Put(client.Ref{Region: home, Type: request.Type, ID: id}, fields).At(r.Place()).Overwriting()
}

func (a *technician) queue(r request.Request) error {
	a.made, a.ids = append(a.made, r), append(a.ids, rand.Text())
	return a.Apply(requestPut(a.ids[len(a.ids)-1], r))
}

func (a *technician) ask(order int, fields string) {
	a.s.t.Helper()
	must(a.s.t, a.queue(a.draft(order, fields)))
}

// sealed returns the verdict on the request at this index, if the tablet has it.
func (a *technician) sealed(i int) []byte {
	r, err := a.Get(a.s.t.Context(), client.Ref{Region: home, Type: request.VerdictType, ID: request.VerdictID(a.sender(), a.ids[i])})
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	must(a.s.t, err)
	return r.Fields[request.SealedField].([]byte)
}

// verdicts syncs until every request has one.
func (a *technician) verdicts() (verdicts []request.Verdict) {
	a.s.t.Helper()
	for i := range a.made {
		var sealed []byte
		a.s.eventually("a verdict", func() bool {
			sealed = a.sealed(i)
			if sealed == nil {
				must(a.s.t, a.SyncRecords(a.s.t.Context()))
				sealed = a.sealed(i)
			}
			return sealed != nil
		})
		v, err := request.OpenVerdict(a.made[i].Key, sealed)
		must(a.s.t, err)
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (a *technician) wantCodes(want string) {
	a.s.t.Helper()
	var codes []string
	for _, v := range a.verdicts() {
		codes = append(codes, v.Code)
	}
	if got := strings.Join(codes, ","); got != want {
		a.s.t.Fatalf("the verdicts are %q, and should be %q", got, want)
	}
}

type markedOrder struct {
	hours string
	marks map[string]int64
}

// earlierMarks matches the lists beside the highest numbers. PostgreSQL sorts longer keys last.
var earlierMarks = regexp.MustCompile(`,"[^"]+<":\[[\d,]+\]`)

// markedOrders reads the field that the library hides, as of one moment.
func (s *site) markedOrders(c *client.Client) map[client.Ref]markedOrder {
	const query = "SELECT region, id, field_json(fields, 'hours'), coalesce(field_json(fields, ?), '{}') FROM records WHERE type = 'order'"
	rows, err := c.Query(s.t.Context(), query, request.MarksField)
	if err != nil {
		s.t.Error(err)
		return nil
	}
	defer rows.Close()
	orders := map[client.Ref]markedOrder{}
	for err == nil && rows.Next() {
		var region, id, marks string
		var order markedOrder
		err = rows.Scan(&region, &id, &order.hours, &marks)
		err = errors.Join(err, json.Unmarshal([]byte(earlierMarks.ReplaceAllString(marks, "")), &order.marks))
		orders[orderIn(region, id)] = order
	}
	if err := errors.Join(err, rows.Err()); err != nil {
		s.t.Error(err)
	}
	return orders
}

func TestOfflineRequestsToReassignedOrdersAllArriveInOrder(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+"INSERT INTO work_order (id, crew, contractor) SELECT n, 'x', true FROM generate_series(1, 100) n", utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", []string{"crew-x/*"}, client.Need{Region: "crew-x", Type: "order"})
	s.held(ana.Client)
	for n := range 300 {
		if n < 150 {
			ana.version = "1"
			ana.ask(1+n%100, `{"time":0.1}`)
		} else {
			ana.version = "2"
			ana.ask(1+n%100, `{"hours":0.1}`)
		}
	}
	s.sql("UPDATE work_order SET crew = 'y'")
	s.caughtUp()
	ana.wantCodes(strings.Repeat(",", 299))
	s.wantTexts("SELECT request FROM timesheet WHERE author = 'ana' AND made = '2026-01-02 03:04:05Z' ORDER BY n", ana.ids...)
	s.wantTexts("SELECT DISTINCT hours FROM work_order", "0.3")
	s.wantLines(s.held(ana.Client), nil)

	// The verdicts have come, so the rows are there with their marks.
	ben := s.tablet("ben", []string{"crew-y/*"}, nil, client.Need{Region: "crew-y", Type: "order"})
	s.wantLines(s.held(ben), s.texts(utilityRecords))
	if marks := s.markedOrders(ben)[orderIn("crew-y", 7)].marks; len(marks) != 1 || marks[ana.sender()] != 207 {
		t.Error("the marks are ", marks)
	}
	if report := s.check(); len(report.Drift) > 0 {
		t.Errorf("%+v", report)
	}
}

func TestABadRequestIsRefusedToItsAuthorAndStopsNoOther(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders+"UPDATE work_order SET phone = '555-0199'", utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	spoil := func(change func(*request.Request)) {
		r := ana.draft(1, `{"hours":100}`)
		change(&r)
		must(t, ana.queue(r))
	}
	ana.ask(1, `{"hours":1}`)
	ana.ask(1, `{"hours":100,"status":"lost"}`)
	spoil(func(r *request.Request) { r.After = ana.ids[:2] })
	ana.ask(99, `{"hours":100}`) // a deferred constraint refuses it
	ana.ask(1, `{"hours":100,"note":"\u0000"}`)
	spoil(func(r *request.Request) { r.Format++ })
	spoil(func(r *request.Request) { r.AppVersion = "\x00" })
	spoil(func(r *request.Request) { r.Edits = []byte(`{}`) })
	spoil(func(r *request.Request) {
		r.After, r.Made, r.Edits = ana.ids[:1], time.Time{}, ana.draft(1, `{"hours":2}`).Edits
	})
	must(t, ana.Apply(client.Put(client.Ref{Region: home, Type: request.Type, ID: "junk"}, client.Fields{"author": "ana", "number": "x"}).Overwriting()))
	ana.ask(1, `{"hours":4}`)
	ana.wantCodes(",23514,aborted,23503,22P05,malformed,malformed,malformed,,")
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "7")
	s.wantTexts("SELECT code FROM grouplog.request WHERE id = 'junk'", "malformed")
	s.awaitLog("request=" + ana.ids[1])

	if refusal := ana.verdicts()[1].Message; !strings.Contains(refusal, "work_order_status_check") || strings.Contains(refusal, "555") {
		t.Error("the refusal is ", refusal)
	}
	if _, err := request.OpenVerdict(ana.made[0].Key, ana.sealed(1)); err == nil || strings.Contains(string(ana.sealed(1)), "status") {
		t.Error("the refusal can be read without its key")
	}

	// A neighbour can neither ask in her name, nor change or delete what she has asked.
	ben := s.technician("ben", nil)
	must(t, ben.Apply(requestPut("forged", ana.draft(1, `{"hours":100}`))))
	must(t, ben.Apply(requestPut(ana.ids[0], ben.draft(1, `{"hours":100}`))))
	ben.ask(1, `{"hours":8}`)
	ben.wantCodes("")
	if problems, err := ben.Problems(); err != nil || len(problems) != 2 {
		t.Error(problems, err)
	}
	call := office.Call{Method: http.MethodDelete, Path: []string{"tables", home, request.Type, "records", ana.ids[0]}}
	wantError(t, s.office().Do(t.Context(), call, new(office.Receipt)), "cannot be changed")
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "15")
}

func TestARequestWaitsForALockAndForAMissingFunction(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	dispatcher := s.connect()
	defer disconnect(dispatcher)
	_, err := dispatcher.Exec(t.Context(), "BEGIN; UPDATE work_order SET crew = 'b' WHERE id = 2")
	must(t, err)
	ana.ask(1, `{"hours":1}`)
	ana.ask(2, `{"hours":1}`)
	must(t, ana.SyncRecords(t.Context()))
	s.awaitSQL("SELECT hours = 1 FROM work_order WHERE id = 1")
	_, err = dispatcher.Exec(t.Context(), "UPDATE work_order SET crew = 'b' WHERE id = 1; COMMIT") // with both in one transaction, a deadlock
	must(t, err)
	ana.wantCodes(",")

	s.sql("ALTER FUNCTION apply RENAME TO away")
	ana.ask(1, `{"hours":1}`)
	must(t, ana.SyncRecords(t.Context()))
	s.awaitSQL("SELECT cause LIKE 'function%does not exist' FROM grouplog.waiting")
	s.sql("ALTER FUNCTION away RENAME TO apply")
	ana.wantCodes(",,")
	s.wantTexts("SELECT sum(hours) FROM work_order", "3")
}

func TestRequestsOutliveRestoresOfBothSides(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init()
	b := s.backUpCluster()
	s.snapshotDatabase()
	r := s.run()
	ana := s.technician("ana", nil)
	for n := range 12 { // past 9, where numbers that were not padded would sort wrongly
		ana.ask(1, fmt.Sprintf(`{"hours":%d}`, n))
	}
	applied := strings.Repeat(",", 11)
	ana.wantCodes(applied)

	// The office corrects the hours. The tablet's replay to the restored cluster must not undo that.
	s.sql("UPDATE work_order SET hours = 3 WHERE id = 1")
	s.restoreCluster(b)
	s.wantStop(r, "resync")
	s.resync()
	r = s.run()
	ana.ask(1, `{"hours":0.5}`)
	ana.wantCodes(applied + ",")
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "3.5")

	// The restored database has a cursor of the earlier epoch, and so reads the requests' records.
	s.restoreDatabase()
	s.wantStop(r, "resync")
	s.resync()
	s.wantTexts("SELECT request FROM timesheet WHERE author = 'ana' ORDER BY n", ana.ids...)
	s.wantTexts("SELECT hours FROM work_order WHERE id = 1", "66.5")
	s.wantLines(s.records(), s.texts(utilityRecords))
}

func TestOldRequestsLeaveWithTheirVerdictsAndMarks(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init()
	r := s.run()
	orders := client.Need{Region: "north", Type: "order"}
	ana := s.technician("ana", []string{"north/*"}, orders)
	ana.ask(1, `{"hours":1}`)
	ana.ask(2, `{"hours":1}`)
	ana.wantCodes(",")
	r.stop()
	s.sql("UPDATE grouplog.request SET kept_until = now() WHERE number = 1")
	s.run()
	s.awaitSQL("SELECT kept_until IS NULL FROM grouplog.request WHERE number = 1")
	left := func() string {
		s.caughtUp()
		s.held(ana.Client)
		var requests office.Records
		must(t, s.office().Do(t.Context(), office.Call{Path: []string{"tables", home, request.Type, "records"}}, &requests))
		return fmt.Sprint(len(requests.Records), ana.sealed(0) != nil, ana.sealed(1) != nil, len(s.markedOrders(ana.Client)[orderIn("north", 1)].marks))
	}
	if got := left(); got != "1 false true 0" {
		t.Error("the requests, verdicts and marks are ", got)
	}

	// A tablet that has missed the verdict asks again, and gets the first one.
	must(t, ana.Apply(requestPut(ana.ids[0], ana.made[0])))
	ana.wantCodes(",")
	if got := left(); got != "2 true true 1" {
		t.Error("the requests, verdicts and marks are ", got)
	}
	s.wantTexts("SELECT sum(hours) FROM work_order", "2")
}

func TestAPhotoThatARequestNamesReachesTheNextCrew(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, crew text, photo jsonb); INSERT INTO t VALUES (1, 'x');
CREATE FUNCTION apply(text, text, timestamptz, text, edits jsonb) RETURNS void LANGUAGE sql AS $$ UPDATE t SET photo = edits->0->'fields'->'photo' $$`,
		strings.Replace(plain("photo"), `"'r'"`, "'crew'", 1))
	s.withRequests().init().run()
	ana := s.technician("ana", nil)
	file, err := ana.AddFile("pole.jpg", strings.NewReader("a leaning pole"))
	must(t, err)
	reference, _ := json.Marshal(file)
	ana.ask(1, fmt.Sprintf(`{"photo":%s}`, reference))
	must(t, ana.Sync(t.Context()))
	ana.wantCodes("")
	s.sql("UPDATE t SET crew = 'y'")
	s.caughtUp()
	ben := s.tablet("ben", []string{"y/*"}, nil, client.Need{Region: "y", Type: "t"})
	s.held(ben)
	s.awaitFile(ben, client.Ref{Region: "y", Type: "t", ID: "1"}, file)
}

func (s *site) awaitFile(c *client.Client, ref client.Ref, file client.File) {
	s.eventually("the file", func() bool {
		content, err := c.Fetch(s.t.Context(), ref, file)
		if client.Code(err) == "not_uploaded" { // the servers note references in the background
			return false
		}
		must(s.t, err)
		defer content.Close()
		return content.Size() == file.Size
	})
}

func TestARowsMarksAreReadAtTheSameMomentAsItsValues(t *testing.T) {
	s := newSite(t, applyFunction[strings.Index(applyFunction, "CREATE FUNCTION"):]+`CREATE TABLE t (id int PRIMARY KEY, v int, hours int); INSERT INTO t VALUES (1, 0, 0);
CREATE FUNCTION gate(id int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT pg_advisory_xact_lock_shared(id) IS NOT NULL'`, plain("v", "hours")+"where = 'gate(id)'")
	s.withRequests().init().run()
	s.caughtUp()
	gate := s.connect()
	defer disconnect(gate)
	_, err := gate.Exec(t.Context(), "SELECT pg_advisory_lock(1); UPDATE t SET v = 1")
	must(t, err)
	s.awaitSQL("SELECT count(*) > 0 FROM pg_locks WHERE objid = 1 AND NOT granted")
	_, err = gate.Exec(t.Context(), "BEGIN; UPDATE t SET hours = 2; INSERT INTO grouplog.mark VALUES ('1', 't', 'sender', 1); COMMIT; SELECT pg_advisory_unlock(1)")
	must(t, err)
	s.want(`r/t/1  {"hours":2,"v":1}`)
	var feed office.Feed
	must(t, s.office().Do(t.Context(), office.Call{Path: []string{"feed"}, Query: map[string]string{"type": "t"}}, &feed))
	for _, change := range feed.Changes {
		if fields := string(change.Fields); strings.Contains(fields, "sender") != strings.Contains(fields, `"hours":2`) {
			t.Error("one change has ", fields)
		}
	}
}

func TestARowNamesItsLastRequestsThoughAHigherNumberHasApplied(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+"INSERT INTO work_order (id, crew, contractor) VALUES (1, 'x', true)", utilityMapping)
	s.withRequests().init().run()
	ana := s.technician("ana", []string{"crew-x/*"}, client.Need{Region: "crew-x", Type: "order"})
	for i, number := range []int64{20, 30, 10} { // as from two copies of a running app
		r := ana.draft(1, `{"status":"open"}`)
		r.Number = number
		must(t, errors.Join(ana.Apply(requestPut(fmt.Sprint("request-", i), r)), ana.Sync(t.Context())))
		s.awaitSQL(fmt.Sprint("SELECT count(*) > ", i, " FROM grouplog.request WHERE code IS NULL"))
	}
	s.eventually("the row names all three", func() bool {
		must(t, ana.Sync(t.Context()))
		rows, err := ana.Query(t.Context(), "SELECT fields FROM records WHERE type = 'order'")
		must(t, err)
		defer rows.Close()
		var body []byte
		if rows.Next() {
			must(t, rows.Scan(&body))
		}
		must(t, rows.Err())
		return slices.Equal(request.MarksOf(body).Of(ana.sender()), []int64{30, 10, 20})
	})
}
