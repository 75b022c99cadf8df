package route

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A version 1 client moves a record by itself: it puts a copy in the target, and then deletes the original, naming the target.
// The server cannot tell that put from a create, but it can guard the delete. It lets the original go only while the record is
// somewhere else, or once the client itself has deleted it there. If the delete fails for good, because a rival has moved or deleted
// the record or the writer may not delete it, it takes the copy back. Any client can send such a delete, so nothing that it says is trusted.

const (
	departuresAtOnce = 64
	// How long a departure waits for an earlier move of its record, which another shard decides, and how often it looks.
	earlierMoveWait = Timeout / 2
	earlierMovePoll = earlierMoveWait / 10
)

var errLeaving = wire.Refuse(wire.CodeUnavailable, "the record is being moved out of the region that it was moved to")

type recordName struct{ region, typ, id string }

func (n recordName) table() record.Table { return record.Table{Region: n.region, Type: n.typ} }

type departure struct {
	decide.Departure
	upload *decide.Upload
	number int      // of the upload
	after  []string // the regions that other departures of the same call take the id from, to this one's source
}

func (d departure) name() recordName { return recordName{d.upload.Upload.Region, d.Type, d.ID} }

// untilSecondDeparture returns the first uploads, in which no id leaves two regions, and their departures.
// A record that has been moved twice would otherwise wait for itself, since the target of one departure is left by the other.
func untilSecondDeparture(uploads []*decide.Upload) ([]*decide.Upload, []departure) {
	var all []departure
	end, sources, inbound := len(uploads), map[recordName]string{}, map[recordName][]string{}
	for number, u := range uploads {
		for _, d := range u.Departures() {
			all = append(all, departure{Departure: d, upload: u, number: number})
			anywhere, target := recordName{"", d.Type, d.ID}, recordName{d.Target, d.Type, d.ID}
			if source, seen := sources[anywhere]; seen && source != u.Upload.Region {
				end = min(end, number)
			}
			sources[anywhere], inbound[target] = u.Upload.Region, append(inbound[target], u.Upload.Region)
		}
	}
	all = slices.DeleteFunc(all, func(d departure) bool { return d.number >= end })
	for i := range all {
		all[i].after = inbound[all[i].name()]
	}
	return uploads[:end], all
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

// in returns the call that asks a region about the departure's record.
func (d departure) in(region string) *pb.LocateCall {
	call := &pb.LocateCall{Region: region, Type: d.Type, Id: d.ID}
	if d.SeenPlace != nil {
		call.SeenPlace = *d.SeenPlace
	}
	return call
}

func (d departure) mayWrite(region string) bool {
	return auth.ScopesCover(d.upload.WriteScopes, region, d.Type)
}

func eachDeparture(departures []departure, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(departuresAtOnce)
	for i := range departures {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// finding is what a departure's guard has found: why it must not apply, where its record is, or that its writer has deleted the copy.
type finding struct {
	rejection *pb.Error
	forNow    bool // the end of an earlier move may lift the rejection
	region    string
	*pb.Location
}

// guardDepartures rejects the departures whose record is nowhere else. Until done is called, it keeps the others' records from
// counting as safe for another departure: after a restore, both halves of a move there and back are offered at once.
func (r *Router) guardDepartures(ctx context.Context, departures []departure) (done func(), err error) {
	departures = slices.DeleteFunc(slices.Clone(departures), func(d departure) bool { return d.Rejected })
	if !r.leader.Upgraded() {
		return func() {}, r.moves.pass(ctx)
	}
	done = func() { r.moves.markLeaving(departures, -1) }
	found := make([]finding, len(departures))
	for start, pause := clock.Now(), retryPause; ; {
		r.moves.markLeaving(departures, 1)
		err = eachDeparture(departures, func(i int) (err error) {
			found[i], err = r.findCopy(ctx, departures[i])
			return err
		})
		if err == nil && clock.Since(start) < earlierMoveWait && slices.ContainsFunc(found, func(f finding) bool { return f.forNow }) {
			done()
			time.Sleep(earlierMovePoll)
			continue
		}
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
		pause *= 2
	}
	for i, d := range departures {
		if f := found[i]; f.rejection != nil {
			d.upload.Reject(d.Edit, f.rejection)
		} else if f.region == "" {
			d.upload.Discarded(d.Edit, f.Discarded)
		} else if !d.upload.Retracts {
			// Whether a rule objects must not confirm a guess at a record that the token cannot read.
			knows := auth.ScopesCover(d.upload.ReadScopes, f.region, d.Type) || d.upload.Made(f.Copy) && f.Copy.BodyHash == f.BodyHash || !r.cluster.Latest()
			d.upload.Arrived(d.Edit, f.region, f.Place, knows && d.SeenHash != nil && f.HashAtSeenPlace == *d.SeenHash)
		}
	}
	return done, nil
}

func (r *Router) findCopy(ctx context.Context, d departure) (f finding, err error) {
	if !d.upload.Retracts && !d.mayWrite(d.Target) {
		return finding{rejection: decide.UnwritableTarget}, nil
	}
	f.region, f.Location, err = r.follow(ctx, d.in(d.Target), d.upload.Upload.Region)
	switch {
	case err != nil:
	case f.region == "":
		if d.upload.Retracts || d.Blind || d.SeenHash == nil || !d.upload.Made(f.GetDiscarded()) {
			f.rejection = decide.NotArrived
		}
	case f.Leaving:
		err = errLeaving
	case f.region == d.Target && d.upload.Made(f.Copy) && f.Copy.Displaced != "":
		f.rejection, f.forNow, err = r.checkDisplaced(ctx, d, f.Copy.Displaced)
	}
	return f, err
}

// checkDisplaced rejects a departure whose copy has replaced the redirect of another record.
func (r *Router) checkDisplaced(ctx context.Context, d departure, displaced string) (_ *pb.Error, forNow bool, _ error) {
	source := d.upload.Upload.Region
	original, err := r.locate(ctx, d.in(source))
	if err != nil || !original.Here {
		return nil, false, err
	}
	// The original may be the copy of an earlier move that has not ended, and then no trail leads to it yet. It may as well be
	// a record that the device has created, so only that move's departure shows that the two are one.
	mayBeCopy := d.upload.Made(original.Copy)
	call := d.in(displaced)
	call.From = d.Target
	holder, end, err := r.follow(ctx, call, d.Target)
	switch {
	case err != nil || holder == "" || holder == source || mayBeCopy && slices.Contains(d.after, holder):
		return nil, false, err
	case end.Leaving:
		return nil, false, errLeaving
	}
	return decide.IDTaken(d.Target), mayBeCopy, nil
}

// endDepartures hands over the records whose departures have applied, and deletes the copies whose departures have failed for good.
// A retry of the upload sees to those that are left.
func (r *Router) endDepartures(ctx context.Context, local *Local, departures []departure, receipts []*pb.Receipt) error {
	if !r.leader.Upgraded() {
		return nil
	}
	return eachDeparture(departures, func(i int) error {
		d := departures[i]
		if d.number >= len(receipts) || !d.mayWrite(d.Target) {
			return nil
		}
		switch code := failureOf(receipts[d.number], d.Edit); code {
		case "":
			imprints, err := local.Imprints(d.name().table(), []string{d.ID})
			if err != nil {
				return err
			}
			return r.logAgain(ctx, r.moves.handOver, d.handover(d.upload.Upload.Region, receipts[d.number].Position, imprints[d.ID]), d.Target)
		case record.CodePrecondition, record.CodeForbidden, record.CodeRule, record.CodeIDTaken:
			return r.retractCopy(ctx, d, code)
		}
		return nil
	})
}

// handover describes the record that a delete at this position of a region has left the only one.
func (d departure) handover(from string, position uint64, imprint []byte) *pb.Arrival {
	s := d.upload.Submission
	return &pb.Arrival{Imprint: imprint, Move: &pb.Move{
		Position: position, Type: d.Type, Id: d.ID,
		Submission: &pb.Submission{Device: s.Device, Machine: s.Machine, User: s.User, Upload: &pb.Upload{Region: from}},
	}}
}

type handoverOp = *Op[*pb.Arrival, *pb.Location]

// logAgain has a handover made in a region, and in each that the record has gone on to.
func (r *Router) logAgain(ctx context.Context, op handoverOp, a *pb.Arrival, to string) error {
	for hops := 0; to != "" && hops < maxHops && r.cluster.Latest(); hops++ {
		call := proto.CloneOf(a)
		call.Move.Target = to
		next, err := op.Call(ctx, r.ShardOf(to), call)
		if err != nil {
			return err
		}
		to = next.MovedTo
	}
	return nil
}

func (r *Router) onHandover(name string, hand func(*decide.Batch, *pb.Arrival) (movedTo string, _ error)) handoverOp {
	return OnLeader(r, name, func(ctx context.Context, local *Local, a *pb.Arrival) (*pb.Location, error) {
		if err := r.moves.pass(ctx); err != nil {
			return nil, err
		}
		next := new(pb.Location)
		return next, local.Do(ctx, decide.Job{Region: a.Move.Target, Alone: true, Decide: func(b *decide.Batch) (err error) {
			next.MovedTo, err = hand(b, a)
			return err
		}})
	})
}

// failureOf returns the code with which an edit or its whole upload failed, or "".
func failureOf(receipt *pb.Receipt, edit int) string {
	for _, o := range receipt.Outcomes {
		if code := cmp.Or(o.Rejection.GetCode(), o.Conflict.GetCode()); int(o.Edit) <= edit && edit <= int(o.Edit+o.More) {
			return code
		}
	}
	return receipt.Error.GetCode()
}
