package connector

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/localpostgres"
	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// patience bounds every wait. No test should come near it.
const patience = 2 * time.Minute

const utilitySchema = `
CREATE TABLE work_order (id int PRIMARY KEY, district text, crew text, contractor boolean NOT NULL DEFAULT false,
  status text NOT NULL DEFAULT 'open' CHECK (status IN ('open', 'onsite', 'closed')), hours numeric NOT NULL DEFAULT 0, phone text);
CREATE TABLE step (id int PRIMARY KEY, order_id int, note text);
CREATE INDEX ON step (order_id);
CREATE TABLE photo (step_id int, name text, PRIMARY KEY (step_id, name));`

const utilityMapping = `
[[publish]]
table = "work_order"
type = "order"
where = "NOT contractor AND status <> 'closed'"
region = "district"
place = "crew"
columns = ["status", "hours", "phone"]
  [[publish.related]]
  table = "step"
  type = "step"
  on = { order_id = "id" }
  columns = ["note"]
    [[publish.related.related]]
    table = "photo"
    type = "photo"
    on = { step_id = "id" }
    columns = ["name"]

[[publish]]
table = "work_order"
type = "order"
where = "contractor AND status <> 'closed'"
region = "'crew-' || crew"
columns = ["status", "hours"]
  [[publish.related]]
  table = "step"
  type = "step"
  on = { order_id = "id" }
  columns = ["note"]
`

// utilityRecords is what that mapping means, in the form of site.records. It shares no code with the connector.
const utilityRecords = `
WITH shown AS (
  SELECT *, CASE WHEN contractor THEN 'crew-' || crew ELSE district END AS region, CASE WHEN contractor THEN '' ELSE coalesce(crew, '') END AS place
  FROM work_order WHERE status <> 'closed')
SELECT line FROM (
  SELECT region, format('%s/order/%s %s {"hours":%s,%s"status":"%s"}', region, id, place, hours,
    CASE WHEN NOT contractor THEN format('"phone":%s,', coalesce('"' || phone || '"', 'null')) END, status) FROM shown
  UNION ALL SELECT region, format('%s/step/%s %s {"note":"%s"}', region, s.id, place, note) FROM shown o JOIN step s ON order_id = o.id
  UNION ALL SELECT region, format('%s/photo/%s/%s %s {"name":"%3$s"}', region, s.id, name, place)
    FROM shown o JOIN step s ON order_id = o.id JOIN photo ON step_id = s.id WHERE NOT contractor) lines(region, line)
WHERE region IS NOT NULL`

// site is a database and a cluster, with a configuration to join them.
type site struct {
	t       testing.TB
	db      *localpostgres.Server
	cluster *localcluster.Cluster
	config  *mapping.Config
	log     lockedBuffer
	// addresses stay the same through a restore of the cluster. routes says which node each leads to.
	addresses []string
	routes    sync.Map
}

func (s *site) route() {
	for i, node := range s.cluster.Addrs() {
		s.routes.Store(s.addresses[i], node)
	}
}

func (s *site) dial(ctx context.Context, address string) (net.Conn, error) {
	if node, routed := s.routes.Load(address); routed {
		address = node.(string)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

type lockedBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got the error %v, and want one with %q", err, text)
	}
}

func newSite(t *testing.T, schema, config string, settings ...string) *site {
	t.Helper()
	t.Parallel()
	return siteWith(t, localcluster.Options{Nodes: 1}, schema, config, settings...)
}

func siteWith(t testing.TB, options localcluster.Options, schema, config string, settings ...string) *site {
	t.Helper()
	s := &site{t: t, db: localpostgres.New(t, settings...)}
	s.cluster = localcluster.ForTest(t, options)
	s.addresses = s.cluster.Addrs()
	t.Cleanup(func() {
		if log := s.log.String(); t.Failed() {
			t.Logf("the end of the connectors' log:\n%s", log[max(len(log)-6000, 0):])
		}
	})
	s.sql(schema)
	s.configure(config)
	return s
}

