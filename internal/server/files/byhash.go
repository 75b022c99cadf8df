package files

import (
	"context"
	"net/http"
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A database has only the hash of a file whose row is no longer published. The connector's own record still names the file,
// so a download by hash looks for a record to go through, and gives nothing that the token could not have that way.

// mostTries bounds the work for a file that many records name, and none with a right.
const mostTries = 16

func (s *Service) serveByHash(w http.ResponseWriter, r *http.Request, grant *auth.Grant) error {
	hash := r.PathValue("hash")
	if !record.IsFileHash(hash) {
		return errBadHash
	}
	if err := s.cluster.Require(7); err != nil {
		return err
	}
	uses, err := s.readableUses(r.Context(), grant, hash)
	if err != nil {
		return err
	}
	past, err := s.histories(r.Context(), uses, false)
	if err != nil {
		return err
	}
	err = wire.Refuse(wire.CodeNotFound, "no record that the token may read names this file")
	for i, tries := 0, 0; i < len(uses) && tries < mostTries; i++ {
		if !past[i].named {
			continue
		}
		tries++
		err = s.serveThrough(w, r, grant, uses[i], false)
		if err == nil || !slices.Contains([]string{wire.CodeNotFound, wire.CodeNotUploaded}, wire.RefusalFor(err).Code) {
			break
		}
	}
	return err
}

func (s *Service) readableUses(ctx context.Context, grant *auth.Grant, hash string) ([]*pb.FileUse, error) {
	readable, err := s.catalog.readable.Call(ctx, s.shardOf(hash), &pb.FileUses{Uses: []*pb.FileUse{{Hash: hash}}, Reads: grant.ReadScopes})
	return slices.DeleteFunc(readable.GetUses(), func(use *pb.FileUse) bool { return !grant.CanRead(use.Region, use.Type) }), err
}

// answerReadable lists a page of the references to a file in the tables that some scopes cover.
func answerReadable(_ context.Context, local *route.Local, q *pb.FileUses) (*pb.FileUses, error) {
	hash, reply := q.Uses[0].Hash, new(pb.FileUses)
	tables, err := newAccessCheck(nil, &pb.FileClaim{Reads: q.Reads}).readableTables(local.Shard, hash)
	for i := 0; i < len(tables) && len(reply.Uses) < pageRows && err == nil; i++ {
		var ids []string
		ids, err = rowsUnder(local.Shard, referenceRows+hash+tables[i].key, "", maxSponsors)
		for _, id := range ids {
			reply.Uses = append(reply.Uses, parseReference(hash+tables[i].key+id))
		}
	}
	return reply, err
}
