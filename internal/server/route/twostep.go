package route

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A version 1 client moves a record by itself: it puts a copy in the target, and then deletes the original, naming the target.
// The server cannot tell that put from a create, but it can guard the delete. It lets the original go only while the record is
// somewhere else. If the delete fails for good, because a rival has moved or deleted the record or the writer may not delete it,
// it takes the copy back.

const (
	maxHops          = 16 // of a record's trail through regions
	departuresAtOnce = 64
)

var (
	errLeaving     = wire.Refuse(wire.CodeUnavailable, "the record is being moved out of the region that it was moved to")
	errCopyChanged = errors.New("the copy changed while it was being taken back")
	notArrived     = &pb.Error{Code: wire.CodeImpossible, Message: "the record is not in the region that it is said to have moved to, so it stays"}
)

type recordName struct{ region, typ, id string }

type departure struct {
	decide.Departure
	upload *decide.Upload
	number int // of the upload
}

func (d departure) name() recordName { return recordName{d.upload.Upload.Region, d.Type, d.ID} }

func departuresOf(uploads []*decide.Upload) (all []departure) {
	for number, u := range uploads {
		for _, d := range u.Departures() {
			all = append(all, departure{d, u, number})
		}
	}
	return all
}

func (m *mover) markLeaving(departures []departure, change int) {
	m.leavingMu.Lock()
	defer m.leavingMu.Unlock()
	for _, d := range departures {
		m.leaving[d.name()] += change
		if m.leaving[d.name()] == 0 {
			delete(m.leaving, d.name())
		}
	}
}

func (r *Router) decideLocation(ctx context.Context, local *Local, call *pb.LocateCall) (location *pb.Location, err error) {
	err = local.Do(ctx, decide.Job{Region: call.Region, Decide: func(b *decide.Batch) (err error) {
		location, err = b.Locate(call)
		if err == nil && location.Here {
			r.moves.leavingMu.Lock()
			defer r.moves.leavingMu.Unlock()
			location.Leaving = location.Leaving || r.moves.leaving[recordName{call.Region, call.Type, call.Id}] > 0
		}
		return err
	}})
	return location, err
}

func (r *Router) locate(ctx context.Context, region string, d departure) (*pb.Location, error) {
	call := &pb.LocateCall{Region: region, Type: d.Type, Id: d.ID}
	if d.SeenPlace != nil {
		call.SeenPlace = *d.SeenPlace
	}
	return r.moves.locate.Call(ctx, r.ShardOf(region), call)
}

// follow returns the region that holds a departure's record, on its trail from a region. It returns none if the trail comes to avoid,
// and only the last location if it ends.
func (r *Router) follow(ctx context.Context, d departure, from, avoid string) (region string, _ *pb.Location, _ error) {
	for hops := 0; from != "" && from != avoid && hops < maxHops; hops++ {
		location, err := r.locate(ctx, from, d)
		if err != nil || location.Here {
			return from, location, err
		}
		if location.MovedTo == "" {
			return "", location, nil
		}
		from = location.MovedTo
	}
	return "", nil, nil
}

