package route

import (
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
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
	return r.upload.Call(ctx, id, &pb.UploadCall{Submissions: submissions[:n], Priority: uint32(priority.Of(ctx))})
}

func sequenced(call *pb.UploadCall) bool {
	return !slices.ContainsFunc(call.Submissions, func(s *pb.Submission) bool { return s.Upload.Sequence == 0 })
}

func (r *Router) decideUploads(ctx context.Context, local *Local, call *pb.UploadCall) (*pb.UploadReply, error) {
	ctx, err := r.awaitDecoding(ctx, call)
	if err != nil {
		return nil, err
	}
	submissions, unstage, err := r.withStaged(ctx, call.Submissions)
	if err != nil {
		return nil, err
	}
	defer unstage()
	submissions, done, err := r.redeemed(ctx, submissions)
	if err != nil {
		return nil, err
	}
	defer done()
	uploads, release, err := r.leader.Decode(ctx, submissions)
	if err != nil {
		return nil, err
	}
	defer release()
	receipts, err := r.Commit(ctx, local, uploads, (*decide.Batch).Upload)
	return &pb.UploadReply{Receipts: receipts, Applied: local.Applied()}, err
}
