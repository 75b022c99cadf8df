package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

var errCopyChanged = errors.New("the copy changed while it was being taken back")

// fate is what has become of the original of a two-step move that has failed.
type fate struct {
	retracts bool   // the copy must go
	region   string // that holds it, if the copy's redirect is to lead there
	lives    bool
	certain  bool // it lives, or has left a tombstone
}

func (r *Router) fateOf(ctx context.Context, d departure, code string) (fate, error) {
	source := d.upload.Upload.Region
	switch {
	case d.Blind: // whether the copy stays must not tell which ids the source has
		return fate{retracts: true}, nil
	case code == record.CodeIDTaken: // the copy gives the id back to the redirect that it replaced
		return fate{retracts: true, lives: true, certain: true}, nil
	}
	region, end, err := r.followOriginal(ctx, d)
	if region != "" {
		// A client whose original has only changed sends the changes after the copy, and then departs again.
		return fate{retracts: region != source || code != record.CodePrecondition, region: region, lives: true, certain: true}, err
	}
	// Deletes before release 0.3.0 left no tombstone. Without one, a restore may have lost the original, and the copy is then the record.
	unrestored := r.cluster.Charter().Epoch == 1 && code == record.CodePrecondition
	return fate{retracts: end != nil && (end.Deleted || unrestored), certain: end.GetDeleted()}, err
}

// followOriginal is follow from a failed departure's source. If the original has been in the target, the copy lies across its trail.
func (r *Router) followOriginal(ctx context.Context, d departure) (region string, _ *pb.Location, _ error) {
	last, end, err := r.trail(ctx, d.in(d.upload.Upload.Region), d.Target)
	if err != nil || last.Region != d.Target {
		return holderAt(last, end), end, err
	}
	target, err := r.locate(ctx, last)
	switch {
	case target.GetDeleted():
		return "", target, nil
	case err != nil || !d.upload.Made(target.Copy) || target.Copy.Displaced == "":
		return "", nil, err
	}
	onward := d.in(target.Copy.Displaced)
	onward.From = d.Target
	return r.follow(ctx, onward, d.Target)
}

// retractCopy deletes the record that a failed departure names, if the same device has put it there and no move has ended on it since.
func (r *Router) retractCopy(ctx context.Context, d departure, code string) error {
	if d.SeenPlace == nil || d.SeenHash == nil {
		return nil
	}
	source := d.upload.Upload.Region
	target, err := r.locate(ctx, d.in(d.Target))
	own := d.upload.Made(target.GetCopy())
	if err != nil || !own && r.cluster.Latest() {
		return err
	}
	original, err := r.fateOf(ctx, d, code)
	if err != nil || !original.retracts {
		return err
	}
	holder, copied, err := r.follow(ctx, d.in(d.Target), source)
	if err != nil || holder == "" || holder == original.region || !d.mayWrite(holder) {
		return err
	}
	asSeen := copied.HashAtSeenPlace == *d.SeenHash
	if !own && (!asSeen || d.Blind) {
		return nil // an older leader notes no copies, so until the upgrade ends they are known by their content
	}
	unchanged := !own || copied.BodyHash == target.Copy.BodyHash

	edit := &pb.Edit{Op: pb.Edit_DELETE, Type: d.Type, Id: d.ID, SeenPlace: &copied.Place, RequireHash: &copied.Hash, MovedTo: original.region}
	upload, _, err := wire.SealUpload(holder, 0, []*pb.Edit{edit})
	if err != nil {
		return err
	}
	s := d.upload.Submission
	receipt, err := r.moves.retract.Call(ctx, r.ShardOf(holder), &pb.Retraction{
		Submission: &pb.Submission{Device: s.Device, Machine: s.Machine, User: s.User, Claims: s.Claims, Upload: upload},
		Departure:  xxhash.Sum64String(fmt.Sprintf("%q %q %q %d %d %d", source, d.Type, d.ID, s.Upload.Writer, s.Upload.Sequence, *d.SeenHash)),
		// Someone who saw both may have deleted the original as the spare one.
		KeepsValues: !original.lives || !asSeen || !unchanged,
		Harmless:    original.certain && unchanged && (own || original.lives),
	})
	switch {
	case err != nil:
		return err
	case failureOf(receipt, 0) == record.CodePrecondition:
		return errCopyChanged
	case failureOf(receipt, 0) != "":
		return nil
	}
	if d.Blind { // such a token's word is not enough to have a record of the source logged in its name
		if there, err := r.locate(ctx, d.in(source)); err != nil || there.BodyHash != copied.BodyHash {
			return err
		}
	}
	return r.logAgain(ctx, r.moves.handBack, d.handover(holder, receipt.Position, nil), cmp.Or(original.region, source))
}

func (r *Router) decideRetraction(ctx context.Context, local *Local, call *pb.Retraction) (*pb.Receipt, error) {
	uploads, release, err := r.leader.Decode(ctx, []*pb.Submission{call.Submission})
	if err != nil {
		return nil, err
	}
	defer release()
	uploads[0].Alone, uploads[0].Retracts = true, true
	receipts, err := r.Commit(ctx, local, uploads, func(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) { return b.Retract(u, call) })
	if err != nil {
		return nil, err
	}
	return receipts[0], nil
}
