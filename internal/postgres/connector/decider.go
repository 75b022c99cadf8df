package connector

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

//go:embed decide.sql
var decideSQL string

// perFlush is how many requests commit for one wait for the disk.
const perFlush = 50

// decidingSettings leave the rest as the database has them, since the customer's function runs under them.
var decidingSettings = map[string]string{
	"client_encoding":               "UTF8",
	"default_transaction_isolation": "read committed",
	"synchronous_commit":            "on",
	"lock_timeout":                  "0", // see lookout.go
}

// A request that needs more than these is set aside; see waiting.go.
const briefLockWait, briefCall = 5 * time.Millisecond, 2 * time.Second

// longestRequest is how long the function may take for one request, before that is refused.
const longestRequest = 30 * time.Second

// decider has the customer's function apply requests.
type decider struct {
	*Connector
	plan              *source.Plan
	settings          *pgx.ConnConfig
	function          string
	started           time.Time // when the server that the session has verified did
	conn              *pgx.Conn
	lookout           *pgx.Conn
	lockWait, timeout time.Duration
	types             []string
	keep              time.Duration
	term              int64
	closed            bool   // it refuses every new request
	retrying          bool   // it decides the requests that wait
	schema            string // the fingerprint with which conn began; see outdated.go
	fault             string // why the last request waits, if that is the schema's fault; see broken.go
}

// submission is a request as decide.sql takes it. One with a code is refused without being tried.
type submission struct {
	VerdictID  string   `json:"verdict_id"`
	ID         string   `json:"id"`
	Region     string   `json:"region"`
	Author     string   `json:"author"`
	Sender     string   `json:"sender"`
	Marker     string   `json:"marker"`
	Number     int64    `json:"number,omitempty"`
	Made       string   `json:"made,omitempty"`
	AppVersion string   `json:"app_version,omitempty"`
	After      []string `json:"after,omitempty"`
	Edits      string   `json:"edits,omitempty"`
	Fallbacks  string   `json:"fallbacks,omitempty"`
	Origins    []origin `json:"origins,omitempty"`
	Reads      []string `json:"reads,omitempty"`
	RetriedBy  string   `json:"retried_by,omitempty"`
	Key        []byte   `json:"key,omitempty"`
	Code       string   `json:"code,omitempty"`
	Message    string   `json:"message,omitempty"`
	Slow       bool     `json:"slow,omitempty"`
	// Came is when the cluster took it. If only its record tells, it is when the connector read that.
	Came time.Time `json:"came,omitzero"`
	// These are for a request that the database has forgotten.
	Turn      int64 `json:"turn,omitempty"`       // that it had
	Applied   bool  `json:"applied,omitempty"`    // by its verdict. One without any can have a turn too
	Included  bool  `json:"included,omitempty"`   // the rows have it, so the function is not called
	MustApply bool  `json:"must_apply,omitempty"` // it has before, so a refusal is the operator's to accept

	arrived time.Time // in the cluster. If only its record tells, when it was made
}

// origin is a request.Origin as grouplog.repeated has it.
type origin struct {
	VerdictID string `json:"verdict_id"`
	Edit      int    `json:"edit"` // its index in this request
	Part      int64  `json:"part"`
	Again     bool   `json:"again,omitempty"`
}

func verdictIDs(submissions []submission) (ids []string) {
	for _, s := range submissions {
		ids = append(ids, s.VerdictID)
	}
	return ids
}

// readSubmission reads a request's record. author is from the feed, or empty if only the record tells.
func readSubmission(region, id, author string, fields []byte) submission {
	r, err := request.Parse(fields)
	author = cmp.Or(author, r.Author)
	s := submission{ID: id, Region: region, Author: asText(author), Sender: request.Sender(r.Stream), Marker: r.Marker(), Edits: string(r.Edits), Came: time.Now()}
	s.VerdictID = request.VerdictID(s.Sender, id)
	if len(r.Key) == request.KeySize {
		s.Key = r.Key
	}
	if err != nil {
		s.Code, s.Message = request.CodeMalformed, asText(err.Error())
		return s
	}
	s.Number, s.AppVersion, s.Fallbacks, s.Reads = r.Number, r.AppVersion, string(r.Fallbacks), r.Reads
	s.RetriedBy = asText(r.RetriedBy)
	for _, o := range r.Origins(id) {
		part := xxhash.Sum64String(fmt.Sprint(o.FirstEdit, "/", o.Field))
		s.Origins = append(s.Origins, origin{request.VerdictID(s.Sender, o.Request), o.Edit, int64(part), o.Again})
	}
	for i, scope := range s.Reads {
		s.Reads[i] = asText(scope)
	}
	if year := r.Made.UTC().Year(); year > 1 && year <= 9999 { // a clock that is far off costs no work
		s.Made, s.arrived = r.Made.UTC().Format(time.RFC3339Nano), r.Made
	}
	for _, earlier := range r.After {
		s.After = append(s.After, request.VerdictID(s.Sender, earlier))
	}
	return s
}

