package office

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
)

// request is an HTTP request whose token is good.
type request struct {
	*http.Request
	response http.ResponseWriter
	query    url.Values
	token    string
	grant    *auth.Grant
	ticket   *admission.Ticket
	receipt  *admission.Reservation
	body     [][]byte // in the pieces in which it arrived
	writing  bool     // a write has been handed on, and may apply whatever becomes of the token
	verdict  string   // the hash of a resolution or review that has an idempotency key
	decoding budget
	release  func() // gives back its share of Server.busy, which may be done early
	decoded  func() // likewise, of decoding

	weighing sync.Mutex // guards weight, and release while a request reads from several goroutines
	weight   int64      // what it has been charged for the values that it reads
}

func (r *request) pathName(wildcard string) string { return wire.PathName(r.Request, wildcard) }

// checkParameters refuses a misspelt filter, which would otherwise silently widen the answer.
func (r *request) checkParameters(allowed []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return wire.Refuse(wire.CodeMalformed, "the query: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(allowed, name) || len(values) > 1 {
			return wire.Refuse(wire.CodeMalformed, "the parameter %.60q is unknown or repeated; this request takes %q", name, allowed)
		}
	}
	r.query = query
	return nil
}

func (r *request) number(name string, fallback, least, most uint64) (uint64, error) {
	if !r.query.Has(name) {
		return fallback, nil
	}
	n, err := strconv.ParseUint(r.query.Get(name), 10, 64)
	if err != nil || n < least || n > most {
		return 0, wire.Refuse(wire.CodeMalformed, "%s must be a whole number from %d to %d", name, least, most)
	}
	return n, nil
}

func (r *request) limit() (int, error) {
	n, err := r.number("limit", defaultLimit, 1, maxLimit)
	return int(n), err
}

func checkName(what, name string) error {
	if err := record.CheckName(what, name); err != nil {
		return wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	return nil
}

// table returns the table in the path, if may allows it.
func (r *request) table(verb string, may func(region, typ string) bool) (record.Table, error) {
	t := record.Table{Region: r.pathName("region"), Type: r.pathName("type")}
	if err := cmp.Or(checkName("region", t.Region), checkName("type", t.Type)); err != nil {
		return t, err
	}
	if !may(t.Region, t.Type) {
		return t, wire.Refuse(wire.CodeForbidden, "the token may not %s %s", verb, t)
	}
	return t, nil
}

func (r *request) readableTable() (record.Table, error) { return r.table("read", r.grant.CanRead) }

// Filter narrows a list or the feed. An empty name stands for any.
type Filter struct {
	Region string `json:"region,omitzero"`
	Type   string `json:"type,omitzero"`
}

func (r *request) filter() (Filter, error) {
	f := Filter{r.query.Get("region"), r.query.Get("type")}
	return f, f.check(r.grant)
}

func (f Filter) matches(region, typ string) bool {
	return (f.Region == "" || f.Region == region) && (f.Type == "" || f.Type == typ)
}

func (f Filter) check(grant *auth.Grant) error {
	if err := cmp.Or(checkName("region", cmp.Or(f.Region, "any")), checkName("type", cmp.Or(f.Type, "any"))); err != nil {
		return err
	}
	if f.Region != "" && f.Type != "" && !grant.CanRead(f.Region, f.Type) {
		return wire.Refuse(wire.CodeForbidden, "the token may not read %s/%s", f.Region, f.Type)
	}
	return nil
}

// tableScope is the tables that a request may see and has asked for. The token travels with it, so that the replica does the filtering.
type tableScope struct {
	Filter
	Token  string
	Within []string `json:",omitzero"` // if set, only the tables that these scopes cover too
	Write  bool     // the tables that the token may write, in place of those that it may read
}

func (s *Server) open(v tableScope) (shows func(region, typ string) bool, err error) {
	grant, err := s.cluster.Verifier().Verify(v.Token)
	if err != nil {
		// The node that took the request has accepted the token. This node's settings may be behind, so the error is retryable.
		return nil, wire.Refuse(wire.CodeUnavailable, "a replica could not confirm the token: %v", err)
	}
	may := grant.CanRead
	if v.Write {
		may = grant.CanWrite
	}
	return func(region, typ string) bool {
		return v.matches(region, typ) && may(region, typ) && (v.Within == nil || auth.ScopesCover(v.Within, region, typ))
	}, nil
}
