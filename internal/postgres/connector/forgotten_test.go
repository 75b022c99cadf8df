package connector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/office"
)

const history = "SELECT author || ' ' || request FROM timesheet ORDER BY n"

// takeTurns has three tablets make requests in an order that no listing gives, and returns it.
func (s *site) takeTurns() []string {
	crew := []*client.Client{s.crewMember("ana", "north"), s.crewMember("ben", "north"), s.crewMember("cy", "north")}
	before := len(s.texts(history))
	for i, who := range []int{0, 1, 2, 1, 0, 2, 0} {
		s.addHours(crew[who], 1+i%4, 1)
		s.awaitSQL(fmt.Sprint("SELECT count(*) > ", before+i, " FROM timesheet"))
	}
	s.check()
	return s.texts(history)
}

func TestAReplayKeepsTheOrderOfTheFirstVerdicts(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().snapshotDatabase()
	r := s.run()
	// The first to arrive is the last to apply.
	s.sql("INSERT INTO work_order (id, district) VALUES (5, 'north')")
	dispatcher := s.lock(5)
	s.addHours(s.crewMember("di", "north"), 5, 1)
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.waiting")
	s.addHours(s.crewMember("ed", "north"), 1, 1)
	s.awaitSQL("SELECT count(*) = 1 FROM timesheet")
	dispatcher()
	s.awaitSQL("SELECT count(*) = 2 FROM timesheet")
	want := s.takeTurns()
	r.stop()
	for range 2 {
		s.restoreDatabase()
		s.sql("INSERT INTO work_order (id, district) VALUES (5, 'north')")
		s.resync()
		s.wantTexts(history, want...)
	}
}

// lock holds an order, until the function that it returns is called.
func (s *site) lock(order int) (free func()) {
	conn := s.connect()
	s.t.Cleanup(func() { disconnect(conn) })
	_, err := conn.Exec(s.t.Context(), fmt.Sprint("BEGIN; SELECT FROM work_order WHERE id = ", order, " FOR UPDATE"))
	must(s.t, err)
	return func() { disconnect(conn) }
}

func TestTheConnectorFinishesAnInterruptedReplayAsResyncWould(t *testing.T) {
	const gate = `CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(new.id); RETURN new; END';
CREATE TRIGGER gate BEFORE UPDATE ON work_order FOR EACH ROW EXECUTE FUNCTION gate()`
	s := newSite(t, utilitySchema+applyFunction+someOrders+gate, utilityMapping)
	s.withRequests().init().snapshotDatabase()
	r, di := s.run(), s.crewMember("di", "north")
	s.addHours(di, 2, 1)
	s.check()
	s.sql("ALTER TABLE work_order ADD CHECK (hours < 8)")
	s.addHours(di, 1, 9)
	want := s.takeTurns()
	r.stop()
	s.restoreDatabase()

	holder := s.connect()
	defer disconnect(holder)
	_, err := holder.Exec(t.Context(), "SELECT pg_advisory_lock(2)")
	must(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		_, err := s.connector().Resync(ctx, s.cluster.Admin())
		ended <- err
	}()
	s.awaitSQL("SELECT count(*) > 0 FROM grouplog.waiting")
	interrupt()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	r = s.run()
	s.eventually("the connector to begin", func() bool { return r.metric("active") == "1" })
	disconnect(holder)
	s.check()
	s.wantTexts(history, want...)
}

func TestADatabaseThatHasLostItsRecordOfRequestsAsksWhetherItsRowsHaveThem(t *testing.T) {
	for answer, hours := range map[OldRequests]string{KeepOldRequests: "8", ApplyOldRequests: "10"} {
		t.Run(string(answer), func(t *testing.T) {
			s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
			ana, want := s.withRequests().init().crewMember("ana", "north"), "23503"
			must(t, ana.Apply(client.Add(orderIn("north", 99), client.Fields{"hours": 1})))
			s.addHours(ana, 1, 8)
			s.init()
			ben := s.crewMember("ben", "north")
			s.addHours(ben, 1, 2) // it gets no verdict
			s.dropSlot()
			s.sql("DROP PUBLICATION grouplog; DROP SCHEMA grouplog CASCADE; INSERT INTO work_order VALUES (99)")
			if answer == ApplyOldRequests {
				s.sql("UPDATE work_order SET hours = 0")
			} else {
				want += request.CodeUnknown
			}

			c := s.connector()
			_, err := c.Resync(t.Context(), s.cluster.Admin())
			wantError(t, err, "--old-requests")
			c.OldRequests = answer
			_, err = c.Resync(t.Context(), s.cluster.Admin())
			must(t, err)
			s.run()
			_, hers := s.problemsOf(ana)
			if _, his := s.problemsOf(ben); hers+his != want {
				t.Error(hers, his)
			}
			s.wantTexts("SELECT sum(hours) FROM work_order", hours)
			s.wantLines(s.held(ana), s.texts(utilityRecords+" AND line LIKE '%/order/%'"))

			// A tablet that has been away for weeks sends a request again that has left the cluster.
			cy := s.technician("cy", nil)
			old := cy.draft(1, `{"hours":100}`)
			old.Made = time.Now().Add(-40 * 24 * time.Hour)
			must(t, cy.queue(old))
			cy.wantCodes(request.CodeUnknown)
		})
	}
}

