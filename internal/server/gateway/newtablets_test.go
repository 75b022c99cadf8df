package gateway_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

// Each tablet needs a snapshot that nobody else does, and the ordinary one's is small. Its wait is counted in the others that finish meanwhile.
func TestOrdinaryReconnectsOvertakeNewTabletsWhichStillFinish(t *testing.T) {
	longtest.Only(t)
	const tablets, records = 64, 4000
	n := startNodeWith(t, localcluster.Options{
		Nodes: 1, Shards: 1, Memory: "1GiB",
		Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{Env: []string{"GOMAXPROCS=1"}} },
	})
	// prepare fills a table, and returns a device's way to download it, on a connection that is open already.
	prepare := func(name string, records int) (download func()) {
		transport, token := &http.Transport{TLSClientConfig: n.cluster.TLS()}, n.token(name)
		t.Cleanup(transport.CloseIdleConnections)
		send := func(want string, body []byte) {
			for got := ""; !strings.HasPrefix(got, want) && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
				request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+n.cluster.Addrs()[0]+wire.SyncPath, bytes.NewReader(body)))
				request.Header = http.Header{"Content-Type": {wire.ContentType}, "Authorization": {token}}
				if response, err := transport.RoundTrip(request); err == nil {
					got = summary(response)
					_ = response.Body.Close()
				}
			}
		}
		// The second round makes the log longer than a snapshot.
		for _, op := range []pb.Edit_Op{pb.Edit_PUT, pb.Edit_PATCH} {
			var edits []*pb.Edit
			for i := range records {
				edits = append(edits, &pb.Edit{Op: op, Type: name, Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "note", Value: fmt.Appendf(nil, `"pole %d is in service"`, rand.Uint32())}}})
			}
			upload, _, err := wire.SealUpload("north", 0, edits)
			send("receipt, end", frames(&pb.SyncRequest{}, must(upload, err)))
		}
		return func() {
			send("version", frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "north", Type: name}}}))
		}
	}
	ordinary, start := prepare("ordinary", 200), make(chan struct{})
	var crowd sync.WaitGroup
	var finished atomic.Int64
	for i := range tablets {
		download := prepare(fmt.Sprint("new", i), records)
		crowd.Go(func() {
			<-start
			download()
			finished.Add(1)
		})
	}
	close(start)
	for finished.Load() < 8 {
		time.Sleep(time.Millisecond)
	}
	before := finished.Load()
	ordinary()
	ahead := finished.Load() - before
	crowd.Wait()
	t.Logf("of the %d that were waiting, %d finished first", tablets-before, ahead)
	if ahead > tablets/2 {
		t.Fail()
	}
}
