package connector

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/request"
)

//go:embed decide.sql
var decideSQL string

// A run is one round trip. It has at most longestRun requests, and begins none after runTime.
const longestRun, runTime = 50, 40 * time.Millisecond

// A request that needs more than these is set aside; see waiting.go.
const briefLockWait, briefCall = 5 * time.Millisecond, 2 * time.Second

// longestRequest is how long the function may take for one request, before that is refused.
const longestRequest = 30 * time.Second

// decider has the customer's function apply requests, on one connection.
type decider struct {
	*applier
	conn              *pgx.Conn // nil until it is needed
	lockWait, timeout time.Duration
	retrying          bool      // it decides the requests that wait
	schema            string    // the fingerprint with which conn began; see outdated.go
	renewed           time.Time // when that was
	unflushed         bool      // it has retried a request with success
	serial            bool      // see hazards.go
	fault             string    // why the last request waits, if that is the schema's fault; see broken.go
}

func (a *applier) newDecider(retrying bool) *decider {
	d := &decider{applier: a, retrying: retrying, lockWait: briefLockWait, timeout: briefCall}
	if retrying {
		d.timeout = a.longestRequest
	}
	return d
}

func (d *decider) close() {
	if d.conn != nil {
		disconnect(d.conn)
	}
	d.conn = nil
}

// renew gives the decider a new session of PostgreSQL's.
func (d *decider) renew(ctx context.Context) (err error) {
	d.close()
	config := d.settings.Copy()
	config.RuntimeParams["statement_timeout"] = fmt.Sprint(d.timeout.Milliseconds())
	d.conn, err = pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	if _, err := d.conn.Exec(ctx, "SET statement_timeout = 0"); err != nil { // the catalog may be very large
		return err
	}
	d.fault = ""
	d.schema, err = noteSchema(ctx, d.conn)
	if err != nil {
		return err
	}
	hazard, err := d.findHazard(ctx, d.conn, d.schema)
	if err != nil {
		return err
	}
	d.renewed, d.serial = time.Now(), hazard != ""
	return d.define(ctx)
}

// define makes decide.sql's routines, but only on the server that the session has verified. Another may have lost verdicts.
func (d *decider) define(ctx context.Context) error {
	var same bool
	if err := d.conn.QueryRow(ctx, "SELECT pg_postmaster_start_time() = $1", d.started).Scan(&same); err != nil {
		return err
	}
	if !same {
		return errors.New("PostgreSQL has been restarted or replaced")
	}
	function, err := findFunction(ctx, d.conn, d.function)
	if errors.Is(err, errNoFunction) { // each request that needs it waits, and says why
		function, err = d.function, nil
	}
	if err != nil {
		return err
	}
	signature := "'" + strings.ReplaceAll(function+parameters, "'", "''") + "'::text"
	names := strings.NewReplacer(":lock", fmt.Sprint(int64(decidingLock)), ":turn_lock", fmt.Sprint(int64(turnLock)), ":term", fmt.Sprint(d.term),
		":signature", signature, ":function", function, ":overturned", "'"+overturned+"'", ":outdated", "'"+sessionOutdated+"'",
		":run_time", fmt.Sprintf("interval '%d ms'", runTime.Milliseconds()), ":timeout", fmt.Sprintf("interval '%d ms'", d.timeout.Milliseconds()))
	_, err = d.conn.Exec(ctx, names.Replace(decideSQL)+"; RESET statement_timeout")
	return err
}

// flush waits until all verdicts are on disk, and stores a cursor that is not empty.
func (d *decider) flush(ctx context.Context, cursor string) error {
	if d.conn == nil {
		if err := d.renew(ctx); err != nil {
			return err
		}
	}
	const flush = `WITH stored AS (UPDATE grouplog.feed SET cursor = $1 FROM grouplog.progress WHERE term = $2 AND $1 <> '')
` + markStream + ", set_config('synchronous_commit', 'on', true)"
	_, err := d.conn.Exec(ctx, flush, cursor, d.term)
	return err
}

// attempt is how a run is to be taken.
type attempt struct {
	company   company
	fault     string // its requests only wait, for this cause
	unchecked bool   // they stand though the schema changes meanwhile; see renewFor
}

// company says whether other requests may run meanwhile. The last two do not hold up everything behind a waiting request, which may be slow.
type company int

const (
	alone company = iota
	together
	aloneIfFree // and otherwise together
	aloneOrWait // in grouplog.waiting
)

// runResult says how far a run has come, which may be short of its end.
type runResult struct {
	done    int    // requests that have a verdict, or wait
	decided bool   // the last of those has got its verdict just now
	stop    string // one of these, if it is why the next is not done
}

const serializationFailure, duplicateKey, outOfMemory, tooSlow = "conflict", "duplicate", "memory", "slow"

func (r runResult) conflicted() bool { return r.stop != "" && r.stop != tooSlow }

// countConflict adds this run's to a request's. A duplicate key may come of an old snapshot, but seldom does, so one more run is to tell.
func (r runResult) countConflict(earlier int) int {
	if r.stop == duplicateKey {
		return aloneAfter
	}
	return earlier + 1
}

