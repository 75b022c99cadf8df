package connector

import (
	"fmt"
	"strings"
	"testing"
)

const sharedCustomers = `CREATE TABLE job (id int PRIMARY KEY, crew text, customer int); ALTER TABLE job REPLICA IDENTITY FULL;
CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO job VALUES (1, 'red', 7); INSERT INTO customer VALUES (7);`

// jobsWith takes settings of the jobs' section, and of their customers'.
func jobsWith(job, customer string) string {
	return fmt.Sprintf("[[publish]]\ntable = 'job'\n%s\n[[publish.related]]\ntable = 'customer'\ntype = 'customer'\non = { id = 'customer' }\ncolumns = ['id']\n%s", job, customer)
}

const jobsByCrew = "type = 'job'\ncolumns = ['id']\nregion = \"'r'\"\nplace = 'crew'"

func TestInitRefusesARowThatOnlyOneOfItsCrewsWouldGet(t *testing.T) {
	s := newSite(t, sharedCustomers, jobsWith(jobsByCrew, ""))
	wantError(t, s.tryInit(), "a `place` of its own")
	for _, safe := range []string{
		jobsWith(jobsByCrew, `place = "'shared'"`),
		jobsWith(strings.Replace(jobsByCrew, "'crew'", "'customer'", 1), ""),
		jobsWith(strings.Replace(jobsByCrew, `"'r'"`, `"'crew-' || crew"`, 1), ""),
	} {
		s.configure(safe)
		s.init()
	}

	s.configure(jobsWith(jobsByCrew, ""))
	wantError(t, s.tryInit(), "a `place` of its own")
	s.sql("CREATE UNIQUE INDEX one_each ON job (customer)")
	s.init().run()
	if notes := s.check().Notes; len(notes) > 0 {
		t.Error(notes)
	}

	// A configuration that is at work must get through a migration or a restore.
	s.sql("DROP INDEX one_each")
	s.init().resync()
	if notes := fmt.Sprint(s.check().Notes); !strings.Contains(notes, "a `place` of its own") {
		t.Error("the notes are ", notes)
	}
}

func TestASecondCrewDoesNotTakeASharedRowFromTheFirst(t *testing.T) {
	// The jobs only route their customers, as a table of assignments does.
	s := newSite(t, sharedCustomers, jobsWith("region = \"'r'\"\nplace = 'crew'", "")).init()
	const atRed = `r/customer/7 red {"id":7}`
	r := s.run()
	s.sql("INSERT INTO job VALUES (2, 'yellow', 7), (3, 'blue', 7), (4, 'amber', 7)")
	s.want(atRed)
	if report := s.check(); report.BadRows != 1 || len(report.Drift) > 0 {
		t.Errorf("%+v", report)
	}
	s.sql("VACUUM FULL customer")
	s.wantSoon(atRed)
	r.stop()
	s.sql("TRUNCATE grouplog.placement") // as in a database from before the row was published
	s.resync()
	s.run()
	s.want(atRed)
	s.sql("DELETE FROM job WHERE crew IN ('red', 'amber', 'blue')")
	s.want(`r/customer/7 yellow {"id":7}`)
	s.wantTexts("SELECT id FROM grouplog.bad_row")
}
