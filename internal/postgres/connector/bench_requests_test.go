package connector

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

var (
	benchRequests    = flag.Int("requests", 50_000, "the backlog in the benchmarks of requests")
	benchConnections = flag.Int("connections", 4, "that apply requests")
	benchSleep       = flag.Duration("sleep", 0, "how long the function sleeps before it adds to an order and files a timesheet")
)

func requestsSite(b *testing.B) *site {
	s := benchSite(b, false).withRequests()
	s.config.Requests.Connections = benchConnections
	if *benchSleep > 0 {
		s.amendFunction(fmt.Sprintf("PERFORM pg_sleep(%v);", benchSleep.Seconds()))
	}
	return s.init()
}

// amendFunction has the function begin with these statements.
func (s *site) amendFunction(first string) {
	s.sql(strings.Replace(s.texts("SELECT pg_get_functiondef('apply'::regproc)")[0], "BEGIN", "BEGIN "+first, 1))
}

// upload has tablets hand in requests, each of which adds an hour to the order that is chosen for its number among all.
func (s *site) upload(name string, tablets, each int, order func(n int) int) {
	for first := 0; first < tablets; first += 1000 { // a token is one author's
		user := fmt.Sprint(name, "-", first)
		uploads := sender.New(s.t.Context(), sender.Options{Options: s.access(user)})
		for i := first; i < min(first+1000, tablets); i++ {
			a := &technician{user: user, stream: fmt.Sprint(name, i), version: "2"}
			var edits []*pb.Edit
			for n := range each {
				a.made = append(a.made, a.draft(order(i*each+n), `{"hours":1}`))
				put := requestPut(fmt.Sprint(name, "-", i, "-", n), a.made[n])
				edit := &pb.Edit{Type: request.Type, Id: put.ID, Place: put.Place}
				for name, value := range put.Fields {
					edit.Fields = append(edit.Fields, &pb.Field{Name: name, Value: fmt.Appendf(nil, "%s", value)})
				}
				edits = append(edits, edit)
			}
			must(s.t, uploads.Send(request.Region(a.sender()), edits, nil))
		}
		must(s.t, uploads.Close())
	}
}

// scattered gives each request another order, far from the last one's.
func scattered(n int) int { return 1 + n*7919%*benchRows }

func (s *site) awaitVerdicts(count int) {
	s.awaitSQL(fmt.Sprintf("SELECT last_value >= %d FROM timesheet_n_seq", count))
	s.awaitSQL(fmt.Sprintf("SELECT count(*) = %d FROM grouplog.request", count))
}

func (s *site) number(query string) float64 {
	n, err := strconv.ParseFloat(s.texts(query)[0], 64)
	must(s.t, err)
	return n
}

// decidedPerSecond runs from the first verdict of those authors to the last.
func (s *site) decidedPerSecond(name string) float64 {
	return s.number("SELECT count(*) / extract(epoch FROM max(decided) - min(decided)) FROM grouplog.request WHERE author LIKE '" + name + "-%'")
}

// A backlog of requests, 50 from each tablet. items/s runs from the connector's start until rows and verdicts are published.
// pgbench then calls the same function on as many connections.
func BenchmarkRequests(b *testing.B) {
	s := requestsSite(b)
	s.upload("fleet", *benchRequests/50, 50, scattered)
	p := s.spawn()
	s.measure(b, p.Pid, *benchRequests, func() {
		s.awaitVerdicts(*benchRequests)
		s.caughtUp()
	})
	b.ReportMetric(s.decidedPerSecond("fleet"), "decided/s")
	b.ReportMetric(s.number("SELECT max(n)::float / count(*) FROM timesheet"), "tries/item")
	s.wantTexts("SELECT sum(hours) FROM work_order", fmt.Sprint(*benchRequests))
	s.wantNoDrift()
	p.kill()
	b.ReportMetric(s.pgbench(), "pgbench/s")
}

func (s *site) pgbench() float64 {
	script := filepath.Join(s.t.TempDir(), "apply.sql")
	const call = `\set n random(1, %d)
SELECT apply('id', 'ana', now(), '2', ('[{"op": "patch", "type": "order", "id": "' || :n::int || '", "fields": {"hours": 1}}]')::jsonb)`
	must(s.t, os.WriteFile(script, fmt.Appendf(nil, call, *benchRows), 0o600))
	cmd := exec.CommandContext(s.t.Context(), filepath.Join(s.db.Programs, "pgbench"), "--no-vacuum", "--protocol=prepared", "--time=8", "--jobs=2",
		fmt.Sprint("--client=", *benchConnections), "--file="+script)
	cmd.Env = s.db.Env()
	output, err := cmd.CombinedOutput()
	found := regexp.MustCompile(`tps = ([\d.]+)`).FindSubmatch(output)
	if err != nil || found == nil {
		s.t.Fatalf("%v: %s", err, output)
	}
	rate, err := strconv.ParseFloat(string(found[1]), 64)
	must(s.t, err)
	return rate
}

// While a backlog is worked off, tablets come with one request each, for an order that the backlog has too.
// The time runs from saving it until the tablet has the verdict.
func BenchmarkOneRequestBehindABacklog(b *testing.B) {
	s := requestsSite(b)
	var urgent []*technician
	for i := range 10 {
		urgent = append(urgent, s.technician(fmt.Sprint("urgent-", i), nil))
	}
	s.upload("fleet", *benchRequests/50, 50, scattered)
	s.spawn()
	s.awaitSQL("SELECT is_called FROM timesheet_n_seq")
	var waits []time.Duration
	for i, a := range urgent {
		began := time.Now()
		a.ask(scattered(*benchRequests-1-i), `{"hours":1}`)
		a.wantCodes("")
		waits = append(waits, time.Since(began))
	}
	b.ReportMetric(float64(*benchRequests)-s.number("SELECT count(*) FROM grouplog.request"), "left-in-backlog")
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(waits[len(waits)-1].Milliseconds()), "max-ms")
	b.ReportMetric(0, "ns/op")
}

// A fifth as many requests for three hot rows have come before the backlog. They name those as orders, or the function counts them there.
func BenchmarkHotRows(b *testing.B) {
	for _, named := range []bool{true, false} {
		b.Run(fmt.Sprint("named=", named), func(b *testing.B) {
			s, order := requestsSite(b), func(n int) int { return *benchRows - n/10%3 }
			if !named {
				s.sql("CREATE TABLE stock (part int PRIMARY KEY, used int); INSERT INTO stock SELECT n, 0 FROM generate_series(0, 999) n")
				s.amendFunction("IF author LIKE 'hot-%' THEN UPDATE stock SET used = used + 1 WHERE part = (edits->0->>'id')::int % 3; END IF;")
				order = func(n int) int { return scattered(*benchRequests + n) }
			}
			s.upload("hot", *benchRequests/50, 10, order)
			s.upload("fleet", *benchRequests/50, 50, scattered)
			s.spawn()
			s.awaitSQL(fmt.Sprintf("SELECT last_value >= %d FROM timesheet_n_seq", *benchRequests))
			s.awaitSQL(fmt.Sprintf("SELECT count(*) = %d FROM grouplog.request WHERE author LIKE 'fleet-%%'", *benchRequests))
			took := s.number("SELECT extract(epoch FROM max(decided) - min(decided)) FROM grouplog.request")
			b.ReportMetric(float64(*benchRequests)/took, "others/s")
			b.ReportMetric(s.number("SELECT count(*) FROM grouplog.request WHERE author LIKE 'hot-%'")/took, "hot/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
