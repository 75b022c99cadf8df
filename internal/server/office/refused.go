package office

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// Refused is a call that a rule or a token's scopes refused, or that a device handed in before it erased its copy.
type Refused struct {
	ID     string    `json:"id"` // within its region
	Region string    `json:"region"`
	Reason Reason    `json:"reason"`
	Writer string    `json:"writer"`
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	Made   time.Time `json:"made,omitzero"` // by the tablet's clock
	Edits  []Edit    `json:"edits"`
}

// Reason says why a call was refused.
type Reason struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// RefusedList is one page of them.
type RefusedList struct {
	Refused []Refused `json:"refused"`
	Next    string    `json:"next,omitzero"`
}

func refusedOf(number uint64, item *pb.Refused) Refused {
	r := Refused{
		ID: strconv.FormatUint(number, 10), Region: item.Region, Reason: Reason{item.Reason.Code, item.Reason.Message},
		Writer: item.Device, Author: cmp.Or(item.User, item.Device), Time: time.UnixMilli(item.TimeMs).UTC(),
	}
	if made := time.UnixMilli(item.MadeMs).UTC(); item.MadeMs > 0 && made.Year() <= 9999 {
		r.Made = made
	}
	for _, e := range item.Edits {
		shown := Edit{Op: strings.ToLower(e.Op.String()), Type: e.Type, ID: e.Id}
		shown.Place, shown.MovedTo, shown.RequireHash, shown.Content = e.Place, e.MovedTo, (*Hash)(e.RequireHash), uncheckedContent(e.Fields)
		if len(e.Require) > 0 {
			shown.Require = new(uncheckedContent(e.Require))
		}
		r.Edits = append(r.Edits, shown)
	}
	return r
}

// uncheckedContent is contentOf for fields that may never have been validated. What is not JSON is shown as bytes.
func uncheckedContent(fields []*pb.Field) Content {
	byName := map[string]*pb.Field{}
	for _, f := range fields {
		if record.Validate(&pb.Edit{Op: pb.Edit_PATCH, Type: "t", Id: "i", Fields: []*pb.Field{f}}) != nil {
			f = &pb.Field{Name: f.Name, Value: f.Value, Kind: pb.Field_BYTES}
		}
		byName[f.Name] = f
	}
	return contentOf(record.MakeBody(slices.Collect(maps.Values(byName))))
}

type refusedName struct {
	Region string
	Number uint64
}

type refusedQuery struct {
	View  tableScope
	After uint64
	Limit int
	Probe bool `json:",omitzero"` // only the size is wanted
}

type shardRefused struct {
	Refused []Refused
	Size    int
}

func (s *Server) listRefused(ctx context.Context, r *request) (any, error) {
	filter, filterErr := r.filter()
	limit, limitErr := r.limit()
	after, afterErr := r.after()
	if err := cmp.Or(filterErr, limitErr, afterErr); err != nil {
		return nil, err
	}
	q, shards := refusedQuery{View: tableScope{Filter: filter, Token: r.token}}, s.shardsOf(filter)
	if len(after) > 0 {
		id, region, _ := strings.Cut(string(after), " ")
		number, err := strconv.ParseUint(id, 10, 64)
		if err != nil || checkName("region", region) != nil || filter.Region != "" && region != filter.Region {
			return nil, errBadAfter
		}
		q.After, shards = number, shards[slices.Index(shards, s.router.ShardOf(region)):]
	}
	list := shardedList[Refused]{limit: limit, name: func(r Refused) string { return r.ID + " " + r.Region }}
	list.read = func(ctx context.Context, shard replica.ShardID, limit int, probe bool) ([]Refused, int, error) {
		q := q
		q.Limit, q.Probe = limit, probe
		if shard != shards[0] {
			q.After = 0
		}
		found, err := s.refused(ctx, shard, q)
		return found.Refused, found.Size, err
	}
	refused, next, err := list.page(ctx, shards)
	return RefusedList{refused, next}, err
}

// allEdits reports whether may allows every table that a call edits.
func allEdits(item *pb.Refused, may func(region, typ string) bool) bool {
	return !slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return !may(item.Region, e.Type) })
}