func eachDeparture(departures []departure, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(departuresAtOnce)
	for i := range departures {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// guardDepartures rejects the departures whose record is nowhere else. Until done is called, it keeps the others' records from
// counting as safe for another departure: after a restore, both halves of a move there and back are offered at once.
func (r *Router) guardDepartures(ctx context.Context, departures []departure) (done func(), err error) {
	// Tablets always name the record that they saw. A program that does not is deleting on purpose, and may put the copy afterwards.
	departures = slices.DeleteFunc(slices.Clone(departures), func(d departure) bool { return d.Rejected || d.SeenHash == nil })
	if !r.leader.Upgraded() {
		return func() {}, r.moves.pass(ctx)
	}
	done = func() { r.moves.markLeaving(departures, -1) }
	lost := make([]bool, len(departures))
	for start, pause := clock.Now(), retryPause; ; pause *= 2 {
		r.moves.markLeaving(departures, 1)
		err = eachDeparture(departures, func(i int) error {
			d := departures[i]
			region, location, err := r.follow(ctx, d, d.Target, d.upload.Upload.Region)
			if err == nil && location.GetLeaving() {
				return errLeaving
			}
			lost[i] = region == ""
			if !lost[i] && err == nil && location.HashAtSeenPlace == *d.SeenHash {
				d.upload.LivesOn(d.Edit)
			}
			return err
		})
		if err == nil {
			err = r.moves.pass(ctx)
		}
		if err == nil {
			break
		}
		done()
		if !errors.Is(err, errLeaving) || clock.Since(start) > Timeout {
			return nil, err
		}
		time.Sleep(rand.N(pause))
	}
	for i, d := range departures {
		if lost[i] {
			d.upload.Reject(d.Edit, notArrived)
		}
	}
	return done, nil
}

// retractCopies deletes the copies whose departures have failed for good. A retry of the upload sees to those that are left.
func (r *Router) retractCopies(ctx context.Context, departures []departure, receipts []*pb.Receipt) error {
	if !r.leader.Upgraded() {
		return nil
	}
	return eachDeparture(departures, func(i int) error {
		d := departures[i]
		if d.number >= len(receipts) || d.SeenPlace == nil || d.SeenHash == nil || !auth.ScopesCover(d.upload.WriteScopes, d.Target, d.Type) {
			return nil
		}
		code := rejectionOf(receipts[d.number], d.Edit)
		if code != record.CodePrecondition && code != record.CodeForbidden && code != record.CodeRule {
			return nil
		}
		return r.retractCopy(ctx, d, code)
	})
}

func (r *Router) retractCopy(ctx context.Context, d departure, code string) error {
	source := d.upload.Upload.Region
	original, end, err := r.follow(ctx, d, source, d.Target)
	// Deletes before release 0.3.0 left no tombstone. Without one, a restore may have lost the original, and the copy is then the record.
	deleted := original == "" && end != nil && (end.Deleted || r.cluster.Charter().Epoch == 1 && code == record.CodePrecondition)
	// A client whose original has only changed sends the changes after the copy, and then departs again.
	if err != nil || original == "" && !deleted || original == source && code == record.CodePrecondition {
		return err
	}
	holder, copied, err := r.follow(ctx, d, d.Target, source)
	if err != nil || holder == "" || holder == original || !auth.ScopesCover(d.upload.WriteScopes, holder, d.Type) {
		return err
	}
	edit := &pb.Edit{Op: pb.Edit_DELETE, Type: d.Type, Id: d.ID, SeenPlace: &copied.Place, RequireHash: &copied.Hash, MovedTo: original}
	upload, _, err := wire.SealUpload(holder, 0, []*pb.Edit{edit})
	if err != nil {
		return err
	}
	s := d.upload.Submission
	receipt, err := r.moves.retract.Call(ctx, r.ShardOf(holder), &pb.Retraction{
		Submission: &pb.Submission{Device: s.Device, Machine: s.Machine, User: s.User, Claims: s.Claims, Upload: upload},
		Departure:  xxhash.Sum64String(fmt.Sprintf("%q %q %q %d %d %d", source, d.Type, d.ID, s.Upload.Writer, s.Upload.Sequence, *d.SeenHash)),
		// Someone who saw both may have deleted the original as the spare one.
		KeepsValues: deleted || copied.HashAtSeenPlace != *d.SeenHash,
	})
	if err == nil && rejectionOf(receipt, 0) == record.CodePrecondition {
		return errCopyChanged
	}
	return err
}

func (r *Router) decideRetraction(ctx context.Context, local *Local, call *pb.Retraction) (*pb.Receipt, error) {
	uploads, release, err := r.leader.Decode(ctx, []*pb.Submission{call.Submission})
	if err != nil {
		return nil, err
	}
	defer release()
	uploads[0].Alone = true
	uploads[0].LivesOn(0) // no rule against deletes may leave two records
	receipts, err := r.Commit(ctx, local, uploads, func(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) { return b.Retract(u, call) })
	if err != nil {
		return nil, err
	}
	return receipts[0], nil
}

// rejectionOf returns the code with which an edit or its whole upload was refused, or "".
func rejectionOf(receipt *pb.Receipt, edit int) string {
	for _, o := range receipt.Outcomes {
		if o.Rejection != nil && int(o.Edit) <= edit && edit <= int(o.Edit+o.More) {
			return o.Rejection.Code
		}
	}
	return receipt.Error.GetCode()
}
