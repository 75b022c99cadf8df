package retention_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// ask returns a node's reply to a new reader.
func ask(t *testing.T, site *devicetest.Site, node int, method, path string, body []byte) []byte {
	t.Helper()
	transport := &http.Transport{TLSClientConfig: site.TLS()}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(site.Ctx, method, "https://"+site.Addrs()[node]+path, bytes.NewReader(body))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+site.Token(rand.Text()))
	request.Header.Set("Content-Type", wire.ContentType)
	response, err := transport.RoundTrip(request)
	must(t, err)
	defer func() { _ = response.Body.Close() }()
	reply, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s, %q, %v", path, response.Status, reply, err)
	}
	return reply
}

// syncOrders returns the reply to a sync of the table's first group, from a version that is claimed to be staged if it is not 0.
func syncOrders(t *testing.T, site *devicetest.Site, node int, staged uint64) []byte {
	t.Helper()
	table := &pb.TableRequest{Region: orders.Region, Type: orders.Type}
	if staged > 0 {
		table.Cursors, table.Staged = []*pb.Cursor{{Group: 1, Version: staged}}, []*pb.Staged{{Group: 1, LogThrough: staged}}
	}
	request, err := wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{Epoch: 1, Tables: []*pb.TableRequest{table}})
	must(t, err)
	return ask(t, site, node, http.MethodPost, wire.SyncPath, request)
}

// writeNoise puts random bytes in a record. They are stored and sent as they are.
func writeNoise(site *devicetest.Site, id string, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value)
	site.Write(orders.Region, &pb.Edit{Op: pb.Edit_PUT, Type: orders.Type, Id: id, Fields: []*pb.Field{{Name: "value", Value: value, Kind: pb.Field_BYTES}}})
	return value
}

func TestLogThatIsKeptForDownloadsReachesNoNewReader(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	writeNoise(site, "large", 100_000)
	site.Trim()
	for node := range site.Size() {
		syncOrders(t, site, node, 0) // so that its snapshot is kept once it is replaced
	}
	secret := writeNoise(site, "door", 42)
	writeNoise(site, "door", 42)

	site.Trim()
	path := fmt.Sprintf("/v1/tables/%s/%s/groups/1?from=1", orders.Region, orders.Type)
	if bytes.Contains(ask(t, site, 0, http.MethodGet, path, nil), []byte(base64.StdEncoding.EncodeToString(secret))) {
		t.Error("the office's read of a group has log that is trimmed")
	}
	if !bytes.Contains(syncOrders(t, site, 0, 1), secret) {
		t.Fatal("a trim up to a moment has ended a download")
	}

	must(t, site.Stop(2))
	must(t, trimOlder(site.Ctx, site, "0s"))
	for node := range 2 {
		if bytes.Contains(syncOrders(t, site, node, 1), secret) {
			t.Errorf("node %d sends the removed value to a reader that claims a download", node)
		}
	}
	must(t, site.Start(2))
	must(t, site.WaitSettled(site.Ctx))
	site.Eventually("the node that was away has dropped it", func() bool { return !bytes.Contains(syncOrders(t, site, 2, 1), secret) })
}

func TestATrimByAgeOrMomentKeepsNoRemovedValueForDownloads(t *testing.T) {
	t.Parallel()
	for _, query := range []string{"age=1ms", "purge=true"} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			trim := func() {
				time.Sleep(50 * time.Millisecond)
				must(t, site.Admin().Call(site.Ctx, http.MethodPost, retention.TrimPath+"?"+query, retention.TrimRequest{Before: time.Now()}, nil))
			}
			writeNoise(site, "large", 100_000)
			trim()
			syncOrders(t, site, 0, 0)
			secret := writeNoise(site, "door", 42)
			trim()
			if !bytes.Contains(syncOrders(t, site, 0, 1), secret) || len(syncOrders(t, site, 0, 1)) > 50_000 {
				t.Fatal("the trim has ended a download, although nothing was removed")
			}
			writeNoise(site, "door", 42)
			trim()
			if bytes.Contains(syncOrders(t, site, 0, 1), secret) {
				t.Error("the node sends the removed value to a reader that claims a download")
			}
		})
	}
}

func TestARelayForgetsWhatIsTrimmed(t *testing.T) {
	t.Parallel()
	const relay = 3
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 2, Relays: 1}))
	writeNoise(site, "large", 100_000)
	secret := writeNoise(site, "door", 42)
	site.Trim()
	site.Write(orders.Region, &pb.Edit{Op: pb.Edit_DELETE, Type: orders.Type, Id: "door"})
	for range 6 {
		if !bytes.Contains(syncOrders(t, site, relay, 0), secret) {
			t.Fatal("the reply is not the old snapshot and its log")
		}
	}
	must(t, trimOlder(site.Ctx, site, "0s"))
	if bytes.Contains(syncOrders(t, site, relay, 0), secret) {
		t.Error("the relay sends a record that is deleted and trimmed")
	}
}
