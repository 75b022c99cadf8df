package office

import (
	"context"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// stagedParameter names a body that was sent ahead as a file would be, so that it could resume.
const stagedParameter = "staged"

// stagedBody returns the body that the request names. That is the zero File if it carries its own.
func (r *request) stagedBody(ownSize int64) (transfer.File, error) {
	if !r.query.Has(stagedParameter) {
		return transfer.File{}, nil
	}
	hash, digits, _ := strings.Cut(r.query.Get(stagedParameter), ".")
	size, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || size <= 0 || !record.IsFileHash(hash) || ownSize != 0 {
		return transfer.File{}, wire.Refuse(wire.CodeMalformed, "staged must be SHA256.SIZE, in a request without a body")
	}
	return transfer.File{Hash: hash, Size: size}, nil
}

func (s *Server) loadStaged(ctx context.Context, r *request, body transfer.File) error {
	if body.Size == 0 {
		return nil
	}
	content, err := s.router.Staged(ctx, r.grant.Subject, body.Hash, body.Size)
	if err != nil {
		return wire.Refuse(wire.CodeUnavailable, "the staged body cannot be had, so send it again: %v", err)
	}
	r.body = [][]byte{content}
	return nil
}
