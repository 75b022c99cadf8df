package tablet

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// receipts lets a tablet that has failed find out what became of its edits. The audit cannot replay its region without that.
type receipts struct {
	unanswered atomic.Int64
	collecting atomic.Pointer[context.CancelFunc]
}

func (r *receipts) answered(edits int) {
	if left, stop := r.unanswered.Add(-int64(edits)), r.collecting.Load(); left <= 0 && stop != nil {
		(*stop)()
	}
}

// dial uses the tablet's link until it has failed, and then an unlimited one.
func (r *receipts) dial(ctx context.Context, l *link.Link, t *Tablet, address string) (net.Conn, error) {
	dial := l.Dial
	if r.collecting.Load() != nil {
		dial = new(net.Dialer).DialContext
	}
	conn, err := dial(ctx, "tcp", t.Routes.To(address))
	if link.Exhausted(err) && t.exhausted != nil {
		t.exhausted(err)
	}
	return conn, err
}

// collect syncs an idle engine until every edit is answered.
func (r *receipts) collect(ctx context.Context, d *device.Device) {
	if r.unanswered.Load() <= 0 {
		return
	}
	ctx, stop := context.WithTimeout(ctx, syncTimeout)
	defer stop()
	r.collecting.Store(&stop)
	_, _ = d.Sync(ctx) // the audit reports what stays unanswered
}
