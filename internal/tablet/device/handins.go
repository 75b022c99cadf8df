package device

import (
	"slices"
	"unicode/utf8"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// The server gives the office the calls that fail on a record that has moved or is gone, and those that depend on them. It never sees
// a dependent that was still unsent, nor that a call has stopped following its record, and a restore takes away what it has listed.
// So the store hands those in, and before an erase every failed call that the office may lack. They are problems already, and nothing
// waits for them. Each is an upload of its own, and to send one again does no harm: the server lists a call's id once.

// HandIn is such a call.
type HandIn struct {
	ChainID
	Call     int64
	List     *pb.EditList // with one call, unless it is damaged
	Problems []int64      // its own, if it goes only for an erase
	After    []uint64     // see Upload.review_after
	LeftOut  bool         // the office's list has had no room for it
}

// HasEscrow reports whether the call has values that its problems lack.
func (h HandIn) HasEscrow() bool {
	return slices.ContainsFunc(h.List.Edits, func(e *pb.Edit) bool { return len(e.Escrow) > 0 })
}

// addHandIns adds a source for each.
func (r *run) addHandIns(o *outbox) error {
	purpose := "hand-ins"
	if r.surrender { // it has more room, so an earlier receipt must not answer for it
		purpose = "erase"
	}
	handIns, err := r.device.store.HandIns(r.surrender, func(h HandIn) bool {
		return r.sendsFor(h.Author) && r.mayTry(h.ChainID) && !r.declined[h.Call] && (r.surrender || !r.leftOut[h.Call])
	})
	for _, h := range handIns {
		frame, sum, err := wire.SealUpload(h.Region, 0, h.List.Edits, h.List.Calls...)
		if err != nil {
			return err
		}
		u := &Upload{
			ChainID: h.ChainID, ID: record.Sequence(sum>>2 | 1), Writer: r.device.queue.writerFor(h.Author, purpose),
			Edits: []int64{h.Call}, Large: len(frame.Content) > LargeCall, frame: frame, handIn: &h,
		}
		u.Link = Link{u.ID, sum}
		if large := (largeUpload{sealed: u}); u.Large {
			arrived := r.transfers.arrived(large.key(), h.Region)
			if arrived == nil {
				o.large = append(o.large, large)
				continue
			}
			u.frame, o.arrived[large.key()] = arrived.frame, true
		}
		u.frame.HasEscrow, u.frame.ReviewAfter, u.frame.LeftOutBefore = h.HasEscrow(), h.After, h.LeftOut
		o.sources = append(o.sources, &source{id: h.ChainID, pending: []*Upload{u}})
	}
	return err
}

// claimedAuthor returns whom a surrendered upload names as its author, or nil if the token does.
func (r *run) claimedAuthor(u *Upload) *string {
	switch {
	case !r.surrender || r.device.user.Is(u.Author):
		return nil
	case u.Author < " " || len(u.Author) > wire.MaxAuthor || !utf8.ValidString(u.Author): // the store's own names begin with a control character
		return new("")
	}
	return &u.Author
}

// answerHandIn takes any answer as the run's last, but for a transient fault. Before an erase, only a receipt lets the call go.
func (x *reading) answerHandIn(u *Upload, receipt *pb.Receipt) error {
	switch refusal := wire.ErrorOf(receipt.Error); {
	case refusal == nil:
	case wire.RefusalFor(refusal).Retryable():
		x.run.faults[u.ChainID]++
		x.run.transfers.keep([]int64{largeUpload{sealed: u}.key()}, nil) // the cluster may no longer have the content
		x.fault(wire.RefusalFor(refusal))
		return nil
	case endsRequest(wire.RefusalFor(refusal)):
		return refusal
	case x.run.surrender && len(u.handIn.List.Edits) > 0:
		x.run.declined[u.handIn.Call], x.run.progressed = true, true
		return nil
	}
	x.run.progressed = true
	delete(x.run.faults, u.ChainID)
	listed := slices.ContainsFunc(receipt.Outcomes, func(o *pb.Outcome) bool { return o.Listed || o.Rejection.GetCode() == record.CodeErased })
	if !listed && receipt.Error != nil && u.handIn.HasEscrow() {
		x.run.leftOut[u.handIn.Call] = true
		x.run.transfers.keep([]int64{largeUpload{sealed: u}.key()}, nil)
		return x.run.device.store.PostponeHandIn(u.handIn.Call)
	}
	return x.run.device.store.EndHandIn(*u.handIn, listed)
}
