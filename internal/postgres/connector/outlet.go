package connector

import (
	"context"
	"fmt"
	"sync"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// termShift leaves room for a term's upload numbers below those of a term that starts a millisecond later.
	termShift = 22
	// uploadBytes is where an upload ends, by source.Record.Size.
	uploadBytes = 2 << 20
)

// outlet sends one term's batches to the cluster, one at a time.
type outlet struct {
	sender *sender.Sender
	stop   context.CancelFunc
	writer int64
	opened map[string]bool // the regions that have acknowledged an upload of this term
}

// edit is an edit and its region.
type edit struct {
	*pb.Edit
	region string
	size   int
}

// rejection is an edit that the cluster would not apply.
type rejection struct {
	edit
	message string
}

func openOutlet(ctx context.Context, cluster exchange.Options, s *state, term uint64) *outlet {
	ctx, stop := context.WithCancel(ctx)
	succession := &sender.Succession{Writer: uint64(s.Writer), Above: term << termShift, Cluster: uint64(s.Cluster), Epoch: uint64(s.Epoch)}
	return &outlet{sender: sender.New(ctx, sender.Options{Options: cluster, Succession: succession}), stop: stop, writer: s.Writer, opened: map[string]bool{}}
}

// close must not overlap a send.
func (o *outlet) close() {
	o.stop()
	_ = o.sender.Close() // what it had in flight is published again
}

func (o *outlet) fenceWitness() error {
	o.opened[witnesses.Region] = true
	_, err := o.sender.Do(witnesses.Region, nil)
	return err
}

// send returns when the cluster has acknowledged a batch. A record whose put is rejected is deleted, so that no tablet shows it out of date.
func (o *outlet) send(number int64, edits []edit) (rejected []rejection, err error) {
	// An upload shuts earlier terms out of a region only if it is this term's second there, so an empty one goes first.
	first := []edit{{Edit: witnessEdit(o.writer, number), region: witnesses.Region}}
	var rows, verdicts []edit
	for _, e := range edits {
		if !o.opened[e.region] {
			o.opened[e.region], first = true, append(first, edit{region: e.region})
		}
		if e.Type == request.VerdictType {
			verdicts = append(verdicts, e)
		} else {
			rows = append(rows, e)
		}
	}
	rejected, err = o.deliver(first)
	if len(rejected) > 0 {
		return nil, fmt.Errorf("the cluster refuses the connector's writes, whose token must be issued to %s: %s", Name, rejected[0].message)
	}
	if err == nil {
		rejected, err = o.deliver(rows)
	}
	if err != nil {
		return nil, err
	}
	// Verdicts go last, so that a tablet which has one can get the rows that its request has changed.
	last := verdicts
	for _, r := range rejected {
		if r.Op == pb.Edit_PUT {
			last = append(last, deletion(r.Type, r.Id, r.region))
		}
	}
	more, err := o.deliver(last)
	return append(rejected, more...), err
}

func deletion(typ, id, region string) edit {
	return edit{Edit: &pb.Edit{Op: pb.Edit_DELETE, Type: typ, Id: id}, region: region, size: 100 + len(id)}
}

// deliver sends edits of distinct records side by side, and waits for them all.
func (o *outlet) deliver(edits []edit) ([]rejection, error) {
	uploads := divide(edits)
	var mu sync.Mutex
	var rejected []rejection
	answered := make(chan struct{}, len(uploads))
	for _, upload := range uploads {
		var content []*pb.Edit
		for _, e := range upload {
			if e.Edit != nil {
				content = append(content, e.Edit)
			}
		}
		err := o.sender.Send(upload[0].region, content, func(receipt *pb.Receipt) error {
			mu.Lock()
			defer mu.Unlock()
			for outcome := range wire.EachOutcome(receipt.Outcomes) {
				if outcome.Rejection.GetCode() == record.CodeForbidden { // the token's fault, and not the row's
					return wire.ErrorOf(outcome.Rejection)
				}
				if outcome.Rejection != nil {
					rejected = append(rejected, rejection{upload[outcome.Edit], outcome.Rejection.Message})
				}
			}
			answered <- struct{}{}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for range uploads {
		select {
		case <-answered:
		case <-o.sender.Context().Done():
			return nil, context.Cause(o.sender.Context())
		}
	}
	return rejected, nil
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
