package connector

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// termShift leaves room for a term's upload numbers below those of a term that starts a millisecond later.
	termShift = 22
	// uploadBytes is where an upload ends, by source.Record.Size.
	uploadBytes = 2 << 20
	// lanes is the number of requests in flight. Each region keeps to one lane.
	lanes = 16
)

// outlet sends one term's batches to the cluster. A busy cluster takes over 0.1 s for each write, so several batches are under way at once.
type outlet struct {
	ctx  context.Context
	stop context.CancelCauseFunc
	// rows keeps each region's uploads in order. The witness has a sender of its own, so that it never waits behind them.
	rows, witness *sender.Sender
	witnesses     []string // their regions
	majority      int
	testify       func(context.Context, cluster.Testimony) (cluster.Testimony, error)
	writer, term  int64
	last          *shipment
	shipping      sync.WaitGroup
	opened        map[string]bool // the regions that have had this term's first upload. Shipments use it in turn
	announced     map[string]bool // see fence.go
}

// edit is an edit and its region.
type edit struct {
	*pb.Edit
	region string
	size   int
}

// rejection is an edit that the cluster would not apply.
type rejection struct {
	source.Ref
	region, message string
	op              pb.Edit_Op
}

// shipment is a batch on its way. It takes its first two steps after the shipment before it.
type shipment struct {
	queued chan struct{} // its rows have their places in the regions' order
	saved  chan struct{} // they have been acknowledged, and its verdicts have their places
	done   chan struct{} // all has been acknowledged, or else err is set and the outlet has stopped

	mu       sync.Mutex // guards rejected until then
	rejected []rejection
	err      error
}

func newShipment() *shipment {
	return &shipment{queued: make(chan struct{}), saved: make(chan struct{}), done: make(chan struct{})}
}

func openOutlet(ctx context.Context, cluster exchange.Options, s *state, term uint64) *outlet {
	ctx, stop := context.WithCancelCause(ctx)
	succession := &sender.Succession{Writer: uint64(s.Writer), Above: term << termShift, Cluster: uint64(s.Cluster), Epoch: uint64(s.Epoch)}
	o := &outlet{ctx: ctx, stop: stop, writer: s.Writer, term: int64(term), opened: map[string]bool{}, announced: map[string]bool{}, last: newShipment()}
	o.rows = sender.New(ctx, sender.Options{Options: cluster, Succession: succession, Ordered: true, InFlight: lanes})
	o.witness = sender.New(ctx, sender.Options{Options: cluster, Succession: succession})
	for _, each := range []*sender.Sender{o.rows, o.witness} {
		context.AfterFunc(each.Context(), func() { stop(context.Cause(each.Context())) })
	}
	close(o.last.queued)
	close(o.last.saved)
	return o
}

func (o *outlet) close() {
	o.stop(nil)
	o.shipping.Wait()
	_, _ = o.rows.Close(), o.witness.Close() // what they had in flight is published again
}

// ship starts to send the batch with this number, which is 0 if it has not been counted. At most maxFlights may be under way.
func (o *outlet) ship(number int64, edits []edit) *shipment {
	s, before := newShipment(), o.last
	o.last = s
	news := append(o.regionEdits(edits), witnessEdit(pb.Edit_PATCH, o.writer, number))
	o.shipping.Go(func() {
		defer close(s.done)
		s.err = o.send(s, before, number, news, edits)
		if s.err != nil {
			o.stop(s.err)
			s.err = context.Cause(o.ctx)
		}
	})
	return s
}

func (o *outlet) send(s, before *shipment, number int64, news []*pb.Edit, edits []edit) error {
	var rows, verdicts []edit
	for _, e := range edits {
		if e.Type == request.VerdictType {
			verdicts = append(verdicts, e)
		} else {
			rows = append(rows, e)
		}
	}
	if number > 0 {
		if err := o.announce(number, news); err != nil {
			return err
		}
	}
	if err := o.await(before.queued, 1); err != nil {
		return err
	}
	for _, e := range edits {
		if err := o.open(e.region); err != nil {
			return err
		}
	}
	answered, uploads, err := o.queue(s, rows)
	if err != nil {
		return err
	}
	close(s.queued)
	if err := cmp.Or(o.await(answered, uploads), o.await(before.saved, 1)); err != nil {
		return err
	}
	// Verdicts go last, so that a tablet which has one can get the rows that its request has changed.
	answered, uploads, err = o.queue(s, verdicts)
	if err != nil {
		return err
	}
	close(s.saved)
	return o.await(answered, uploads)
}

// open sends the empty upload with which a term starts in a region. See sender.Succession.
func (o *outlet) open(region string) error {
	if o.opened[region] {
		return nil
	}
	o.opened[region] = true
	return o.rows.Send(region, nil, nil)
}

// await receives n times, unless the outlet stops.
func (o *outlet) await(signal <-chan struct{}, n int) error {
	for range n {
		select {
		case <-signal:
		case <-o.ctx.Done():
			return context.Cause(o.ctx)
		}
	}
	return nil
}

func deletion(typ, id, region string) edit {
	return edit{Edit: &pb.Edit{Op: pb.Edit_DELETE, Type: typ, Id: id}, region: region, size: 100 + len(id)}
}

// queue hands edits to the sender. The channel receives once for each upload that is acknowledged.
func (o *outlet) queue(s *shipment, edits []edit) (_ <-chan struct{}, count int, _ error) {
	uploads := divide(edits)
	answered := make(chan struct{}, len(uploads))
	for _, upload := range uploads {
		content, names := make([]*pb.Edit, len(upload)), make([]rejection, len(upload)) // only the names stay in memory
		for i, e := range upload {
			content[i], names[i] = e.Edit, rejection{Ref: source.Ref{Type: e.Type, ID: e.Id}, region: e.region, op: e.Op}
		}
		err := o.rows.Send(upload[0].region, content, func(receipt *pb.Receipt) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			for outcome := range wire.EachOutcome(receipt.Outcomes) {
				if outcome.Rejection.GetCode() == record.CodeForbidden { // the token's fault, and not the row's
					return wire.ErrorOf(outcome.Rejection)
				}
				if outcome.Rejection != nil && names[outcome.Edit].Type == witnessType { // no verdict may pass a turn note
					return wire.ErrorOf(outcome.Rejection)
				}
				if r := names[outcome.Edit]; outcome.Rejection != nil || r.op == pb.Edit_PUT {
					r.message = outcome.Rejection.GetMessage()
					if outcome.Conflict != nil {
						r.message = fmt.Sprintf("its put to the region %q met the conflict %s %s", r.region, outcome.Conflict.Code, outcome.Conflict.MovedTo)
					}
					s.rejected = append(s.rejected, r)
				}
			}
			answered <- struct{}{}
			return nil
		})
		if err != nil {
			return nil, 0, err
		}
	}
	return answered, len(uploads), nil
}

// divide makes uploads of edits: one for each region, unless that would be large.
func divide(edits []edit) (uploads [][]edit) {
	type filling struct{ at, size int }
	open := map[string]*filling{}
	for _, e := range edits {
		f := open[e.region]
		if f == nil || f.size > uploadBytes {
			f = &filling{at: len(uploads)}
			open[e.region], uploads = f, append(uploads, nil)
		}
		uploads[f.at], f.size = append(uploads[f.at], e), f.size+e.size
	}
	return uploads
}
