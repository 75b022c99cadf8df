package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// The catalog's rows. Each name goes on with the file's hash, and then with what is listed here.
// A table is its region and type, each ended by a zero byte, and a writer is a writerKey.
const (
	fileRows      = "files/f/" // StoredFile
	uploaderRows  = "files/u/" // writer: FileTime; it has shown the bytes, most lately then
	tableRows     = "files/t/" // table: a reference there counts, or did within the grace
	promiseRows   = "files/p/" // writer, table: one will, once that writer has shown the bytes
	referenceRows = "files/r/" // table, record id or its hash: FileTime; a record that names the file, or did within the grace
)

// claimRows go on with a claimKey, and hold a FileClaim. References share them, since a token's scopes can be long.
const claimRows = "files/c/"

const (
	hashSize      = 2 * sha256.Size
	writerKeySize = 32
	pageRows      = 1000
	shardsAtOnce  = 16
)

func writerKey(subject string) string {
	sum := sha256.Sum256([]byte(subject))
	return hex.EncodeToString(sum[:writerKeySize/2])
}

func tableKey(region, typ string) string { return region + "\x00" + typ + "\x00" }

func parseTableKey(key string) (table record.Table, rest string) {
	table.Region, rest, _ = strings.Cut(key, "\x00")
	table.Type, rest, _ = strings.Cut(rest, "\x00")
	return table, rest
}

type catalog struct {
	query  *route.Op[*pb.FileQuery, *pb.FileAnswers]
	change *route.Op[*pb.FileChange, *emptypb.Empty]
	refer  *route.Op[*pb.FileUses, *emptypb.Empty]
	renew  *route.Op[*pb.FileUses, *emptypb.Empty]
	supply *route.Op[*pb.FileUses, *emptypb.Empty]
	settle *route.Op[*pb.FileUses, *pb.FileFlags]
	named  *route.Op[*pb.FileUses, *pb.FileFlags] // on the records' shard

	readable *route.Op[*pb.FileUses, *pb.FileUses]
	held     *route.Op[*pb.FileUse, *wrapperspb.BoolValue] // on the record's shard
}

func (s *Service) registerCatalog() {
	s.catalog = catalog{
		query:  route.OnReplica(s.router, "files.query", answerQuery),
		change: route.OnLeader(s.router, "files.change", s.changeFile),
		refer:  route.OnLeader(s.router, "files.refer", s.noteReferences),
		renew:  route.OnLeader(s.router, "files.refer.again", s.noteSome(func(had entitlement, _ *pb.FileTime) bool { return had.counts })),
		supply: route.OnLeader(s.router, "files.refer.missing", s.noteSome(func(_ entitlement, row *pb.FileTime) bool { return row == nil })),
		settle: route.OnLeader(s.router, "files.settle", s.settle),
		named:  route.OnReplica(s.router, "files.named", answerNamed),
		held:   route.OnReplica(s.router, "files.held", answerHeld),

		readable: route.OnReplica(s.router, "files.readable", answerReadable),
	}
}

// changeFile shares a commit with the shard's uploads and with other files. A batch does not show a job the rows that it has written,
// so two jobs about one file take turns.
func (s *Service) changeFile(ctx context.Context, local *route.Local, c *pb.FileChange) (*emptypb.Empty, error) {
	unlock, err := s.deciding.lock(ctx, []string{c.Hash})
	if err != nil {
		return nil, err
	}
	defer unlock()
	if c.File != nil {
		defer s.noteIfAstray(replica.ShardID(local.ID()), c)
		if known, _ := hasRow(local.Shard, fileRows+c.Hash); known { // the decision reports an error
			defer s.repairs.notePlaced(replica.ShardID(local.ID()))
		}
	}
	return new(emptypb.Empty), local.Do(ctx, decide.Job{Decide: func(b *decide.Batch) error { return decideChange(b, c) }})
}

// shardOf returns the shard with a file's rows. The hash function is part of the stored format.
func (s *Service) shardOf(hash string) replica.ShardID {
	return placement.FirstRegionShard + replica.ShardID(xxhash.Sum64String(hash)%uint64(s.cluster.Charter().Shards))
}

