package office

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/record"
	asked "github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// The office runs a request that PostgreSQL has refused again as a review does: as the next of its series, which repeats its parts.
// So it takes its turn among its tablet's requests, is replayed after a restore, and counts once if that tablet makes it again too.

// Retry is what has become of a request that the office has run again.
type Retry struct {
	ID    string `json:"id"`    // under which it has run
	State string `json:"state"` // one of the three below
	asked.Verdict
}

// The states of a Retry.
const (
	RetryApplied = "applied"
	RetryRefused = "refused"
	RetryWaiting = "waiting"
)

func (s *Server) retryRequest(ctx context.Context, r *request) (any, error) {
	region := r.pathName("region")
	force, err := r.number("force", 0, 0, 1)
	if err := cmp.Or(err, checkName("region", region), checkName("id", r.pathName("id"))); err != nil {
		return nil, err
	}
	if !r.grant.CanRead(region, asked.Type) || !r.grant.CanWrite(region, asked.Type) {
		return nil, wire.Refuse(wire.CodeForbidden, "the token must read and write */%s", asked.Type)
	}
	if err := s.cluster.Require(7); err != nil {
		return nil, err
	}
	put, made, err := s.firstOfSeries(ctx, r, region, r.pathName("id"))
	if err != nil {
		return nil, err
	}
	refusals, err := s.nextOfSeries(ctx, r, region, put)
	if err != nil {
		return nil, err
	}
	if len(refusals) == 0 {
		return nil, wire.Refuse(wire.CodeImpossible, "PostgreSQL has not refused this request: it has applied, or has no verdict yet")
	}
	if force == 0 && slices.ContainsFunc(refusals, leavesDoubt) {
		return nil, wire.Refuse(wire.CodeImpossible, "this request may have applied already, or its author may have had no right to it: read its refusal, and then retry it by force")
	}
	if err := s.putRetry(ctx, r, region, put, made.Author); err != nil {
		return nil, err
	}
	switch verdict, err := s.awaitVerdict(ctx, r, region, made, put.Id); {
	case verdict == nil:
		return Retry{ID: put.Id, State: RetryWaiting}, err
	case verdict.Code != "":
		return Retry{put.Id, RetryRefused, *verdict}, nil
	}
	return Retry{ID: put.Id, State: RetryApplied}, nil
}

func leavesDoubt(v asked.Verdict) bool {
	return v.Code == asked.CodeUnknown || v.Code == asked.CodeForbidden
}

// firstOfSeries returns the put of a request, or of the one that it retries.
func (s *Server) firstOfSeries(ctx context.Context, r *request, region, id string) (*pb.Edit, asked.Request, error) {
	found, err := s.requestRecord(ctx, r, region, id)
	if err != nil || found == nil || !asked.InRegion(region) {
		return nil, asked.Request{}, cmp.Or[error](err, wire.Refuse(wire.CodeNotFound, "the cluster has no such request: it keeps them for the connector's keep_days"))
	}
	made, err := asked.Parse(found.Fields)
	if err != nil {
		return nil, made, wire.Refuse(wire.CodeImpossible, "the request is malformed: %v", err)
	}
	if at := strings.LastIndex(id, "-"); made.RetriedBy != "" && at >= 0 {
		return s.firstOfSeries(ctx, r, region, id[:at])
	}
	put, err := (&Edit{Op: "put", Type: asked.Type, ID: id, Change: Change{Place: &found.Place, Content: found.Content}}).proto()
	return put, made, err
}

// requestRecord returns nil if there is none.
func (s *Server) requestRecord(ctx context.Context, r *request, region, id string) (*Record, error) {
	found, err := s.readRecord(ctx, r, s.router.ShardOf(region), recordQuery{Table: record.Table{Region: region, Type: asked.Type}, ID: id, Small: true})
	if err == nil {
		return &found, nil
	}
	if wire.RefusalFor(err).Code == wire.CodeNotFound {
		return nil, nil
	}
	return nil, err
}

// putRetry saves a retry, unless somebody has already.
func (s *Server) putRetry(ctx context.Context, r *request, region string, put *pb.Edit, author string) error {
	if found, err := s.requestRecord(ctx, r, region, put.Id); found != nil || err != nil {
		return err
	}
	who := cmp.Or(r.grant.User, r.grant.Subject)
	setField(put, asked.RetriedByField, who)
	p := part{region: region, edits: []*pb.Edit{put}}
	if err := p.prepare(r); err != nil {
		return err
	}
	p.submission.RetryFor = author
	receipt, err := s.commit(ctx, r, write{Submission: p.submission})
	if err != nil {
		return err
	}
	if failure := callFailure(receipt); failure != nil { // the rule lets nobody replace one that has come meanwhile
		if found, _ := s.requestRecord(ctx, r, region, put.Id); found == nil {
			return failure
		}
		return nil
	}
	s.Audit.Record(admin.AuditEntry{Who: who, From: r.RemoteAddr, Action: r.Method + " " + r.URL.RequestURI(), Status: http.StatusOK})
	return nil
}