// asText replaces the one character that PostgreSQL's text cannot hold.
func asText(s string) string { return strings.ReplaceAll(s, "\x00", "\ufffd") }

const parameters = "(text, text, timestamptz, text, jsonb)"

var errNoFunction = errors.New("there is no function")

// findFunction returns the qualified name of the customer's function.
func findFunction(ctx context.Context, conn *pgx.Conn, name string) (qualified string, err error) {
	const query = `SELECT format('%s.%I', pronamespace::regnamespace, proname) FROM pg_proc
WHERE oid = to_regprocedure($1) AND prokind = 'f' AND has_function_privilege(oid, 'EXECUTE')`
	err = conn.QueryRow(ctx, query, name+parameters).Scan(&qualified)
	if errors.Is(err, pgx.ErrNoRows) {
		err = fmt.Errorf("%w %s(id text, author text, made timestamptz, app_version text, edits jsonb) that the connector may call", errNoFunction, name)
	}
	return qualified, err
}

func (s *session) openDecider(ctx context.Context, retrying bool) (*decider, error) {
	config, err := s.databaseConfig(decidingSettings, s.amended) // RESET ALL keeps these
	if err != nil {
		return nil, err
	}
	timeout := briefCall
	if retrying {
		timeout = s.longestRequest
	}
	config.RuntimeParams["statement_timeout"] = fmt.Sprint(timeout.Milliseconds())
	m := &s.state.Mapping
	d := &decider{Connector: s.Connector, plan: s.plan, types: m.Published(), keep: m.Answered().Keep(), closed: m.Requests == nil, retrying: retrying}
	d.settings, d.function, d.started, d.lockWait, d.timeout = config, m.Answered().Function, s.started, briefLockWait, timeout
	d.lookout, err = pgx.ConnectConfig(ctx, s.conn.Config())
	if err != nil {
		return nil, err
	}
	if err := d.renew(ctx); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *decider) close() {
	if d.conn != nil {
		disconnect(d.conn)
	}
	disconnect(d.lookout)
}

// renew gives the decider a new session of PostgreSQL's.
func (d *decider) renew(ctx context.Context) error {
	if d.conn != nil {
		disconnect(d.conn)
	}
	conn, err := pgx.ConnectConfig(ctx, d.settings)
	if err != nil {
		return err
	}
	d.conn, d.fault = conn, ""
	d.schema, err = noteSchema(ctx, conn)
	if err != nil {
		return err
	}
	return d.define(ctx)
}

// define makes pg_temp.decide, for the decider's first term and on the server that the session has verified. Another may have lost verdicts.
func (d *decider) define(ctx context.Context) error {
	var term int64
	var same bool
	if err := d.conn.QueryRow(ctx, "SELECT term, pg_postmaster_start_time() = $1 FROM grouplog.progress", d.started).Scan(&term, &same); err != nil {
		return err
	}
	if !same {
		return errors.New("PostgreSQL has been restarted or replaced")
	}
	d.term = cmp.Or(d.term, term)
	function, err := findFunction(ctx, d.conn, d.function)
	if errors.Is(err, errNoFunction) { // each request that needs it waits, and says why
		function, err = d.function, nil
	}
	if err != nil {
		return err
	}
	signature := "'" + strings.ReplaceAll(function+parameters, "'", "''") + "'::text"
	names := strings.NewReplacer(":lock", fmt.Sprint(int64(decidingLock)), ":term", fmt.Sprint(d.term), ":signature", signature, ":function", function,
		":overturned", "'"+overturned+"'", ":outdated", "'"+sessionOutdated+"'")
	_, err = d.conn.Exec(ctx, names.Replace(decideSQL))
	return err
}

