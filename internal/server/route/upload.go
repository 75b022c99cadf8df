package route

import (
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// What one call to a leader takes on. The rest follows in the next.
const (
	callBytes   = 1 << 20
	callUploads = 2000
)

// Submit returns an upload together with what its token allows.
func Submit(grant *auth.Grant, upload *pb.Upload) *pb.Submission {
	s := &pb.Submission{Device: grant.Subject, Upload: upload, WriteScopes: grant.WriteScopes, Claims: grant.ClaimsJSON, ReadScopes: grant.ReadScopes}
	if grant.Device != grant.Subject {
		s.Machine = grant.Device
	}
	if grant.User != grant.Subject {
		s.User = grant.User
	}
	// Surrendered edits are stored for review, which takes disk space, so only a device with an erase order may send them. Others are refused.
	unordered := upload.Surrender && !grant.Surrender
	upload.Surrender = grant.Surrender
	for _, typ := range upload.Types {
		if unordered || !grant.CanWrite(upload.Region, typ) {
			s.Unwritable = append(s.Unwritable, typ)
		}
		if !grant.CanRead(upload.Region, typ) {
			s.Unreadable = append(s.Unreadable, typ)
		}
	}
	return s
}

// Upload commits the first of a shard's submissions, in order, and returns their receipts: at least one, and as many as fit one entry.
// After an error, any number of them may have been applied.
func (r *Router) Upload(ctx context.Context, id replica.ShardID, submissions []*pb.Submission) (*pb.UploadReply, error) {
	n, size := 0, 0
	for ; n < min(len(submissions), callUploads) && size < callBytes; n++ {
		size += len(submissions[n].Upload.Content) + len(submissions[n].Claims) + 32*(len(submissions[n].WriteScopes)+len(submissions[n].ReadScopes))
	}
	return r.upload.Call(ctx, id, &pb.UploadCall{Submissions: submissions[:n]})
}

func sequenced(call *pb.UploadCall) bool {
	return !slices.ContainsFunc(call.Submissions, func(s *pb.Submission) bool { return s.Upload.Sequence == 0 })
}

func (r *Router) decideUploads(ctx context.Context, local *Local, call *pb.UploadCall) (*pb.UploadReply, error) {
	submissions, unstage, err := r.withStaged(ctx, call.Submissions)
	if err != nil {
		return nil, err
	}
	defer unstage()
	uploads, release, err := r.leader.Decode(ctx, submissions)
	if err != nil {
		return nil, err
	}
	defer release()
	receipts, err := r.Commit(ctx, local, uploads, (*decide.Batch).Upload)
	return &pb.UploadReply{Receipts: receipts, Applied: local.Applied()}, err
}

// Commit is Upload for an operation that already runs on the shard's leader, and has had Leader.Decode decode the uploads.
// It carries out their moves, and those that hold them up.
func (r *Router) Commit(ctx context.Context, local *Local, uploads []*decide.Upload, decide decide.Decide) ([]*pb.Receipt, error) {
	// Resolving a conflict, which runs alone, is one of the ways in which space comes back.
	if !uploads[0].Alone {
		if err := r.cluster.CheckSpace(replica.ShardID(local.ID())); err != nil {
			return nil, err
		}
	}
	if err := r.holdImports(local, uploads); err != nil {
		return nil, err
	}
	if err := r.referFor(ctx, uploads); err != nil {
		return nil, err
	}
	// A backup may have copied the catalog before it had these references, and then must not get the edits either.
	if r.moves.held() && slices.ContainsFunc(uploads, namesFiles) {
		if err := r.moves.pass(ctx); err != nil {
			return nil, err
		}
	}
	return r.commitPastMoves(ctx, local, uploads, decide)
}

func namesFiles(u *decide.Upload) bool { return len(u.Files()) > 0 }

func (r *Router) commitPastMoves(ctx context.Context, local *Local, uploads []*decide.Upload, decide decide.Decide) ([]*pb.Receipt, error) {
	// Before any records are read ahead, whose memory would be held for as long as the meta shard has no leader.
	if err := r.placeAboveDeletes(ctx, uploads); err != nil {
		return nil, err
	}
	receipts, err := local.CommitAfter(ctx, uploads, decide, func() error {
		if err := r.freeIDs(ctx, local, uploads); err != nil {
			return err
		}
		return r.checkFollowed(ctx, local, uploads)
	})
	for err == nil && len(receipts) < len(uploads) && uploads[len(receipts)].Awaits != nil {
		waiting := uploads[len(receipts)]
		moved, failure := r.carry(ctx, local, waiting.Awaits)
		if failure != nil {
			return nil, interrupted(failure)
		}
		if waiting.OwnsMove() {
			receipts = append(receipts, moved)
			break
		}
		more, failure := local.Commit(ctx, uploads[len(receipts):], decide)
		receipts, err = append(receipts, more...), interrupted(failure)
	}
	if err != nil {
		return receipts, err
	}
	return receipts, r.noteDeletes(ctx, local, uploads[:len(receipts)])
}

// interrupted turns a failure that came after a commit into one that leaves the outcome open, so that no one takes it to mean
// that nothing was done.
func interrupted(err error) error {
	if err == nil {
		return nil
	}
	return wire.Refuse(wire.CodeUnavailable, "a move to another region has not ended yet: %v", err)
}
