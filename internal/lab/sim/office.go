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

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// newBackOffice starts a sender with so many requests in flight.
func (p *part) newBackOffice(ctx context.Context, inFlight int, dial dialFunc) (*backOffice, error) {
	profile, err := p.operator.officeProfile(fmt.Sprint("office", p.share.Index))
	if err != nil {
		return nil, err
	}
	options := sender.For(profile)
	options.Dial = dial
	const fewest = 16 // however small the cluster
	options.InFlight = max(inFlight, fewest/p.share.Count)
	options.Patience = 2*time.Minute + p.w.Window // a scenario may keep most servers down for a long time
	return &backOffice{Sender: sender.New(ctx, options), w: p.w}, nil
}

// send sends each run of writes as one upload, in no order, and waits until all are acknowledged. acknowledged may be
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

// sendInOrder sends one region's writes so that those to the same record apply in the order given. cut makes the uploads.
func (b *backOffice) sendInOrder(ctx context.Context, writes []workload.Write, cut func([]workload.Write) [][]workload.Write) error {
	// Wave n holds each record's n-th write, so the uploads of a wave may commit in any order.
	var waves [][]workload.Write
	earlier := map[workload.Key]int{}
	for _, write := range writes {
		n := earlier[write.Key]
		earlier[write.Key]++
		if n == len(waves) {
			waves = append(waves, nil)
		}
		waves[n] = append(waves[n], write)
	}
	for _, wave := range waves {
		if err := b.send(ctx, cut(wave), nil); err != nil {
			return err
		}
	}
	return nil
}