func TestEveryRequestIsAnsweredWhenRequestsEnd(t *testing.T) {
	for how, end := range map[string]func(*site){
		"by init": func(s *site) {
			s.config.Requests = nil
			s.sql("DROP FUNCTION apply")
			s.init().init().run()
			s.check()
		},
		"by remove": func(s *site) {
			must(s.t, s.connector().Remove(s.t.Context(), s.cluster.Admin()))
			s.wantTexts("SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication")
		},
	} {
		t.Run(how, func(t *testing.T) {
			s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
			ana, ben := s.withRequests().init().crewMember("ana", "north"), s.crewMember("ben", "north")
			must(t, ana.Apply(client.Patch(orderIn("north", 1), client.Fields{"status": "lost"})))
			s.addHours(ana, 1, 8)
			s.init() // she is offline by now
			s.addHours(ben, 1, 2)
			must(t, ben.Apply(client.Add(orderIn("north", 1), client.Fields{"hours": 4})))
			end(s)
			for tablet, want := range map[*client.Client]int{ana: 1, ben: 2} {
				s.held(tablet)
				s.wantLines(s.held(tablet), s.texts(utilityRecords+" AND line LIKE '%/order/%'"))
				if problems, err := tablet.Problems(); err != nil || len(problems) != want {
					t.Error(problems, err)
				}
			}
			s.wantTexts("SELECT sum(hours) FROM work_order", "8")
		})
	}
}

func TestRemoveDropsTheSlotOfAConnectorThatCannotPublish(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction, utilityMapping).withRequests().init()
	s.sql("DROP TABLE step")
	wantError(t, s.connector().Remove(t.Context(), s.cluster.Admin()), "could not publish")
	s.wantTexts("SELECT slot_name FROM pg_replication_slots")
}

func TestAReplayAsksBeforeItRefusesARequestThatHadApplied(t *testing.T) {
	const dispatch = "INSERT INTO work_order (id, district) VALUES (5, 'north')"
	s := newSite(t, utilitySchema+applyFunction, utilityMapping)
	s.withRequests().init().snapshotDatabase()
	s.sql(dispatch)
	s.addHours(s.crewMember("ana", "north"), 5, 8)
	published := s.init().records()

	s.restoreDatabase()
	_, err := s.connector().Resync(t.Context(), s.cluster.Admin())
	wantError(t, err, "--accept-refusals")
	s.wantStop(s.run(), "--accept-refusals")
	s.wantLines(s.records(), published)
	s.sql(dispatch)
	s.resync()
	s.wantTexts("SELECT hours FROM work_order", "8")

	s.restoreDatabase()
	c := s.connector()
	c.AcceptRefusals = true
	_, err = c.Resync(t.Context(), s.cluster.Admin())
	must(t, err)
	s.wantTexts("SELECT code FROM grouplog.request", "23503")
}

func TestResyncAsksIfTheDatabaseLacksRequestsThatHaveExpired(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init()
	ana := s.crewMember("ana", "north")
	expireAll := func() {
		s.init().sql("UPDATE grouplog.request SET kept_until = now() WHERE kept_until IS NOT NULL")
		r := s.run()
		s.awaitSQL("SELECT count(kept_until) = 0 FROM grouplog.request")
		r.stop()
		must(t, s.cluster.Admin().Call(t.Context(), "POST", "/admin/v1/trim", map[string]time.Time{"before": time.Now()}, nil))
	}
	s.addHours(ana, 1, 2)
	s.init().snapshotDatabase()
	expireAll()
	s.restoreDatabase()
	s.resync() // the backup has that request

	s.addHours(ana, 1, 8)
	expireAll()
	published := s.init().records()
	s.restoreDatabase()
	for range 2 {
		_, err := s.connector().Resync(t.Context(), s.cluster.Admin())
		wantError(t, err, "--accept-lost-requests")
	}
	s.wantStop(s.run(), "resync")
	s.wantLines(s.records(), published)

	c := s.connector()
	c.AcceptLostRequests = true
	_, err := c.Resync(t.Context(), s.cluster.Admin())
	must(t, err)
	s.resync() // the answer stands
	s.wantTexts("SELECT sum(hours) FROM work_order", "2")
}

func TestAReplayChecksTheConditionsOfARequestWithoutAVerdict(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
	s.withRequests().init().snapshotDatabase()
	ana := s.technician("ana", []string{"north/*"})
	guess := ana.draft(1, "{}")
	guess.Edits = []byte(`[{"op":"add","region":"north","type":"order","id":"1","fields":{"hours":1},"require":{"crew":"a"}}]`)
	must(t, ana.queue(guess))
	ana.ask(2, `{"hours":8}`)
	s.held(ana.Client)
	s.init()
	connector := office.NewClient(s.access(Name))
	defer connector.Close()
	unpublish := office.Call{Method: http.MethodDelete, Path: []string{"tables", home, request.VerdictType, "records", request.VerdictID(ana.sender(), ana.ids[0])}}
	must(t, connector.Do(t.Context(), unpublish, new(office.Receipt)))
	s.restoreDatabase()
	s.resync()
	ana.wantCodes("forbidden,")
}
