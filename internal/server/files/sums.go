package files

import (
	"context"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// blockBytes is how much of a file each of its checksums covers. It is part of the stored format.
	blockBytes    = 64 << 10
	summingAtOnce = 32
)

var blockTable = crc32.MakeTable(crc32.Castagnoli)

// blockSums takes the checksum of each block that is written to it. A file's hash can vouch only for all of it, and only at its end.
type blockSums struct {
	all  []uint32
	room int // in the last block
}

func (b *blockSums) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if b.room == 0 {
			b.all, b.room = append(b.all, 0), blockBytes
		}
		n, last := min(len(rest), b.room), &b.all[len(b.all)-1]
		*last, b.room, rest = crc32.Update(*last, blockTable, rest[:n]), b.room-n, rest[n:]
	}
	return len(p), nil
}

func hasSums(file *pb.StoredFile) bool {
	return int64(len(file.Sums)) == (file.Size+blockBytes-1)/blockBytes
}

// sumsOf returns a file's checksums. If the catalog has none, it first gives it those of a copy that has the right hash.
// That goes on if the caller gives up, or a client that waits less long than a large file takes would never get it.
func (s *Service) sumsOf(ctx context.Context, hash string, file *pb.StoredFile) ([]uint32, error) {
	if hasSums(file) {
		return file.Sums, nil
	}
	if file.Lost && file.Object != "" { // it has been read through in vain, and the repairs do that again
		return nil, errOutOfReach
	}
	summing := s.summing.start(hash, func(ctx context.Context) error { return s.addSums(ctx, hash) })
	if err := summing.wait(ctx); err != nil {
		return nil, asRetryable(err)
	}
	found, err := s.find(ctx, hash, new(pb.FileQuery))
	if err != nil {
		return nil, err
	}
	if found.File == nil || !hasSums(found.File) {
		return nil, errOutOfReach
	}
	return found.File.Sums, nil
}

func (s *Service) addSums(ctx context.Context, hash string) error {
	found, err := s.find(ctx, hash, new(pb.FileQuery))
	if err != nil || found.File == nil || hasSums(found.File) {
		return err
	}
	sources, err := s.sources(ctx, hash, found.File)
	if err != nil {
		return err
	}
	for _, open := range sources {
		read, sums, err := readThrough(ctx, open)
		if err == nil && read == hash {
			file := proto.CloneOf(found.File)
			file.Sums = sums
			return s.change(ctx, &pb.FileChange{Hash: hash, File: file, Was: found.File})
		}
		if err == nil || showsDamage(err) {
			s.mendSoon(hash)
		}
	}
	return errOutOfReach
}

func readThrough(ctx context.Context, open source) (hash string, _ []uint32, _ error) {
	from, err := open(0)
	if err != nil {
		return "", nil, err
	}
	defer func() { _ = from.Close() }()
	var sums blockSums
	hash, _, err = hashOf(ctx, io.TeeReader(from, &sums))
	return hash, sums.all, err
}
