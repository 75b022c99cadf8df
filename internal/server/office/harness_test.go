package office

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

var everything = []string{auth.Everything}

var specification = sync.OnceValues(func() (*openapi3.T, error) {
	spec, err := openapi3.NewLoader().LoadFromData(OpenAPI)
	if err != nil {
		return nil, err
	}
	return spec, spec.Validate(context.Background())
})

// bed is a cluster of real processes. Every exchange through it is checked against the OpenAPI file.
type bed struct {
	*localcluster.Cluster
	http     *http.Client
	routes   *http.ServeMux // only to match requests to patterns
	answered sync.Map       // the patterns that have been answered with success
}

func newBed(t *testing.T, options localcluster.Options) *bed {
	b := &bed{Cluster: localcluster.ForTest(t, options), routes: http.NewServeMux()}
	b.http = &http.Client{Transport: &http.Transport{TLSClientConfig: b.TLS()}}
	t.Cleanup(b.http.CloseIdleConnections)
	new(Server).Mount(b.routes)
	return b
}

// user is a token in one test.
type user struct {
	*testing.T
	bed   *bed
	token string
	node  int
}

func (b *bed) user(t *testing.T, device string, read, write []string) user {
	token, err := b.IssueToken(auth.Claims{Device: device, Read: read, Write: write})
	if err != nil {
		t.Fatal(err)
	}
	return user{t, b, token, b.Size() - 1}
}

func (u user) access() exchange.Options {
	return exchange.Options{Addresses: u.bed.Addrs(), TLS: u.bed.TLS(), Token: exchange.FixedToken(u.token), Stall: 3 * time.Second}
}

// call makes a request such as "GET /v1/tables", with headers as pairs. It waits out transient faults.
func (u user) call(request, body string, headers ...string) (status int, reply string) {
	u.Helper()
	if strings.HasSuffix(request, "/resolve") { // it may have applied before a 503, so the manual has it sent again under a key
		headers = append([]string{"Idempotency-Key", fmt.Sprint(u.Name(), resolutions.Add(1))}, headers...)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status, reply = u.send(request, body, headers...)
		if status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return status, reply
		}
	}
}

// send makes a request once.
func (u user) send(request, body string, headers ...string) (status int, reply string) {
	u.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(u.Context(), method, "https://"+u.bed.Addrs()[u.node]+path, strings.NewReader(body))
	u.check(err)
	r.Header.Set("Authorization", "Bearer "+u.token)
	if body != "" {
		r.Header.Set("Content-Type", "application/json")
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := u.bed.http.Do(r)
	u.check(err)
	text, err := io.ReadAll(response.Body)
	u.check(errors.Join(err, response.Body.Close()))
	if err := u.bed.conform(r, body, response, text); err != nil {
		u.Errorf("%s is not as openapi.yaml says: %.2000v", request, err)
	}
	return response.StatusCode, string(text)
}

func (b *bed) conform(r *http.Request, body string, response *http.Response, reply []byte) error {
	spec, err := specification()
	_, pattern := b.routes.Handler(r)
	_, path, _ := strings.Cut(pattern, " ")
	item := spec.Paths.Value(path)
	if err != nil || item == nil {
		return err
	}
	input := &openapi3filter.RequestValidationInput{
		Request: r, PathParams: map[string]string{},
		Route:   &routers.Route{Spec: spec, Path: path, PathItem: item, Method: r.Method, Operation: item.GetOperation(r.Method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true},
	}
	if response.StatusCode == http.StatusOK {
		b.answered.Store(pattern, true)
		given := strings.Split(r.URL.EscapedPath(), "/")
		for i, segment := range strings.Split(path, "/") {
			input.PathParams[strings.Trim(segment, "{}")] = given[i]
		}
		if body != "" {
			r.Body = io.NopCloser(strings.NewReader(body))
		}
		err = openapi3filter.ValidateRequest(r.Context(), input)
	}
	return errors.Join(err, openapi3filter.ValidateResponse(r.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(reply)),
	}))
}

func (u user) check(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u user) ok(request, body string, headers ...string) string {
	u.Helper()
	status, reply := u.call(request, body, headers...)
	if status != http.StatusOK {
		u.Fatalf("%s: %d %s", request, status, reply)
	}
	return reply
}

// shows expects success, and a reply that holds want.
func (u user) shows(want, request, body string, headers ...string) {
	u.Helper()
	if reply := u.ok(request, body, headers...); !strings.Contains(reply, want) {
		u.Errorf("%s: got %.1000s, want %s", request, reply, want)
	}
}

// refused expects a refusal such as "404 not_found", and returns its message.
func (u user) refused(want, request, body string, headers ...string) string {
	u.Helper()
	status, reply := u.call(request, body, headers...)
	var refusal wire.Refusal
	if err := json.Unmarshal([]byte(reply), &refusal); err != nil || fmt.Sprint(status, " ", refusal.Code) != want {
		u.Errorf("%.200s %.200s: got %d %.300s, want %s", request, body, status, reply, want)
	}
	return refusal.Message
}

func get[T any](u user, request, body string, headers ...string) (reply T) {
	u.Helper()
	u.check(json.Unmarshal([]byte(u.ok(request, body, headers...)), &reply))
	return reply
}

// operate repeats an operator's call through transient faults.
func (u user) operate(call func() error) {
	u.Helper()
	err := call()
	for deadline := time.Now().Add(time.Minute); err != nil && !admin.Refused(err) && time.Now().Before(deadline); err = call() {
		time.Sleep(100 * time.Millisecond)
	}
	u.check(err)
}

func (u user) regroup(how func(regroup.Client, context.Context, regroup.Order) (regroup.Outcome, error), region, typ string) {
	u.Helper()
	order := regroup.Order{Target: regroup.Target{Region: region, Type: typ}, Request: time.Now().String()}
	u.operate(func() error {
		_, err := how(regroup.Client{Admin: u.bed.Admin()}, u.Context(), order)
		return err
	})
}

func (u user) trim(before time.Time) {
	u.Helper()
	u.operate(func() error {
		return u.bed.Admin().Call(u.Context(), http.MethodPost, retention.TrimPath, retention.TrimRequest{Before: before}, nil)
	})
}

// setRule returns once every node has the rule: listing the rules brings a node up to date.
func (u user) setRule(rule Rule) {
	u.Helper()
	u.operate(func() error { return u.bed.Admin().Call(u.Context(), http.MethodPost, PolicyPath, rule, nil) })
	for _, address := range u.bed.Addrs() {
		u.operate(func() error { return u.bed.Admin().At(address).Call(u.Context(), http.MethodGet, PolicyPath, nil, nil) })
	}
}

// fill puts records r0, r1, ... at places p0, p1, ... in one upload.
func (u user) fill(region, typ string, records int, fields string) {
	u.Helper()
	edits := make([]string, records)
	for i := range edits {
		edits[i] = fmt.Sprintf(`{"op":"put","type":%q,"id":"r%d","place":"p%d","fields":%s}`, typ, i, i, fields)
	}
	u.ok("POST /v1/uploads", fmt.Sprintf(`{"region":%q,"edits":[%s]}`, region, strings.Join(edits, ",")))
}

// drain reads the feed to its end, and returns the changes and the cursor after them.
func (u user) drain(query, cursor string) (changes []FeedChange, next string) {
	u.Helper()
	for {
		page := get[Feed](u, "GET /v1/feed?cursor="+cursor+query, "")
		changes, cursor = append(changes, page.Changes...), page.Cursor
		if !page.More {
			return changes, cursor
		}
	}
}

var resolutions atomic.Int64
