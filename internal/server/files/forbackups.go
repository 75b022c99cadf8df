package files

import (
	"context"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file has what backups read: the catalog, and any file in it, with no token.

// ErrNoFile means that the catalog does not have a file.
var ErrNoFile = wire.Refuse(wire.CodeNotFound, "there is no such file")

// Entry is a file in the catalog.
type Entry struct {
	Hash string `json:"hash"`
	Size int64  `json:"size"`
}

// List returns the page of a shard's catalog that follows a hash, and an empty one at the end.
func (s *Service) List(ctx context.Context, shard replica.ShardID, after string) ([]Entry, error) {
	entries := []Entry{}
	page, err := s.catalog.query.Call(ctx, shard, &pb.FileQuery{After: after})
	for _, a := range page.GetAnswers() {
		if a.File != nil {
			entries = append(entries, Entry{a.Hash, a.File.Size})
		}
	}
	return entries, err
}

// CataloguedBy lists the files that a shard's Raft entry would add to the catalog, or place anew.
func CataloguedBy(entry []byte) (entries []Entry, err error) {
	err = store.RowsSetBy(entry, fileRows, func(hash string, value []byte) error {
		var file pb.StoredFile
		err := proto.Unmarshal(value, &file)
		entries = append(entries, Entry{hash, file.Size})
		return err
	})
	return entries, err
}

// Stored returns the catalog's row for a file, or ErrNoFile.
func (s *Service) Stored(ctx context.Context, hash string) (*pb.StoredFile, error) {
	found, err := s.find(ctx, hash, new(pb.FileQuery))
	if err == nil && found.File == nil {
		err = ErrNoFile
	}
	return found.GetFile(), err
}

// Send writes a file's bytes, from whichever copy has them right.
func (s *Service) Send(ctx context.Context, hash string, to io.Writer) error {
	file, err := s.Stored(ctx, hash)
	if err != nil {
		return err
	}
	content, err := s.content(ctx, hash, file)
	if err != nil {
		return err
	}
	defer content.close()
	content.served = s.copiedBytes
	_, err = io.Copy(to, content)
	return err
}
