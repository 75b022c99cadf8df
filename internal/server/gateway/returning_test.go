package gateway_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

// Waits are counted in returning tablets that finish meanwhile, so the machine's speed does not matter. A node with one core commits eight at a time.
func TestOrdinaryReconnectsOvertakeReturningTabletsWhichStillFinish(t *testing.T) {
	longtest.Only(t)
	const returning, edits = 150, 4000
	c := localcluster.ForTest(t, localcluster.Options{
		Nodes: 1, Shards: 1, Memory: "1GiB",
		Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{Env: []string{"GOMAXPROCS=1"}} },
	})
	n := &node{t, c, nil}
	var arrived, finished atomic.Int64
	// connect returns a device's way to upload, on a connection that is open already.
	connect := func(device string) func(*pb.Upload) {
		transport, token := &http.Transport{TLSClientConfig: c.TLS()}, n.token(device)
		t.Cleanup(transport.CloseIdleConnections)
		send := func(want string, uploads ...*pb.Upload) {
			for got := ""; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.Addrs()[0]+wire.SyncPath, bytes.NewReader(frames(&pb.SyncRequest{}, uploads...))))
				request.Header = http.Header{"Content-Type": {wire.ContentType}, "Authorization": {token}}
				if response, err := transport.RoundTrip(request); err == nil {
					got = summary(response)
					_ = response.Body.Close()
				}
				if got == want {
					return
				}
			}
		}
		send("end")
		return func(u *pb.Upload) { send("receipt, end", u) }
	}
	ordinary, start := connect("ordinary"), make(chan struct{})
	var crowd sync.WaitGroup
	for i := range returning {
		var queue []*pb.Edit
		for j := range edits {
			queue = append(queue, &pb.Edit{Type: "pole", Id: fmt.Sprint(i, "-", j), Fields: []*pb.Field{{Name: "n", Value: fmt.Append(nil, rand.Uint64())}}})
		}
		upload, _, err := wire.SealUpload("north", 0, queue)
		upload.Writer, upload.Sequence = 1, 1
		send, upload := connect(fmt.Sprint("returning", i)), must(upload, err)
		crowd.Go(func() {
			<-start
			arrived.Add(1)
			send(upload)
			finished.Add(1)
		})
	}
	close(start)
	for arrived.Load() < returning || finished.Load() < 8 {
		time.Sleep(time.Millisecond)
	}
	before := finished.Load()
	ordinary(put("a", nil))
	ahead := finished.Load() - before
	crowd.Wait()
	t.Logf("of the %d that were waiting, %d finished first", returning-before, ahead)
	if ahead > 3*8 {
		t.Fail()
	}
}