// decide gives requests their verdicts, in order, each in a transaction of its own. It then stores a cursor that is not empty.
func (d *decider) decide(ctx context.Context, submissions []submission, cursor string) error {
	if len(submissions) > 0 {
		if err := d.renewIfOutdated(ctx); err != nil {
			return err
		}
	}
	for i, s := range submissions {
		d.metrics.oldestQueued.set(s.Came)
		allowed, err := d.mayRequire(ctx, s)
		if err != nil && d.lookout.IsClosed() {
			return err
		}
		s.Slow = !allowed // an earlier request that waits may create its row, so retry judges it in its turn
		if err := d.decideOrSetAside(ctx, s, (len(submissions)-i)%perFlush == 1); err != nil {
			return err
		}
	}
	if cursor == "" {
		return nil
	}
	_, err := d.conn.Exec(ctx, "UPDATE grouplog.feed SET cursor = $1 FROM grouplog.progress WHERE term = $2", cursor, d.term)
	return err
}

func (d *decider) decideOrSetAside(ctx context.Context, s submission, flush bool) error {
	for {
		_, err := d.call(ctx, s, flush)
		switch {
		case codeOf(err) == queryCanceled && ctx.Err() == nil && !s.Slow:
			s.Slow = true
		case !contended(codeOf(err)) || !loops.Sleep(ctx, 20*time.Millisecond): // a lock on the connector's own tables
			return err
		}
	}
}

// overturned is the SQLSTATE with which decide.sql fails in place of refusing a request that must apply.
const overturned = "GL001"

const queryCanceled, lockNotAvailable = "57014", "55P03"

func contended(code string) bool { return code == lockNotAvailable || strings.HasPrefix(code, "40") }

func codeOf(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

// call reports whether the request has got a new verdict.
func (d *decider) call(ctx context.Context, s submission, flush bool) (bool, error) {
	if d.closed && s.Code == "" && s.Turn == 0 {
		s.Code, s.Message = request.CodeClosed, closedMessage+"."
	}
	for a, renewals := (attempt{flush: flush}), 1; ; renewals++ {
		decided, err := d.callOnce(ctx, s, a)
		if failure := unclearError(err); failure != nil && refuses(failure) {
			refused := s
			refused.Code, refused.Message = failure.Code, failure.Message
			decided, err = d.callOnce(ctx, refused, a)
		} else if failure != nil {
			decided, err = d.callOnce(ctx, s, attempt{flush: flush, fault: failure.Message})
		}
		if codeOf(err) != sessionOutdated {
			return decided, err
		}
		a.unchecked, err = d.renewFor(ctx, renewals)
		if err != nil {
			return false, err
		}
	}
}

// attempt is how decide.sql is to take a request.
type attempt struct {
	flush     bool
	fault     string // it only waits, for this cause
	unchecked bool   // it stands though the schema changes meanwhile; see renewFor
}

func (d *decider) callOnce(ctx context.Context, s submission, a attempt) (bool, error) {
	const query = "SELECT coalesce(code, ''), coalesce(message, '') FROM pg_temp.decide($1, $2, $3, $4, $5, $6, $7)"
	var verdicts []request.Verdict
	began := time.Now()
	d.fault = a.fault
	err := d.watchingLocks(ctx, func(ctx context.Context) (err error) {
		rows, _ := d.conn.Query(ctx, query, s, d.types, d.keep, d.retrying, a.flush, a.fault, a.unchecked)
		verdicts, err = pgx.CollectRows(rows, pgx.RowToStructByPos[request.Verdict])
		return err
	})
	switch {
	case codeOf(err) == queryCanceled && time.Since(began) < d.timeout*9/10: // by the lookout, outside the function
		return false, &pgconn.PgError{Code: lockNotAvailable, Message: "the connector's own tables are locked"}
	case len(verdicts) == 0:
		return false, askIfOverturned(s, err)
	case verdicts[0].Code == "":
		d.metrics.requests.WithLabelValues("applied").Inc()
	default:
		d.metrics.requests.WithLabelValues("refused").Inc()
		d.log.Info("a request has been refused", "request", s.ID, "author", s.Author, "code", verdicts[0].Code, "cause", verdicts[0].Message)
	}
	return true, nil
}
