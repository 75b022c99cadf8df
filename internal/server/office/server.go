// Package office is the JSON interface for back-office systems and for curl: uploads, records by id, groups, the change feed
// and conflicts. It is served on the tablets' port, to the same tokens. openapi.yaml describes it, and the tests hold that true.
//
// Each handler checks the token's scopes, and then runs an operation on a replica or on the leader of the region's shard.
package office

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/gateway"
	"github.com/grouplog/grouplog/internal/server/route"
)

// Limits on one request and one reply.
const (
	maxBodyBytes = wire.MaxJSONBody
	maxFields    = 1_000_000
	defaultLimit = 1000
	maxLimit     = 10_000
	pageBytes    = 4 << 20 // of records, uncompressed; one item, or one call in the feed, may pass it
	timeout      = 10 * time.Second
)

const (
	requestBytes = 256 << 10 // what a request counts as, besides its body
	readBytes    = pageBytes // and a request for a page
)

// OpenAPI describes the interface.
//
//go:embed openapi.yaml
var OpenAPI []byte

// Server serves the interface on one node.
type Server struct {
	*Settings
	operations
	// Audit is told when a request to PostgreSQL is run again under its author's name.
	Audit   *admin.Audit
	router  *route.Router
	host    *replica.Host
	leader  *decide.Leader
	budgets *admission.Control // shared with the tablets
	// These are charged only between a body's arrival and the sending of the reply, so a slow client holds none of them.
	busy, decoding budget
	copying        turns
	probing        turns      // see sizedOnReplica
	sizing         sync.Mutex // see sizeOrRead
	resolving      sync.Map   // see takeTurn
}

type endpoint struct {
	pattern string
	serve   func(context.Context, *request) (any, error)
	query   string // the parameters that it takes
	weight  int64
}

func (s *Server) endpoints() []endpoint {
	const table = "/v1/tables/{region}/{type}"
	return []endpoint{
		{"POST /v1/uploads", s.upload, stagedParameter, requestBytes},
		{"GET /v1/tables", s.listTables, "region type access", readBytes},
		{"POST /v1/find", s.find, "", 2 * readBytes},
		{"GET " + table + "/groups", s.listGroups, "", requestBytes},
		{"GET " + table + "/groups/{group}", s.readGroup, "from epoch", 2 * readBytes},
		{"GET " + table + "/records", s.listRecords, "place after limit", readBytes},
		{"GET " + table + "/records/{id}", s.getRecord, "", requestBytes},
		{"PUT " + table + "/records/{id}", s.editRecord, stagedParameter, requestBytes},
		{"PATCH " + table + "/records/{id}", s.editRecord, stagedParameter, requestBytes},
		{"DELETE " + table + "/records/{id}", s.editRecord, "", requestBytes},
		{"POST " + table + "/records/{id}/move", s.moveRecord, stagedParameter, requestBytes},
		{"GET /v1/feed", s.readFeed, "cursor consumer region type limit wait force", readBytes},
		{"GET /v1/consumers", s.listConsumers, "", requestBytes},
		{"PUT /v1/consumers/{name}", s.putConsumer, "", requestBytes},
		{"DELETE /v1/consumers/{name}", s.deleteConsumer, "", requestBytes},
		{"POST /v1/consumers/{name}/commit", s.commitConsumer, "", requestBytes},
		{"POST /v1/connector", s.takeHeartbeat, "", requestBytes},
		{"GET /v1/conflicts", s.listConflicts, "region type record writer after limit", readBytes},
		{"GET /v1/conflicts/count", s.countConflicts, "region type record writer", readBytes},
		{"GET /v1/conflicts/{region}/{id}", s.getConflict, "", 2 * readBytes},
		{"POST /v1/conflicts/{region}/{id}/resolve", s.repeatable(s.resolveConflict), stagedParameter, requestBytes},
		{"GET /v1/refused", s.listRefused, "region type after limit", readBytes},
		{"POST /v1/refused/{region}/{id}/apply", s.repeatable(s.applyRefused), "force", 2 * readBytes},
		{"DELETE /v1/refused/{region}/{id}", s.repeatable(s.dismissRefused), "", 2 * readBytes},
		{"POST /v1/requests/{region}/{id}/retry", s.retryRequest, "force", 2 * readBytes},
	}
}

