package office

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/record"
	asked "github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// To save a request to PostgreSQL is not to apply it. So a review puts it under its author's name, and leaves it listed until its verdict
// says that it has applied. A verdict is final, so after a refusal the next review puts it under the next of a series of ids.

// verdictPolls is how often a review looks for the verdict, verdictPeriod apart.
const verdictPolls, verdictPeriod = 50, 100 * time.Millisecond

func isRequest(item *pb.Refused) bool {
	return len(item.Edits) == 1 && item.Edits[0].Type == asked.Type && item.Edits[0].Op == pb.Edit_PUT && asked.InRegion(item.Region)
}

func (s *Server) applyRequest(ctx context.Context, r *request, name refusedName, item *pb.Refused) (any, error) {
	put, made := item.Edits[0], asked.Of(item.Edits[0])
	author := cmp.Or(item.User, item.Device)
	if item.ClaimedAuthor != nil { // the reviewer has seen that, and takes on a request whose author nobody knows
		author = cmp.Or(*item.ClaimedAuthor, r.grant.User, r.grant.Subject)
	}
	if _, err := s.nextOfSeries(ctx, r, name.Region, put); err != nil {
		return nil, err
	}
	setField(put, asked.AuthorField, author)
	p := part{region: name.Region, edits: item.Edits}
	if err := p.prepare(r); err != nil {
		return nil, err
	}
	receipt, err := s.commit(ctx, r, write{Submission: p.submission, Reviews: name.Number, Left: 1, Edits: []uint32{0}, Requester: author})
	if err == nil {
		err = callFailure(receipt)
	}
	if err == nil {
		err = s.awaitApplied(ctx, r, name.Region, made, put.Id)
	}
	if err == nil {
		_, err = s.dismiss(ctx, r, name, &pb.Receipt{Position: uint64(receipt.Position), Changed: receipt.Changed})
	}
	return receipt, err
}

// nextOfSeries turns a request's put into that of the first of its series which has no refusal. It returns the earlier ones' refusals.
func (s *Server) nextOfSeries(ctx context.Context, r *request, region string, put *pb.Edit) ([]asked.Verdict, error) {
	made := asked.Of(put)
	latest := func(first string) (id string, refusals []asked.Verdict, _ error) {
		for id = first; ; id = fmt.Sprint(first, "-", len(refusals)+1) {
			sealed, err := s.verdictOn(ctx, r, region, made, id)
			if err != nil || !asked.Refuses(sealed) {
				return id, refusals, err
			}
			refusal, _ := asked.OpenVerdict(made.Key, sealed) // an earlier request's has another key
			refusals = append(refusals, refusal)
		}
	}
	id, refusals, err := latest(put.Id)
	if id != put.Id || len(made.Repeats) > 0 {
		origins := made.Origins(put.Id)
		for i := range origins {
			origins[i].Again = false // its user may have made it again since, and gone on
		}
		setField(put, asked.RepeatsField, origins)
		put.Id = id
	}
	var fallbacks []asked.Fallback
	_ = json.Unmarshal(made.Fallbacks, &fallbacks) // most have none
	earlier := [][]string{made.After}
	for _, f := range fallbacks {
		earlier = append(earlier, f.Unless)
	}
	for _, ids := range earlier {
		for i := 0; i < len(ids) && err == nil; i++ {
			ids[i], _, err = latest(ids[i])
		}
	}
	if len(made.After) > 0 {
		setField(put, asked.AfterField, made.After)
	}
	if len(fallbacks) > 0 {
		setField(put, asked.FallbacksField, fallbacks)
	}
	return refusals, err
}

func setField(put *pb.Edit, name string, value any) {
	text, _ := json.Marshal(value) // it has come from JSON
	put.Fields = append(slices.DeleteFunc(put.Fields, func(f *pb.Field) bool { return f.Name == name }), &pb.Field{Name: name, Value: text})
}

// verdictOn returns a request's sealed verdict, or nil if it has none.
func (s *Server) verdictOn(ctx context.Context, r *request, region string, made asked.Request, id string) ([]byte, error) {
	q := recordQuery{Table: record.Table{Region: region, Type: asked.VerdictType}, ID: asked.VerdictID(asked.Sender(made.Stream), id), Small: true}
	found, err := s.readRecord(ctx, r, s.router.ShardOf(region), q)
	if err != nil && wire.RefusalFor(err).Code != wire.CodeNotFound {
		return nil, err
	}
	return found.Bytes[asked.SealedField], nil
}

// awaitVerdict returns nil if none comes in time.
func (s *Server) awaitVerdict(ctx context.Context, r *request, region string, made asked.Request, id string) (*asked.Verdict, error) {
	for n := 0; n < verdictPolls && loops.Sleep(ctx, verdictPeriod); n++ {
		sealed, err := s.verdictOn(ctx, r, region, made, id)
		if err != nil {
			return nil, err
		}
		if verdict, err := asked.OpenVerdict(made.Key, sealed); err == nil {
			return &verdict, nil
		}
	}
	return nil, nil
}

func (s *Server) awaitApplied(ctx context.Context, r *request, region string, made asked.Request, id string) error {
	switch verdict, err := s.awaitVerdict(ctx, r, region, made, id); {
	case err != nil:
		return err
	case verdict == nil:
		return wire.Refuse(wire.CodeImpossible, "the request has been sent, and PostgreSQL has yet to answer. It stays listed: apply it again to learn the verdict")
	case verdict.Code != "":
		return wire.Refuse(wire.CodeImpossible, "PostgreSQL has refused the request, which stays listed: %s (%s)", verdict.Message, verdict.Code)
	}
	return nil
}