// decide gives new requests their verdicts or sets them aside, in order, each in a transaction of its own.
func (d *decider) decide(ctx context.Context, run []submission, a attempt) (runResult, error) {
	newest := slices.MaxFunc(run, func(a, b submission) int { return a.read.Compare(b.read) })
	if err := d.renewIfOutdated(ctx, newest.read); err != nil {
		return runResult{}, err
	}
	for i, s := range run {
		allowed, err := d.mayRequire(ctx, s)
		if err != nil && d.lookout.isLost() {
			return runResult{}, err
		}
		run[i].Slow = s.Slow || !allowed // an earlier request that waits may create its row, so retry judges it in its turn
	}
	for {
		result, err := d.call(ctx, run, a)
		switch {
		case codeOf(err) == queryCanceled && ctx.Err() == nil && !run[0].Slow:
			run[0].Slow = true
		case !contended(codeOf(err)) || !loops.Sleep(ctx, 20*time.Millisecond): // a lock on the connector's own tables
			return result, err
		}
		run = run[:1]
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

// call deals with the errors that a run's first request can end in. decide.sql ends a run before a later one that would.
func (d *decider) call(ctx context.Context, run []submission, a attempt) (runResult, error) {
	for i, s := range run {
		if d.closed && s.Code == "" && !s.Applied {
			run[i].Code, run[i].Message = request.CodeClosed, closedMessage+"."
		}
	}
	for renewals := 1; ; renewals++ {
		result, err := d.callOnce(ctx, run, a)
		if failure := unclearError(err); failure != nil && refuses(failure) {
			refused := run[0]
			refused.Code, refused.Message = failure.Code, failure.Message
			result, err = d.callOnce(ctx, []submission{refused}, a)
		} else if failure != nil {
			result, err = d.callOnce(ctx, run[:1], attempt{company: a.company, fault: failure.Message})
		}
		if codeOf(err) != sessionOutdated {
			return result, err
		}
		run = run[:1]
		a.unchecked, err = d.renewFor(ctx, renewals)
		if err != nil {
			return runResult{}, err
		}
	}
}

// callOnce makes one round trip, in the company that the attempt asks for.
func (d *decider) callOnce(ctx context.Context, run []submission, a attempt) (runResult, error) {
	d.fault = a.fault
	switch {
	case d.serial:
		a.company = alone
	case a.company == alone || a.company == together:
	case d.validator.patient.TryRLock():
		defer d.validator.patient.RUnlock()
		a.company = alone
	case a.company == aloneOrWait:
		run, a.fault = run[:1], "it conflicts with other requests"
	}
	if a.company == alone {
		leave, err := d.validator.exclude(ctx)
		if err != nil {
			return runResult{}, err
		}
		defer leave()
		return d.send(ctx, run, a, 0)
	}
	if d.retrying {
		d.validator.patient.Lock()
		defer d.validator.patient.Unlock()
	}
	phase, leave, err := d.validator.join(ctx)
	if err != nil {
		return runResult{}, err
	}
	defer leave()
	return d.send(ctx, run, a, phase)
}

// send calls decide.sql. Outside a phase, the run is alone.
func (d *decider) send(ctx context.Context, run []submission, a attempt, phase int64) (result runResult, _ error) {
	const query = "CALL pg_temp.decide_run($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, NULL)"
	texts, senders, repeats := make([]json.RawMessage, len(run)), make([]string, len(run)), false
	for i := range run {
		texts[i], _ = json.Marshal(&run[i]) // a submission always encodes
		senders[i], repeats = run[i].Sender, repeats || run[i].repeats()
	}
	lockWait := d.lockWait
	if phase == 0 { // everyone waits meanwhile
		lockWait = briefLockWait
	}
	var outcomes []string
	began := time.Now()
	err := d.lookout.watching(ctx, d.conn, lockWait, func(ctx context.Context) error {
		return d.conn.QueryRow(ctx, query, texts, verdictIDs(run), senders, repeats, d.types, d.keep, d.retrying, phase, a.fault, a.unchecked).Scan(&outcomes)
	})
	switch {
	case codeOf(err) == queryCanceled && time.Since(began) < d.timeout*9/10: // by the lookout, outside the function
		return result, &pgconn.PgError{Code: lockNotAvailable, Message: "the connector's own tables are locked"}
	case err != nil:
		return result, askIfOverturned(run[0], err)
	}
	for outcome := range slices.Chunk(outcomes, 3) {
		switch s, kind := &run[result.done], outcome[0]; kind {
		case "applied", "refused":
			result.done, result.decided = result.done+1, true
			d.metrics.requests.WithLabelValues(kind).Inc()
			if s.Key != nil { // or nobody could read its verdict
				d.verdictsOwed.add()
			}
			if phase == 0 {
				d.metrics.alone.Inc()
			}
			if kind == "refused" {
				d.log.Info("a request has been refused", "request", s.ID, "author", s.Author, "code", outcome[1], "cause", outcome[2])
			}
		case "known", "waits":
			result.done, result.decided = result.done+1, false
		default:
			result.stop = kind
		}
	}
	if result.conflicted() {
		d.metrics.conflicts.Inc()
	}
	return result, nil
}