func (s *Server) refusedOn(shard *store.Shard, q refusedQuery) (found shardRefused, err error) {
	readable, err := s.open(tableScope{Token: q.View.Token})
	if err != nil {
		return found, err
	}
	err = shard.Refused(q.After, func(number uint64, item *pb.Refused) error {
		wanted := slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return q.View.matches(item.Region, e.Type) })
		if wanted && allEdits(item, readable) {
			found.Refused, found.Size = append(found.Refused, refusedOf(number, item)), found.Size+proto.Size(item)
		}
		if len(found.Refused) == q.Limit || found.Size >= pageBytes {
			return io.EOF
		}
		return nil
	})
	if q.Probe {
		found.Refused = nil
	}
	return found, err
}

var errNoRefused = wire.Refuse(wire.CodeNotFound, "there is no such refused call for this token; it may have been applied or dismissed")

func refusedItemOn(shard *store.Shard, name refusedName) (*pb.Refused, error) {
	item, err := shard.RefusedItem(name.Number)
	if err == nil && (item == nil || item.Region != name.Region) {
		return nil, errNoRefused
	}
	return item, err
}

// applyRefused makes a refused call again, in the name of the request's token and subject to every rule. The call leaves the list if it applies.
func (s *Server) applyRefused(ctx context.Context, r *request) (any, error) {
	return s.review(ctx, r, true)
}

func (s *Server) dismissRefused(ctx context.Context, r *request) (any, error) {
	return s.review(ctx, r, false)
}

func (s *Server) review(ctx context.Context, r *request, apply bool) (*Receipt, error) {
	u := upload{Region: r.pathName("region"), Atomic: true}
	if err := checkName("region", u.Region); err != nil {
		return nil, err
	}
	number, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		return nil, errNoRefused
	}
	item, err := s.refusedItem(ctx, s.router.ShardOf(u.Region), refusedName{u.Region, number})
	switch {
	case err != nil:
		return nil, err
	case !allEdits(item, r.grant.CanRead):
		return nil, errNoRefused
	case !allEdits(item, r.grant.CanWrite):
		return nil, wire.Refuse(wire.CodeForbidden, "the token may not write every type that the call edits")
	}
	for i := 0; apply && i < len(item.Edits); i++ {
		if err := u.Edits.add(item.Edits[i]); err != nil {
			return nil, err
		}
	}
	w, err := r.prepare(u, "")
	if err != nil {
		return nil, err
	}
	w.Reviews = number
	receipt, err := s.commit(ctx, r, w)
	if err != nil {
		return nil, err
	}
	return receipt, s.reviewFailure(ctx, item, receipt)
}

// callFailure says why an upload's only call did not apply.
func callFailure(r *Receipt) error {
	for _, o := range r.Outcomes {
		if o.Rejection != nil && o.Rejection.Code != record.CodeAborted {
			return o.Rejection
		}
		if c := o.Conflict; c != nil && c.Code == record.ConflictChanged {
			return wire.Refuse(record.CodePrecondition, "record %q has changed since the call's writer saw it", c.Record)
		} else if c != nil && record.Aborts(c.Code) {
			return wire.Refuse(wire.CodeImpossible, "%s", missing(c.Record, c.MovedTo))
		}
	}
	return nil
}

// decideReview applies a refused call and takes it off the list in one commit. Of two reviews, only the first does either.
func decideReview(b *decide.Batch, u *decide.Upload, number uint64, verdict string) (*pb.Receipt, error) {
	item, err := refusedItemOn(b.Shard, refusedName{u.Upload.Region, number})
	if err != nil {
		return nil, err
	}
	u.Reviewed, u.Reviews, u.Request = true, number, verdict
	receipt, err := b.Upload(u)
	if err != nil {
		return nil, err
	}
	failed := slices.ContainsFunc(receipt.Outcomes, func(o *pb.Outcome) bool { return o.Rejection != nil || record.Aborts(o.Conflict.GetCode()) })
	if receipt.Error == nil && !failed { // a move has no receipt yet, and its end does both
		err = cmp.Or(b.DropRefused(number, item), b.NoteAnswer(verdict, receipt))
	}
	return receipt, err
}
