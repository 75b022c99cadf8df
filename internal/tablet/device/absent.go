package device

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// On a shared tablet, an add that an absent user has queued may have been sent by another copy of the store. So a download that
// changes its record may hold it, and only its author can get the receipt that tells. Instead, whoever is signed in sends an inquiry:
// an empty upload of that author's writer, whose predecessor is the number after the chain's last. It is always refused. If that is
// because the predecessor has not arrived, no copy has gone further than this store, and all that was downloaded before lacks the add.
//
// The chain's last upload, for this, is the last that the cluster has from this store: a copy may have used the numbers of those
// that never arrived. So the ones without a receipt are probed first.

// AbsentDoubt is a record that lags behind the copy only for adds that this store has not sent, and that are other users' or wait for one.
type AbsentDoubt struct {
	RecordName
	Calls []Call // each has only its first edit
}

// absentDoubts returns those that inquiries can end now.
func (r *run) absentDoubts() ([]AbsentDoubt, error) {
	doubts, err := r.device.store.AbsentDoubts()
	copied := func(call Call) bool {
		chain := r.device.queue.chain(call.ChainID)
		return chain.Forked || chain.shares(call) || r.overtaken[chain]
	}
	// A chain's inquiry cannot go beside its uploads.
	sending := func(call Call) bool { return r.sendsFor(call.Author) && len(r.device.queue.pending[call.ChainID]) > 0 }
	return slices.DeleteFunc(doubts, func(d AbsentDoubt) bool {
		// Until its table is done, the copy may change again, or be that of an earlier epoch.
		_, done := r.done[d.Table]
		return !done || slices.ContainsFunc(d.Calls, copied) || slices.ContainsFunc(d.Calls, sending)
	}), err
}

// inquire adds a source for each chain that such a record waits for.
func (r *run) inquire(o *outbox, sources map[ChainID]*source) error {
	doubts, err := r.absentDoubts()
	if err != nil {
		return err
	}
	o.doubts = slices.DeleteFunc(doubts, func(d AbsentDoubt) bool { return o.reoffering[d.Table.Region] })
	for _, d := range o.doubts {
		for _, call := range d.Calls {
			if sources[call.ChainID] != nil {
				continue
			}
			inquiries, err := r.inquiries(r.device.queue.chain(call.ChainID))
			if err != nil {
				return err
			}
			sources[call.ChainID] = &source{id: call.ChainID, pending: inquiries}
		}
	}
	return nil
}

// inquiries returns the probes that a chain still needs, or else its inquiry.
func (r *run) inquiries(chain Chain) (probes []*Upload, err error) {
	last, first := chain.Last.Sequence, true
	for _, u := range r.device.queue.pending[chain.ChainID] {
		if u.Writer != chain.Writer {
			continue
		}
		if first {
			last, first = cmp.Or(u.After, new(Link)).Sequence, false
		}
		if held, probed := r.held[u]; held {
			last = u.Link.Sequence
		} else if !probed {
			probe, err := u.probe()
			if err != nil {
				return nil, err
			}
			probe.inquiry, probes = true, append(probes, probe)
		}
	}
	if len(probes) > 0 {
		return probes, nil
	}
	u, err := chain.inquiry(last + 1)
	return []*Upload{u}, err
}

// inquiry returns an upload that is always refused, and with predecessor_missing only if the cluster has not got as far as this number.
func (c Chain) inquiry(after record.Sequence) (*Upload, error) {
	frame, _, err := wire.SealUpload(c.Region, rand.Uint64(), nil)
	never := Link{after, rand.Uint64()}
	return &Upload{ChainID: c.ChainID, Writer: c.Writer, Link: Link{Sequence: after + 1}, After: &never, frame: frame, inquiry: true}, err
}

// answerInquiry ends the doubts whose chains have all been vouched for in this reply, which has their region's receipts before its tables.
func (x *reading) answerInquiry(u *Upload, receipt *pb.Receipt) error {
	switch refusal := wire.ErrorOf(receipt.Error); {
	case refusal != nil && wire.RefusalFor(refusal).Retryable():
		x.run.faults[u.ChainID]++
		x.fault(wire.RefusalFor(refusal))
		return nil
	case refusal != nil && endsRequest(wire.RefusalFor(refusal)):
		return refusal
	case u.probes != nil:
		x.run.held[u.probes] = refusal == nil
	case receipt.Error.GetCode() == wire.CodeOutOfOrder:
		x.vouched = append(x.vouched, u.ChainID)
	default:
		x.run.overtaken[x.run.device.queue.chain(u.ChainID)] = true
	}
	x.run.progressed = true
	delete(x.run.faults, u.ChainID)
	var ended []RecordName
	tables := map[record.Table]bool{}
	for _, d := range x.doubts {
		if !slices.ContainsFunc(d.Calls, func(c Call) bool { return c.ChainID == u.ChainID }) {
			continue
		}
		tables[d.Table] = true
		if !slices.ContainsFunc(d.Calls, func(c Call) bool { return !slices.Contains(x.vouched, c.ChainID) }) {
			ended = append(ended, d.RecordName)
		}
	}
	err := x.run.device.store.EndDoubts(ended)
	for table := range tables {
		if err == nil {
			err = x.run.tellIfCurrent(table)
		}
	}
	return err
}
