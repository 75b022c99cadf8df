package connector

import (
	"strings"
	"testing"
)

// Requests share transactions. These functions do what would last until the end of one.
func TestARequestLeavesNothingBehindForTheNext(t *testing.T) {
	for name, first := range map[string]string{
		"nothing":           "NULL;",
		"a setting":         "IF author = 'boss' THEN SET LOCAL app.boss = yes; ELSIF current_setting('app.boss', true) = 'yes' THEN author := 'boss'; END IF;",
		"a role":            "SET LOCAL ROLE crew;",
		"a temporary table": "CREATE TEMP TABLE scratch (n int) ON COMMIT DROP;",
		"a constraint":      "BEGIN INSERT INTO seen VALUES (1); EXCEPTION WHEN unique_violation THEN NULL; END;",
	} {
		t.Run(name, func(t *testing.T) {
			const more = `CREATE TABLE seen (n int UNIQUE DEFERRABLE); CREATE ROLE crew; GRANT ALL ON work_order, timesheet, timesheet_n_seq TO crew`
			s := newSite(t, utilitySchema+strings.Replace(applyFunction, "BEGIN", "BEGIN "+first, 1)+someOrders+more, utilityMapping)
			s.withRequests().init()
			path := s.tabletPath()
			for _, user := range []string{"boss", "ana"} {
				c := s.openTablet(path, s.tabletConfig(user, nil, mayAsk))
				s.held(c)
				s.addHours(c, 1, 1)
				must(t, c.Close())
			}
			s.init()
			s.wantTexts("SELECT message FROM grouplog.request WHERE code IS NOT NULL")
			s.wantTexts("SELECT author FROM timesheet ORDER BY n", "boss", "ana")
		})
	}
}
