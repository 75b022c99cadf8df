package check

import (
	"context"

	"github.com/grouplog/grouplog/proto/pb"
)

// lookOut asks one node for every region's position until ctx ends. Only a request without uploads depends on the barrier, and
// other devices make few during a fault: they soon have uploads queued, and wait for them.
func (w *Workload) lookOut(ctx context.Context, address string) {
	request := &pb.SyncRequest{HeadsOnly: true} // and no cursor, which a stale node would refuse
	for _, region := range w.allRegions {
		request.Tables = append(request.Tables, &pb.TableRequest{Region: region, Type: types[0]})
	}
	for sleep(ctx, w.Pause/4) {
		_, _ = w.deliver(ctx, w.auditor, address, encodeRequest(request)) // the call judges each position
	}
}
