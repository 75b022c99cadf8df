package sim

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/proto/pb"
)

// backOffice sends a part's writes over an unlimited link.
type backOffice struct {
	*sender.Sender
	w     *workload.Workload
	saved atomic.Int64 // writes
}

// burstTime is about how long a part takes to make a minute of the history's uploads.
const burstTime = 20 * time.Millisecond

// officeOptions say how a back office sends.
type officeOptions struct {
	inFlight int                                                                  // requests
	ordered  bool                                                                 // each region's uploads apply in the order given
	dial     func(ctx context.Context, network, address string) (net.Conn, error) // default: over no link
}

func (p *part) newBackOffice(ctx context.Context, o officeOptions) (*backOffice, error) {
	profile, err := p.operator.officeProfile(fmt.Sprint("office", p.share.Index))
	if err != nil {
		return nil, err
	}
	options := sender.For(profile)
	options.Dial, options.Ordered = p.routes.Dial, o.ordered
	if o.ordered { // or else the rest of a burst would wait for the commit of its first upload
		options.Gather = burstTime
	}
	if o.dial != nil {
		options.Dial = o.dial
	}
	const fewest = 16 // however small the cluster
	options.InFlight = max(o.inFlight, fewest/p.share.Count)
	options.Patience = 2*time.Minute + p.w.Window // a scenario may keep most servers down for a long time
	return &backOffice{Sender: sender.New(ctx, options), w: p.w}, nil
}

// send sends each run of writes as one upload, and waits until all are acknowledged. acknowledged may be
// nil, and is called from other goroutines.
func (b *backOffice) send(ctx context.Context, uploads [][]workload.Write, acknowledged func([]workload.Write, audit.Receipt)) error {
	if len(uploads) == 0 {
		return nil
	}
	var answered atomic.Int64
	done := make(chan struct{})
	for _, writes := range uploads {
		region := mapping.Region(int(writes[0].Region))
		err := b.Send(region, mapping.Edits(b.w, writes...), func(receipt *pb.Receipt) error {
			read, err := audit.ReceiptOf(receipt, 0)
			if err != nil {
				return fmt.Errorf("%s: %w", region, err)
			}
			b.saved.Add(int64(len(writes)))
			if acknowledged != nil {
				acknowledged(writes, read)
			}
			if answered.Add(1) == int64(len(uploads)) {
				close(done)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-b.Context().Done():
		return context.Cause(b.Context())
	}
}

// A large upload ends at either of these.
const (
	largeUploadBytes = 1 << 20
	largeUploadEdits = 10_000
)

// large cuts one region's writes into large uploads.
func (b *backOffice) large(writes []workload.Write) (uploads [][]workload.Write) {
	for len(writes) > 0 {
		n := 0
		for size := 0; n < min(len(writes), largeUploadEdits) && size < largeUploadBytes; n++ {
			size += b.w.TypicalSize(int(writes[n].Type))
		}
		uploads, writes = append(uploads, writes[:n]), writes[n:]
	}
	return uploads
}

// single makes an upload of each write.
func single(writes []workload.Write) [][]workload.Write {
	uploads := make([][]workload.Write, len(writes))
	for i := range writes {
		uploads[i] = writes[i : i+1]
	}
	return uploads
}