func (s *site) configure(text string) {
	s.t.Helper()
	config, err := mapping.Parse([]byte(text))
	must(s.t, err)
	config.Database, s.config = s.db.URL(), config
}

func (s *site) connect() *pgx.Conn {
	s.t.Helper()
	conn, err := s.db.Connect(s.t.Context())
	must(s.t, err)
	return conn
}

// sql runs a script as one transaction.
func (s *site) sql(script string) {
	s.t.Helper()
	conn := s.connect()
	defer disconnect(conn)
	_, err := conn.Exec(s.t.Context(), script)
	must(s.t, err)
}

// texts returns the first column of a query.
func (s *site) texts(query string) []string {
	s.t.Helper()
	conn := s.connect()
	defer disconnect(conn)
	rows, _ := conn.Query(s.t.Context(), "SELECT value::text FROM ("+query+") q(value)")
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	must(s.t, err)
	return texts
}

func (s *site) wantTexts(query string, want ...string) {
	s.t.Helper()
	if got := s.texts(query); !slices.Equal(got, want) {
		s.t.Fatalf("%s gives %q, and should give %q", query, got, want)
	}
}

func (s *site) eventually(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("still waiting for ", what)
		}
	}
}

func (s *site) awaitSQL(condition string) {
	s.t.Helper()
	conn := s.connect()
	defer disconnect(conn)
	s.eventually(condition, func() (met bool) {
		must(s.t, conn.QueryRow(s.t.Context(), "SELECT coalesce(("+condition+"), false)").Scan(&met))
		return met
	})
}

func (s *site) awaitLog(text string) {
	s.t.Helper()
	s.eventually("the log to say "+text, func() bool { return strings.Contains(s.log.String(), text) })
}

func (s *site) token(claims auth.Claims) string {
	s.t.Helper()
	token, err := s.cluster.IssueToken(claims)
	must(s.t, err)
	return token
}

func (s *site) access(device string) exchange.Options {
	all := []string{auth.Everything}
	return s.accessWith(auth.Claims{Device: device, Read: all, Write: all})
}

func (s *site) accessWith(claims auth.Claims) exchange.Options {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return s.dial(ctx, address) }
	return exchange.Options{Addresses: s.addresses, Dial: dial, TLS: s.cluster.TLS(), Token: exchange.FixedToken(s.token(claims))}
}

func (s *site) connector() *Connector {
	return New(s.config, s.access(Name), slog.New(slog.NewTextHandler(&s.log, nil)))
}

func (s *site) tryInit() error {
	_, err := s.connector().Init(s.t.Context(), s.cluster.Admin())
	return err
}

func (s *site) init() *site {
	s.t.Helper()
	must(s.t, s.tryInit())
	return s
}

func (s *site) resync() {
	s.t.Helper()
	_, err := s.connector().Resync(s.t.Context(), s.cluster.Admin())
	must(s.t, err)
}

// running is a connector at work in the test's process.
type running struct {
	*Connector
	cancel func()
	done   chan struct{}
	err    error
}

func (s *site) run() *running { return s.start(s.connector()) }

func (s *site) start(c *Connector) *running {
	ctx, cancel := context.WithCancel(s.t.Context())
	r := &running{Connector: c, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.err = c.Run(ctx)
	}()
	s.t.Cleanup(r.stop)
	return r
}

func (r *running) stop() {
	r.cancel()
	<-r.done
}

// wantStop waits for the connector to end by itself.
func (s *site) wantStop(r *running, texts ...string) {
	s.t.Helper()
	select {
	case <-r.done:
	case <-time.After(patience):
		s.t.Fatal("the connector goes on")
	}
	for _, text := range texts {
		wantError(s.t, r.err, text)
	}
}

// caughtUp waits until the slot has been confirmed past every commit.
func (s *site) caughtUp() {
	s.t.Helper()
	now := s.texts("SELECT pg_logical_emit_message(true, 'test', '')")[0]
	s.awaitSQL("SELECT confirmed_flush_lsn >= '" + now + "' FROM pg_replication_slots WHERE slot_name LIKE 'grouplog%'")
}

