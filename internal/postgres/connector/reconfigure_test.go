package connector

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// initCopying runs init on a configuration, and expects it to copy these types alone.
func (s *site) initCopying(config string, want ...string) {
	s.t.Helper()
	requests, before := s.config.Requests, len(s.log.String())
	s.configure(config)
	s.config.Requests = requests
	s.init()
	var copied []string
	for _, found := range regexp.MustCompile(`msg=copying type=(\S+)`).FindAllStringSubmatch(s.log.String()[before:], -1) {
		copied = append(copied, found[1])
	}
	if slices.Sort(copied); !slices.Equal(copied, want) {
		s.t.Errorf("init has copied %q, and should copy %q", copied, want)
	}
	if report := s.check(); len(report.Drift)+report.Lagging > 0 {
		s.t.Errorf("%+v", report)
	}
}

func TestInitCopiesOnlyTheTypesThatHaveChanged(t *testing.T) {
	const more = "INSERT INTO photo VALUES (1, 'pole'); CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)"
	s := newSite(t, utilitySchema+applyFunction+someOrders+more, utilityMapping).withRequests().init()
	s.run()
	s.caughtUp()
	config := utilityMapping
	change := func(old, new string, copied ...string) {
		t.Helper()
		config = strings.Replace(config, old, new, 1)
		s.initCopying(config, copied...)
	}
	change("", "")
	change("", plain("v"), "t") // it comes first, so every other section gets another number
	change(`"hours", "phone"`, `"hours", "phone", "crew"`, "order")
	change(`["note"]`, `["note", "order_id"]`, "step")
	change(`type = "step"`, "type = 'step'\nwhere = 'id > 1'", "photo", "step")
	change(`place = "crew"`, `place = "crew || '-'"`, "order", "photo", "step")
	change(plain("v"), "", "t")
	s.sql("ALTER TABLE photo RENAME TO old; CREATE TABLE photo (LIKE old INCLUDING ALL); INSERT INTO photo VALUES (2, 'fuse')")
	change("", "", "photo")
}

func TestInitKeepsACopyThatWasDue(t *testing.T) {
	s := newSite(t, twoTables, plain("v")).init()
	s.sql("ALTER TABLE t ALTER v TYPE bigint USING 2")
	s.configure(plain("v") + otherTable)
	s.init()
	if records := s.records(); !slices.Contains(records, `r/t/1  {"v":2}`) {
		t.Error(records)
	}
}

func TestRequestsAndRowsGoOnWhileInitCopies(t *testing.T) {
	const long = "CREATE TABLE long (id int PRIMARY KEY, v int); INSERT INTO long SELECT generate_series(1, 30000);"
	const gate = `CREATE FUNCTION gate(id int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT pg_advisory_xact_lock_shared(id) IS NOT NULL WHERE id = 30000'`
	s := newSite(t, utilitySchema+applyFunction+someOrders+long+gate, utilityMapping).withRequests().init()
	s.run()
	ana := s.crewMember("ana", "north")
	finish := s.open("SELECT pg_advisory_xact_lock(30000)")
	s.configure(utilityMapping + strings.ReplaceAll(plain("v"), "'t'", "'long'") + "where = 'gate(id)'")
	s.withRequests()
	copied := make(chan error)
	go func() { copied <- s.tryInit() }()
	s.awaitLog("copying type=long")
	s.addHours(ana, 1, 2)
	s.eventually("the verdict", func() bool {
		s.held(ana)
		unsaved, err := ana.Unsaved()
		must(t, err)
		return len(unsaved) == 0 && s.texts("SELECT hours FROM work_order WHERE id = 1")[0] == "2"
	})
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.placement WHERE type = '_verdict'")
	finish("COMMIT")
	must(t, <-copied)
	s.wantLines(s.records(), append(s.texts(utilityRecords), `r/long/30000  {"v":null}`))
}
