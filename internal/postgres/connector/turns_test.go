package connector

import (
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/office"
)

// unpublish deletes a record of the connector's, as if its upload had never arrived.
func (s *site) unpublish(table record.Table, id string) {
	connector := office.NewClient(s.access(Name))
	defer connector.Close()
	must(s.t, connector.Do(s.t.Context(), office.Call{Method: http.MethodDelete, Path: tablePath(table, "records", id)}, new(office.Receipt)))
}

func (s *site) unpublishVerdicts(author string) {
	const of = " FROM grouplog.request WHERE author = '"
	region := s.texts("SELECT region" + of + author + "'")[0]
	for _, id := range s.texts("SELECT verdict_id" + of + author + "'") {
		s.unpublish(record.Table{Region: region, Type: request.VerdictType}, id)
	}
}

// eachTurnNote visits those that the cluster has.
func (s *site) eachTurnNote(visit func(record.Table, string)) {
	own, err := s.connector().connect(s.t.Context())
	must(s.t, err)
	defer own.close()
	tables, err := own.turnTables(s.t.Context())
	must(s.t, err)
	for _, table := range tables {
		must(s.t, own.eachPage(s.t.Context(), table, func(notes []office.Record) error {
			for _, note := range notes {
				visit(table, note.ID)
			}
			return nil
		}))
	}
}

func TestAReplayPassesNoRequestWhoseVerdictWasNeverPublished(t *testing.T) {
	for how, meanwhile := range map[string]func(*site){
		"from the stream": func(*site) {},
		"from a large transaction": func(s *site) {
			s.amendFunction("IF author = 'ben' THEN INSERT INTO step SELECT count(*) OVER () * (SELECT count(*) FROM timesheet) + n FROM generate_series(1, 1500) n; END IF;")
		},
		"from a resync": nil,
	} {
		t.Run(how, func(t *testing.T) {
			s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping)
			if meanwhile != nil {
				meanwhile(s)
			}
			s.withRequests().init().snapshotDatabase()
			r := s.run()
			want := s.takeTurns()
			r.stop()
			if meanwhile == nil {
				s.eachTurnNote(s.unpublish)
				s.resync()
			}
			for range 2 {
				s.unpublishVerdicts("ben")
				s.restoreDatabase()
				s.resync()
				s.wantTexts(history, want...)
			}
		})
	}
}

// Ana's request is refused at its turn. It would apply after Ben's, and then be in the way of Cy's.
func TestAnUnpublishedRefusalKeepsItsTurn(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders+"; ALTER TABLE work_order ADD CHECK (hours >= 0)", utilityMapping)
	s.withRequests().init().snapshotDatabase()
	ana := s.crewMember("ana", "north")
	for _, next := range []struct {
		who          *client.Client
		order, hours int
	}{{ana, 1, -3}, {s.crewMember("ben", "north"), 1, 3}, {ana, 2, 1}, {s.crewMember("cy", "north"), 1, -3}} {
		s.addHours(next.who, next.order, next.hours)
		s.init()
	}
	want := s.texts(history)
	s.unpublish(record.Table{Region: s.texts("SELECT region FROM grouplog.request WHERE code = '23514'")[0], Type: request.VerdictType},
		s.texts("SELECT verdict_id FROM grouplog.request WHERE code = '23514'")[0])
	s.restoreDatabase()
	s.resync()
	s.wantTexts(history, want...)
	s.wantTexts("SELECT author FROM grouplog.request WHERE code = '23514'", "ana")
}

func TestTurnsLeaveTheClusterWithTheirRequests(t *testing.T) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping).withRequests().init()
	for _, user := range []string{"ana", "ben"} {
		s.addHours(s.crewMember(user, "north"), 1, 1)
		s.init()
	}
	s.sql("UPDATE grouplog.request SET kept_until = now() WHERE author = 'ana'")
	s.run()
	s.awaitSQL("SELECT count(kept_until) = 1 FROM grouplog.request")
	var left []string
	s.eachTurnNote(func(_ record.Table, id string) { left = append(left, id[:turnDigits]) })
	s.wantTexts("SELECT lpad(turn::text, 19, '0') FROM grouplog.request WHERE author = 'ben'", left...)
}