func (s *site) office() *office.Client {
	c := office.NewClient(s.access("office"))
	s.t.Cleanup(c.Close)
	return c
}

// tablet opens a new store whose token has these scopes.
func (s *site) tablet(user string, read, write []string, needs ...client.Need) *client.Client {
	s.t.Helper()
	return s.openTablet(s.tabletPath(), s.tabletConfig(user, read, write), needs...)
}

func (s *site) tabletPath() string { return filepath.Join(s.t.TempDir(), "tablet.db") }

func (s *site) tabletConfig(user string, read, write []string) client.Config {
	token := s.token(auth.Claims{Device: "tablet-of-" + user, User: user, Read: read, Write: write})
	return client.Config{Servers: s.addresses, Dial: s.dial, TLS: s.cluster.TLS(), Token: client.FixedToken(token), Patience: patience}
}

func (s *site) openTablet(path string, config client.Config, needs ...client.Need) *client.Client {
	s.t.Helper()
	c, err := client.Open(path, config)
	must(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() }) // the test may have closed it
	must(s.t, c.SetNeeds(needs...))
	return c
}

// held syncs a tablet, and lists its records as "region/type/id place fields".
func (s *site) held(c *client.Client) (lines []string) {
	s.t.Helper()
	must(s.t, c.SyncRecords(s.t.Context()))
	for r, err := range c.Select(s.t.Context(), "substr(type, 1, 1) <> '_'") {
		must(s.t, err)
		var members []string
		for _, name := range slices.Sorted(maps.Keys(r.Fields)) {
			if raw, ok := r.Fields[name].([]byte); ok {
				members = append(members, fmt.Sprintf("%q:<%x>", name, raw))
			} else {
				members = append(members, fmt.Sprintf("%q:%s", name, r.Fields[name]))
			}
		}
		lines = append(lines, fmt.Sprintf("%s/%s/%s %s {%s}", r.Region, r.Type, r.ID, r.Place, strings.Join(members, ",")))
	}
	slices.Sort(lines)
	return lines
}

// records is held for a new tablet that needs every table.
func (s *site) records() []string {
	s.t.Helper()
	tables, err := s.office().Tables(s.t.Context(), office.Filter{})
	must(s.t, err)
	var needs []client.Need
	for _, t := range tables {
		needs = append(needs, client.Need{Region: t.Region, Type: t.Type})
	}
	c := s.tablet("auditor", []string{auth.Everything}, nil, needs...)
	defer c.Close()
	return s.held(c)
}

func (s *site) wantLines(got, want []string) {
	s.t.Helper()
	slices.Sort(want)
	if slices.Equal(got, want) {
		return
	}
	only := func(a, b []string) string {
		a = slices.DeleteFunc(slices.Clone(a), func(line string) bool { _, found := slices.BinarySearch(b, line); return found })
		return fmt.Sprintf("%d:\n%.2000s", len(a), strings.Join(a, "\n"))
	}
	s.t.Fatalf("records that should not be there, %s\nrecords that are missing, %s", only(got, want), only(want, got))
}

// want waits for the connector, and then compares all the cluster's records.
func (s *site) want(lines ...string) {
	s.t.Helper()
	s.caughtUp()
	s.wantLines(s.records(), lines)
}

// wantSoon is want after a change that may start a copy.
func (s *site) wantSoon(lines ...string) {
	s.t.Helper()
	s.check()
	s.want(lines...)
}

func (s *site) wantUtility() {
	s.t.Helper()
	s.want(s.texts(utilityRecords)...)
}

// check runs Check, which must find the connector caught up.
func (s *site) check() *Report {
	s.t.Helper()
	report, err := s.connector().Check(s.t.Context(), patience)
	must(s.t, err)
	if report.Behind {
		s.t.Fatalf("the connector is behind: %+v", report)
	}
	return report
}
