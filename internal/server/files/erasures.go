package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A file that only erased records have named gets a short grace in place of the usual one. It needs some, since a reference is in
// the catalog a little before it is in its record.

// erasedRows list the files that have been deleted for that, so that nodes need not search for their bytes. They last for the usual grace.
const erasedRows = "files/x/" // FileTime

// ErrErasing means that some files' short grace has not ended.
var ErrErasing = errors.New("attachments are still in their grace")

// erasing is the operation by which a node has a shard delete such files and their objects, and learns which they are.
type erasing struct {
	op      *route.Op[*pb.FileErasing, *pb.FileErasing]
	through sync.Map // by shard, the number up to which this node has seen to that as its leader
}

// Erase deletes the files of the erasures up to a number from the catalog, this node's disk and the bucket.
// It fails with ErrErasing until they have been found unused for the grace. Staged content and partial uploads that are as old go too.
func (s *Service) Erase(ctx context.Context, through uint64, grace time.Duration) error {
	var hashes []string
	waits := false
	for _, id := range s.router.Shards() {
		reply, err := s.erasing.op.Call(ctx, id, &pb.FileErasing{Through: through, GraceMs: grace.Milliseconds()})
		if err != nil {
			return err
		}
		hashes, waits = append(hashes, reply.Hashes...), waits || reply.Waits
	}
	settled := clock.Now().Add(-grace)
	err := s.disk.expire(settled)
	for _, hash := range hashes {
		err = errors.Join(err, s.disk.remove(hash, settled))
		waits = waits || s.disk.has(hash)
	}
	if waits {
		return cmp.Or(err, ErrErasing)
	}
	return err
}

// eraseObjects reports whether it has had to leave one for now.
func (s *Service) eraseObjects(ctx context.Context, hashes []string, grace time.Duration) (waits bool, _ error) {
	bucket, err := s.bucket()
	if bucket == nil || len(hashes) == 0 {
		return false, err
	}
	versions, err := bucket.try(ctx)
	for _, hash := range hashes {
		for object := range bucket.list(ctx, bucket.prefix+hash, versions) {
			switch {
			case object.Err != nil:
				return false, errors.Join(err, bucket.explain(object.Err))
			case object.LastModified.Before(s.cluster.Ago(grace)):
				err = errors.Join(err, bucket.remove(ctx, object))
			default: // it may be a new upload, which the catalog is about to name
				waits = true
			}
		}
	}
	return waits, err
}

func (s *Service) answerErasing(ctx context.Context, local *route.Local, call *pb.FileErasing) (reply *pb.FileErasing, err error) {
	reply, grace := new(pb.FileErasing), time.Duration(call.GraceMs)*time.Millisecond
	done, _ := s.erasing.through.Load(local.ID())
	due := done == nil || done.(uint64) < call.Through
	if due {
		if err := s.cluster.Refresh(ctx); err != nil {
			return nil, err
		}
		reply.Waits, err = s.collectErased(ctx, local, call.Through, grace)
		if err != nil {
			return nil, err
		}
	}
	reply.Hashes, err = erasedHashes(local)
	if err != nil || !due || reply.Waits {
		return reply, err
	}
	reply.Waits, err = s.eraseObjects(ctx, reply.Hashes, grace)
	if err == nil && !reply.Waits {
		s.erasing.through.Store(local.ID(), call.Through)
	}
	return reply, err
}

func erasedHashes(local *route.Local) (gone []string, err error) {
	err = eachRows(local.Shard, erasedRows, func(hashes []string) error {
		for _, hash := range hashes {
			if file, err := fileRow(local.Shard, hash); err != nil {
				return err
			} else if file == nil { // or it has been uploaded again
				gone = append(gone, hash)
			}
		}
		return nil
	})
	return gone, err
}

