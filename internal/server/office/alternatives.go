package office

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet sends an edit as it has to be without the earlier ones that have failed, and adds how it was made on top of them.
// Which of the two is right for a review depends on whether the office has applied those.

// alternativeOf returns that other form of a listed edit, or nil. It differs only in what it expects to replace, and in the fields that
// a put leaves to others, so that a reviewer applies nothing but what the list shows.
func alternativeOf(e *pb.Edit) *pb.Edit {
	if e.Alternative.GetAfter() == 0 {
		return nil
	}
	made, err := wire.DecodeEdit(e.Alternative.Edit)
	if err != nil {
		return nil
	}
	creates := e.Op == pb.Edit_PATCH && made.Op == pb.Edit_PUT && made.SeenHash != nil && *made.SeenHash == 0
	listed := fieldsByName(e.Fields)
	differs := func(f *pb.Field) bool {
		own := listed[f.Name]
		return own != nil && (own.Kind != f.Kind || !bytes.Equal(own.Value, f.Value))
	}
	sameShape := made.Op == e.Op && (made.SeenHash == nil) == (e.SeenHash == nil) && e.Op != pb.Edit_PUT
	if !creates && !sameShape || slices.ContainsFunc(made.Fields, differs) {
		return nil
	}
	other := proto.CloneOf(e)
	other.Op, other.Fields, other.SeenPlace, other.SeenHash = made.Op, made.Fields, made.SeenPlace, made.SeenHash
	other.Alternative, other.Carries = nil, nil
	return other
}

func fieldsByName(fields []*pb.Field) map[string]*pb.Field {
	byName := map[string]*pb.Field{}
	for _, f := range fields {
		byName[f.Name] = f
	}
	return byName
}

// formToApply returns a listed edit as it is to apply to its record in a region.
func (s *Server) formToApply(ctx context.Context, region string, e *pb.Edit) (*pb.Edit, error) {
	other, after := alternativeOf(e), e.Alternative.GetAfter()
	if other == nil {
		return e, nil
	}
	made, err := s.repeated(ctx, s.router.ShardOf(region), repeatQuery{record.Table{Region: region, Type: e.Type}, e.Id, after})
	if made {
		return other, err
	}
	return e, err
}

type repeatQuery struct {
	Table record.Table
	ID    string
	Mark  uint64
}

func repeatedOn(shard *store.Shard, q repeatQuery) (bool, error) {
	return shard.Repeated(q.Table, q.ID, q.Mark)
}
