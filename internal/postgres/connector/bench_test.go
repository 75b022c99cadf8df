package connector

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// Each benchmark does its work once: run them with -benchtime 1x.
var (
	benchRows  = flag.Int("rows", 200_000, "work orders in the benchmarks")
	benchNodes = flag.Int("nodes", 3, "nodes in the benchmarks")
)

// An order is about 250 bytes in ten fields. With contractors, a fifth of 100,000 crews are theirs.
const (
	benchSchema = `
CREATE TABLE work_order (id int PRIMARY KEY, district text, crew int, contractor boolean, status text, hours numeric, address text, notes text,
  phone text, price numeric, due timestamptz, lat float8, lon float8, priority int);
CREATE TABLE timesheet (n serial, author text, made timestamptz, order_id int);
CREATE FUNCTION apply(id text, author text, made timestamptz, app_version text, edits jsonb) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  UPDATE work_order o SET hours = hours + (edits->0->'fields'->>'hours')::numeric WHERE o.id = (edits->0->>'id')::int;
  INSERT INTO timesheet (author, made, order_id) VALUES (author, made, (edits->0->>'id')::int);
END $$;
INSERT INTO work_order SELECT n, 'district-' || n %% 100000 / 2000, n %% 100000, %t AND n %% 5 = 0, 'open', 0, n %% 997 || ' ' || initcap(left(md5((n / 50)::text), 8)) || ' Street',
  'Replace the fuse at pole ' || n * 7 %% 9973 || ', gate code ' || left(md5(n::text), 4), '555-' || 1000000 + n, n %% 500 + 0.95,
  '2026-01-01'::timestamptz + n * interval '1 minute', round((40 + random())::numeric, 6), round((-75 + random())::numeric, 6), n %% 4 FROM generate_series(1, %d) n;
ANALYZE`
	benchMapping = `
[[publish]]
table = "work_order"
type = "order"
where = "NOT contractor AND status <> 'closed'"
region = "district"
place = "'crew-' || crew"
columns = ["status", "hours", "address", "notes", "phone", "price", "due", "lat", "lon", "priority"]
[[publish]]
table = "work_order"
type = "order"
where = "contractor AND status <> 'closed'"
region = "'crew-' || crew"
columns = ["status", "hours", "address", "notes", "due", "lat", "lon", "priority"]`
)

func benchSite(b *testing.B, contractors bool) *site {
	options := localcluster.Options{Nodes: *benchNodes, Shards: 16, Memory: "1GiB"}
	return siteWith(b, options, fmt.Sprintf(benchSchema, contractors, *benchRows), benchMapping, "fsync=on", "shared_buffers=512MB")
}

// cpuSeconds returns the CPU time of the cluster's nodes, and of a connector's process.
func (s *site) cpuSeconds(connector int) (nodes, own float64) {
	spent := func(pid int) float64 {
		p, err := procfs.NewProc(pid)
		must(s.t, err)
		stat, err := p.Stat()
		must(s.t, err)
		return stat.CPUTime()
	}
	for i := range s.cluster.Size() {
		nodes += spent(s.cluster.PID(i))
	}
	return nodes, spent(connector)
}

// measure reports the rate of some work, what each item costs in CPU, and the connector's peak memory.
func (s *site) measure(b *testing.B, connector, items int, work func()) {
	nodes, own := s.cpuSeconds(connector)
	database, began := s.db.CPU(), time.Now()
	work()
	b.ReportMetric(float64(items)/time.Since(began).Seconds(), "items/s")
	nodesNow, ownNow := s.cpuSeconds(connector)
	b.ReportMetric(1e6*(nodesNow-nodes)/float64(items), "nodes-µs/item")
	b.ReportMetric(1e6*(ownNow-own)/float64(items), "connector-µs/item")
	b.ReportMetric(float64((s.db.CPU()-database).Microseconds())/float64(items), "postgres-µs/item")
	p, err := procfs.NewProc(connector)
	must(b, err)
	status, err := p.NewStatus()
	must(b, err)
	b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
	b.ReportMetric(0, "ns/op")
}

func (s *site) wantNoDrift() {
	if report := s.check(); len(report.Drift)+report.Lagging+report.BadRows > 0 {
		s.t.Fatalf("%+v", report)
	}
}

func BenchmarkFirstCopy(b *testing.B) {
	s := benchSite(b, false)
	self, err := procfs.Self()
	must(b, err)
	s.measure(b, self.PID, *benchRows, func() { s.init() })
	s.spawn()
	s.wantNoDrift()
}

// One transaction changes every row. The time runs from its commit.
func BenchmarkLargeTransaction(b *testing.B) {
	s := benchSite(b, false).init()
	p := s.spawn()
	s.caughtUp()
	s.sql("UPDATE work_order SET hours = hours + 1, status = 'onsite'")
	s.measure(b, p.Pid, *benchRows, s.caughtUp)
	s.wantNoDrift()
}

// A backlog of transactions, each of one random row. No row is in it twice.
func BenchmarkSmallTransactions(b *testing.B) {
	s := benchSite(b, false).init()
	s.sql(fmt.Sprintf(`DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM generate_series(1, %d) id ORDER BY random() LOOP
  SET LOCAL synchronous_commit = off; UPDATE work_order SET hours = hours + 1 WHERE id = n; COMMIT; END LOOP; END $$`, *benchRows))
	s.measure(b, s.spawn().Pid, *benchRows, s.caughtUp)
	s.wantNoDrift()
}
