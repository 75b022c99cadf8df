package files

import (
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A restore may lose a file whose only copy is on the tablet of a user who may no longer write. So a reader can upload a file
// that a record names. A listed call is not enough, since a reader can have any call listed.

var errMayNotWrite = wire.Refuse(wire.CodeForbidden, "the token may not write anything, and no record that it may read names this file")

// admitReader returns the refusal of such a token's upload, if any.
func (s *Service) admitReader(ctx context.Context, grant *auth.Grant, hash string) error {
	if !record.IsFileHash(hash) || !s.cluster.AtLeast(7) {
		return errMayNotWrite
	}
	uses, err := s.readableUses(ctx, grant, hash)
	if err != nil {
		return err
	}
	for _, use := range uses[:min(len(uses), mostTries)] {
		if held, err := s.catalog.held.Call(ctx, s.router.ShardOf(use.Region), use); held.GetValue() || err != nil {
			return err
		}
	}
	return errMayNotWrite
}

// answerHeld tells whether a record itself names a file.
func answerHeld(_ context.Context, local *route.Local, use *pb.FileUse) (*wrapperspb.BoolValue, error) {
	found, _, err := local.Get(record.Table{Region: use.Region, Type: use.Type}, use.Id)
	return wrapperspb.Bool(slices.Contains(slices.Collect(found.Body.Files()), use.Hash)), err
}
