package decide

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// signed gives a request to PostgreSQL its author and the author's scopes, if it names none. Only the server knows which of a token's claims that is.
func (u *Upload) signed(put *pb.Edit, body record.Body) record.Body {
	if put.Type != request.Type || body.Get(request.AuthorField).Kind != pb.Field_ABSENT {
		return body
	}
	author, _ := json.Marshal(cmp.Or(u.User, u.Device)) // a string always encodes
	fields := []*pb.Field{{Name: request.AuthorField, Value: author}}
	if len(request.Conditions(body.Get(request.EditsField).Value)) > 0 {
		reads, _ := json.Marshal(u.ReadScopes)
		fields = append(fields, &pb.Field{Name: request.ReadsField, Value: reads})
	}
	return body.Patched(record.MakeBody(fields))
}

// forges reports whether a request has a field that is the nodes' to fill in. A retry has its original's scopes.
func (u *Upload) forges(put *pb.Edit) bool {
	return u.RetryFor == "" && slices.ContainsFunc(put.Fields, func(f *pb.Field) bool {
		return strings.EqualFold(f.Name, request.ReadsField) || strings.EqualFold(f.Name, request.RetriedByField)
	})
}

// readsConditions reports whether a request's author may read each table that it has conditions on. The verdict would tell their values.
func (u *Upload) readsConditions(put *pb.Edit) bool {
	unread := func(c request.Condition) bool {
		return c.Region != record.FleetRegion && !auth.ScopesCover(u.ReadScopes, c.Region, c.Type)
	}
	return !slices.ContainsFunc(put.Fields, func(f *pb.Field) bool { // request.Parse takes a name in any case
		return strings.EqualFold(f.Name, request.EditsField) && slices.ContainsFunc(request.Conditions(f.Value), unread)
	})
}
