package retention_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// Readers are waiting at the node when it comes back. Other groups come first in the trim, so that it takes a while.
func TestANodeThatHasMissedATrimSendsNoRemovedValue(t *testing.T) {
	t.Parallel()
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 1, Partitionable: true}))
	for i := range 50 {
		put(site, fmt.Sprint("r", i), "a")
	}
	writeNoise(site, "large", 100_000)
	secret := writeNoise(site, "door", 42)
	present := writeNoise(site, "door", 42)
	must(t, site.WaitSettled(site.Ctx))
	must(t, site.Partition([]int{0}, []int{1, 2}))
	must(t, trimOlder(site.Ctx, site, "0s"))

	transport := &http.Transport{TLSClientConfig: site.TLS()}
	defer transport.CloseIdleConnections()
	var readers sync.WaitGroup
	read := func(method, path string, body []byte, encode func([]byte) []byte) {
		token := site.Token(rand.Text())
		readers.Go(func() {
			for reply := []byte(nil); !bytes.Contains(reply, encode(present)); {
				request, err := http.NewRequestWithContext(site.Ctx, method, "https://"+site.Addrs()[0]+path, bytes.NewReader(body))
				var response *http.Response
				if err == nil {
					request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {wire.ContentType}}
					response, err = transport.RoundTrip(request)
				}
				if err != nil {
					t.Error(err)
					return
				}
				reply, _ = io.ReadAll(response.Body) // a reply may be cut short
				_ = response.Body.Close()
				if bytes.Contains(reply, encode(secret)) {
					t.Errorf("%s has the removed value", path)
					return
				}
			}
		})
	}
	table := &pb.TableRequest{Region: orders.Region, Type: orders.Type, Cursors: []*pb.Cursor{{Group: 1, Version: 1}}}
	request, err := wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{Epoch: 1, Tables: []*pb.TableRequest{table}})
	must(t, err)
	read(http.MethodPost, wire.SyncPath, request, func(value []byte) []byte { return value })
	read(http.MethodGet, fmt.Sprintf("/v1/tables/%s/%s/groups/1?from=1", orders.Region, orders.Type), nil, func(value []byte) []byte {
		return base64.StdEncoding.AppendEncode(nil, value)
	})
	site.Heal()
	readers.Wait()
}