// byShard calls do for pages of the items that belong to each shard, several shards at once.
func byShard[T any](ctx context.Context, items []T, shardOf func(T) replica.ShardID, do func(context.Context, replica.ShardID, []T) error) error {
	sorted := map[replica.ShardID][]T{}
	for _, item := range items {
		id := shardOf(item)
		sorted[id] = append(sorted[id], item)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for id, items := range sorted {
		group.Go(func() error {
			for page := range slices.Chunk(items, pageRows) {
				if err := do(ctx, id, page); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// find asks the catalog about one file.
func (s *Service) find(ctx context.Context, hash string, query *pb.FileQuery) (*pb.FileAnswer, error) {
	query.Hashes, query.Sums = []string{hash}, true
	reply, err := s.catalog.query.Call(ctx, s.shardOf(hash), query)
	if err != nil {
		return nil, err
	}
	return reply.Answers[0], nil
}

func (s *Service) change(ctx context.Context, change *pb.FileChange) error {
	_, err := s.catalog.change.Call(ctx, s.shardOf(change.Hash), change)
	return err
}

func hasRow(rows *store.Shard, name string) (bool, error) { return rows.Row(name, new(emptypb.Empty)) }

// rowsUnder returns the rest of the names of up to limit rows that have this prefix and come after prefix+after.
func rowsUnder(rows *store.Shard, prefix, after string, limit int) (names []string, err error) {
	err = rows.Rows(prefix, after, func(name string, _ []byte) error {
		names = append(names, name)
		if len(names) == limit {
			return io.EOF
		}
		return nil
	})
	return names, err
}

const allRows = -1

func fileRow(rows *store.Shard, hash string) (*pb.StoredFile, error) {
	file := new(pb.StoredFile)
	if found, err := rows.Row(fileRows+hash, file); !found {
		return nil, err
	}
	return file, nil
}

func answerQuery(_ context.Context, local *route.Local, q *pb.FileQuery) (_ *pb.FileAnswers, err error) {
	hashes, reply := q.Hashes, new(pb.FileAnswers)
	if len(hashes) == 0 {
		hashes, err = rowsUnder(local.Shard, fileRows, q.After, pageRows)
	}
	for i := 0; i < len(hashes) && err == nil; i++ {
		a := &pb.FileAnswer{Hash: hashes[i]}
		a.File, err = fileRow(local.Shard, a.Hash)
		if a.File != nil && !q.Sums {
			a.File.Sums = nil
		}
		if err == nil && q.Uploader != "" {
			a.Uploaded, err = hasRow(local.Shard, uploaderRows+a.Hash+writerKey(q.Uploader))
		}
		if err == nil && q.Region != "" {
			var found entitlement
			found, _, err = entitlementOf(local.Shard, a.Hash, tableKey(q.Region, q.Type), q.Id)
			a.Counts = found.counts
		}
		reply.Answers = append(reply.Answers, a)
	}
	return reply, err
}

var errMoved = wire.Refuse(wire.CodeImpossible, "the file was moved or collected meanwhile")

func decideChange(b *decide.Batch, c *pb.FileChange) error {
	old, err := fileRow(b.Shard, c.Hash)
	switch {
	case err != nil:
		return err
	case old == nil && (c.File == nil || c.Was != nil), c.Was != nil && !samePlace(old, c.Was) && !samePlace(old, c.File):
		return errMoved
	}
	file := proto.CloneOf(cmp.Or(c.File, old))
	file.UploadedMs = old.GetUploadedMs()
	if len(file.Sums) == 0 {
		file.Sums = old.GetSums()
	}
	if c.Uploader != "" {
		file.UploadedMs = b.Now.UnixMilli()
		writer := writerKey(c.Uploader)
		b.Entry.SetRow(uploaderRows+c.Hash+writer, &pb.FileTime{TimeMs: file.UploadedMs})
		promised, err := rowsUnder(b.Shard, promiseRows+c.Hash+writer, "", allRows)
		if err != nil {
			return err
		}
		for _, table := range promised {
			b.Entry.DeleteRow(promiseRows + c.Hash + writer + table)
			b.Entry.SetRow(tableRows+c.Hash+table, new(emptypb.Empty))
		}
	}
	b.Entry.SetRow(fileRows+c.Hash, file)
	return nil
}

func samePlace(a, b *pb.StoredFile) bool {
	return a.Object == b.GetObject() && a.Bucket == b.GetBucket() && slices.Equal(a.Holders, b.GetHolders())
}
