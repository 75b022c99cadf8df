package device

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// The server gives the office the calls that fail on a record that has moved or is gone, and those that depend on them. It never sees
// a dependent that was still unsent, nor that a call has stopped following its record. So the store hands those in. They have left
// the queue and are problems already, and nothing waits for them. Each is an upload of its own, numbered by its content.

// HandIn is such a call.
type HandIn struct {
	ChainID
	Call   int64
	TimeMS int64
	List   *pb.EditList // without calls
}

// addHandIns adds a source for each. A node of 0.4.0 would apply them, unless they are surrendered.
func (r *run) addHandIns(o *outbox) error {
	if r.device.cluster.Capability == 0 && !r.surrender {
		return nil
	}
	handIns, err := r.device.store.HandIns(r.sendsFor)
	for _, h := range handIns {
		frame, sum, err := wire.SealUpload(h.Region, h.List.Nonce, h.List.Edits, &pb.Call{Edits: uint32(len(h.List.Edits)), TimeMs: h.TimeMS, HandedIn: true})
		if err != nil {
			return err
		}
		u := &Upload{
			ChainID: h.ChainID, Writer: r.device.queue.writerFor(h.Author, "hand-ins"), Link: Link{record.Sequence(sum>>2 | 1), sum},
			Edits: []int64{h.Call}, Large: len(frame.Content) > besideTables, frame: frame, handsIn: true,
		}
		if r.mayTry(h.ChainID) {
			o.sources = append(o.sources, &source{id: h.ChainID, pending: []*Upload{u}})
		}
	}
	return err
}

// answerHandIn takes any answer as the last, but for a transient fault.
func (x *reading) answerHandIn(u *Upload, receipt *pb.Receipt) error {
	if refusal := wire.ErrorOf(receipt.Error); refusal != nil && wire.RefusalFor(refusal).Retryable() {
		x.run.faults[u.ChainID]++
		x.fault(wire.RefusalFor(refusal))
		return nil
	} else if refusal != nil && endsRequest(wire.RefusalFor(refusal)) {
		return refusal
	}
	x.run.progressed = true
	delete(x.run.faults, u.ChainID)
	return x.run.device.store.EndHandIn(u.Edits[0])
}