// Mount adds the interface to the tablets' port.
func (s *Server) Mount(mux *http.ServeMux) {
	for _, e := range s.endpoints() {
		mux.HandleFunc(e.pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := s.serve(e, &request{Request: r, response: w, decoding: s.decoding, decoded: func() {}}); err != nil {
				wire.RefusalFor(err).Write(w)
			}
		})
	}
	mux.HandleFunc("GET /v1/openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(OpenAPI) // the client has gone
	})
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		if respelled := wire.RespellSlashes(r); respelled != nil {
			mux.ServeHTTP(w, respelled)
			return
		}
		wire.Refuse(wire.CodeNotFound, "there is no %s %.200s; /v1/openapi.yaml lists what there is", r.Method, r.URL.EscapedPath()).Write(w)
	})
}

func (s *Server) serve(e endpoint, r *request) (err error) {
	if err := s.budgets.Full(); err != nil {
		return err
	}
	r.grant, err = gateway.Authenticate(s.cluster.Verifier(), r.Request)
	if err != nil {
		return err
	}
	if err := s.cluster.CheckErased(); err != nil {
		return err
	}
	r.ticket, err = s.budgets.Admit(r.grant.Device)
	if err != nil {
		return err
	}
	defer r.ticket.Close()
	r.receipt = r.ticket.Reservation()
	defer r.receipt.Release()
	s.router.Reading(r.grant)
	gateway.WatchLink(r.Request, r.ticket)
	r.token, _ = auth.Bearer(r.Header.Get("Authorization")) // Authenticate has checked it
	if err := r.checkParameters(strings.Fields(e.query)); err != nil {
		return err
	}
	// A slow client must not keep its share for ever.
	deadline, control := clock.Now().Add(2*time.Minute), http.NewResponseController(r.response)
	if err := errors.Join(control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline)); err != nil {
		return err
	}
	size, err := r.receive()
	if err != nil {
		return err
	}
	staged, err := r.stagedBody(size)
	if err != nil {
		return err
	}
	if staged.Size > maxBodyBytes {
		return errBodySize
	}
	r.weight = e.weight
	r.release, err = s.busy.take(r.Context(), e.weight+size+2*staged.Size)
	if err != nil {
		return err
	}
	defer func() { r.release(); r.decoded() }()
	if err := r.ticket.Add(int(staged.Size)); err != nil {
		return err
	}
	ctx, stop := s.cluster.Verifier().Watch(r.Context(), r.grant)
	defer stop()
	if err := s.loadStaged(ctx, r, staged); err != nil {
		return err
	}
	if err := r.checkExpiry(); err != nil {
		return err
	}
	reply, err := e.serve(ctx, r)
	if cause := context.Cause(ctx); cause != nil && r.writing {
		// A refusal would say that nothing was done, and a receipt may hold values that the token can no longer read.
		return wire.Refuse(wire.CodeUnavailable, "the write may or may not have been applied: %v", cause)
	} else if cause != nil {
		return gateway.TokenRefusal(cause)
	}
	if r.Method == http.MethodGet { // the feed may have waited
		err = cmp.Or(r.checkExpiry(), err)
	}
	if err != nil {
		return err
	}
	body, err := s.copying.marshal(Marshal, reply)
	if err != nil {
		return err
	}
	// While the reply waits for its link it counts for its device, like a tablet's. A receipt has been charged already.
	if !r.writing {
		if err := r.receipt.Take(int64(len(body))); err != nil {
			return err
		}
	}
	s.busy.collectAfter(len(body))
	r.release()
	r.decoded()
	header := r.response.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "no-store")
	// A revocation ends a reply that is waiting for its link.
	defer context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), context.Canceled) { // which may be a client that has only stopped sending
			_ = control.SetWriteDeadline(clock.Now())
		}
	})()
	_, _ = r.response.Write(body) // the client has gone
	return nil
}

// checkExpiry is called wherever the request may have waited for its client.
func (r *request) checkExpiry() error {
	if err := r.grant.CheckExpiry(); err != nil {
		return gateway.TokenRefusal(err)
	}
	return nil
}

// Marshal returns v as one line of JSON, in which records' values keep their text.
func Marshal(v any) ([]byte, error) {
	// Through a bytes.Buffer, a large value would allocate four times its size, and keep twice what its reply is charged.
	line, err := jsonv2.Marshal(v, asStored, jsonv1.FormatDurationAsNano(true))
	return append(line, '\n'), err
}

var errBodySize = wire.Refuse(wire.CodeTooLarge, "a request's body may be at most %d bytes", maxBodyBytes)