// erasedUses returns the test of whether a reference is an erased record's, or nil if none is. It may be of another field,
// or of the id's next record. So that counts only for the usual grace, by when a late edit has brought its files.
func erasedUses(all *erasure.Set, old time.Time, through uint64) func(*pb.FileUse) bool {
	byID := map[[2]string][]*pb.Erasure{}
	for _, e := range all.After(uint64(max(old.UnixMilli(), 0))) { // numbers follow the clock
		if name := [2]string{e.Type, decide.HashedID(e.Id)}; e.Number <= through {
			byID[name] = append(byID[name], e)
		}
	}
	if len(byID) == 0 {
		return nil
	}
	return func(use *pb.FileUse) bool {
		return slices.ContainsFunc(byID[[2]string{use.Type, decide.HashedID(use.Id)}], func(e *pb.Erasure) bool { return erasure.Reaches(e, use.Region) })
	}
}

// collectErased deletes a shard's files that only the records of the erasures up to a number have named.
// It reports whether any has yet to reach the end of the grace.
func (s *Service) collectErased(ctx context.Context, local *route.Local, through uint64, grace time.Duration) (waits bool, _ error) {
	settings, err := s.settings()
	erased, hashes := erasedUses(s.cluster.Erasures(), s.cluster.Ago(max(settings.Grace, 24*time.Hour)), through), []string(nil)
	if err != nil || erased == nil {
		return false, err
	}
	err = eachRows(local.Shard, referenceRows, func(names []string) error {
		for _, name := range names {
			if use := parseReference(name); erased(use) {
				hashes = append(hashes, use.Hash)
			}
		}
		return ctx.Err()
	})
	hashes = slices.Compact(hashes)
	for i := 0; i < len(hashes) && err == nil; i++ {
		var later bool
		later, err = s.eraseFile(ctx, local, hashes[i], erased, s.cluster.Ago(grace).UnixMilli())
		waits = waits || later
	}
	return waits, err
}

func (s *Service) eraseFile(ctx context.Context, local *route.Local, hash string, erased func(*pb.FileUse) bool, old int64) (waits bool, _ error) {
	read := func() ([]reference, error) {
		names, err := rowsUnder(local.Shard, referenceRows+hash, "", allRows)
		if err != nil {
			return nil, err
		}
		for i := range names {
			names[i] = hash + names[i]
		}
		return readReferences(local.Shard, names, func(ms int64) bool { return ms < old }, map[string]bool{})
	}
	references, err := read()
	// A request has a reference of its own, beside that of the record which it edits.
	another := func(r reference) bool { return !erased(r.use) && !request.InRegion(r.use.Region) }
	if err != nil || slices.ContainsFunc(references, another) {
		return false, err
	}
	uses := make([]*pb.FileUse, len(references))
	for i, r := range references {
		uses[i] = r.use
	}
	found, err := s.histories(ctx, uses, true)
	if err != nil || slices.ContainsFunc(found, func(h history) bool { return h.named }) {
		return false, err
	}
	err = local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
		now, readErr := read()
		file, err := fileRow(b.Shard, hash)
		if err := cmp.Or(readErr, err); err != nil {
			return err
		}
		unchanged := slices.EqualFunc(now, references, func(a, b reference) bool { return a.name == b.name && a.goneMS == b.goneMS })
		waits = !unchanged || file.GetUploadedMs() >= old || slices.ContainsFunc(now, func(r reference) bool { return !r.expired })
		if !waits {
			return deleteFile(b, hash)
		}
		for i, r := range references {
			if row := new(pb.FileTime); unchanged && r.goneMS == 0 {
				r.droppedMS = found[i].droppedMS
				_, err := b.Shard.Row(r.name, row)
				if err := cmp.Or(err, r.markGone(b, row)); err != nil {
					return err
				}
			}
		}
		return nil
	}})
	return waits, err
}

// deleteFile takes a file out of the catalog, with all that lets anyone name it again. The collector finds its other rows.
func deleteFile(b *decide.Batch, hash string) error {
	for _, prefix := range []string{referenceRows, tableRows, promiseRows, uploaderRows} {
		names, err := rowsUnder(b.Shard, prefix+hash, "", allRows)
		if err != nil {
			return err
		}
		for _, name := range names {
			b.Entry.DeleteRow(prefix + hash + name)
		}
	}
	b.Entry.DeleteRow(fileRows + hash)
	b.Entry.SetRow(erasedRows+hash, &pb.FileTime{TimeMs: b.Now.UnixMilli()})
	return nil
}
