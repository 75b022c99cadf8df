package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// The server gives the office the calls that fail on a record that has moved or is gone, and those that depend on them. It never sees
// a dependent that was still unsent, nor that a call has stopped following its record. So the store hands those in, and before an erase
// every failed call that the office lacks. They are problems already, and nothing waits for them. Each is an upload of its own.

// HandIn is such a call.
type HandIn struct {
	ChainID
	Call     int64
	TimeMS   int64
	List     *pb.EditList // without calls
	Problems []int64      // its own, if it goes only for an erase
}

// addHandIns adds a source for each. A node of 0.4.0 would apply them, unless they are surrendered.
func (r *run) addHandIns(o *outbox) error {
	if r.device.cluster.Capability == 0 && !r.surrender {
		return nil
	}
	handIns, err := r.device.store.HandIns(r.surrender, func(h HandIn) bool { return r.sendsFor(h.Author) && r.mayTry(h.ChainID) && !r.declined[h.Call] })
	for _, h := range handIns {
		frame, sum, err := wire.SealUpload(h.Region, h.List.Nonce, h.List.Edits, &pb.Call{Edits: uint32(len(h.List.Edits)), TimeMs: h.TimeMS, HandedIn: true})
		if err != nil {
			return err
		}
		// Copies of a store may draft a call differently, but share its random nonce. A problem has kept none.
		number := h.List.Nonce
		if h.Problems != nil {
			number = sum
		}
		u := &Upload{
			ChainID: h.ChainID, ID: record.Sequence(number>>2 | 1), Writer: r.device.queue.writerFor(h.Author, "hand-ins"),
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
		o.sources = append(o.sources, &source{id: h.ChainID, pending: []*Upload{u}})
	}
	return err
}

// answerHandIn takes any answer as the last, but for a transient fault. Before an erase, only a receipt lets the call go.
func (x *reading) answerHandIn(u *Upload, receipt *pb.Receipt) error {
	switch refusal := wire.ErrorOf(receipt.Error); {
	case refusal == nil, receipt.Error.Code == wire.CodeSequenceReused: // another copy has handed it in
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
	listed := func(o *pb.Outcome) bool { return o.Listed || o.Rejection.GetCode() == record.CodeErased }
	return x.run.device.store.EndHandIn(*u.handIn, receipt.Error.GetCode() == wire.CodeSequenceReused || slices.ContainsFunc(receipt.Outcomes, listed))
}
