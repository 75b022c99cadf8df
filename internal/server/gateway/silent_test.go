package gateway_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestHeartbeatsDoNotKeepASilentUploader(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := startNode(t)
	config := n.cluster.TLS().Clone()
	config.NextProtos = []string{"http/1.1", "grouplog-knock/1/0"} // as the tablet library says, which gets heartbeats while it sends
	conn := must(tls.Dial("tcp", n.cluster.Addrs()[0], config))
	defer conn.Close() //nolint:errcheck // the node has reset it
	body := frames(&pb.SyncRequest{}, put("a", make([]byte, 50_000)))
	must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nContent-Type: %s\r\n%s: 8000\r\nContent-Length: %d\r\n\r\n%s",
		wire.SyncPath, n.token("silent"), wire.ContentType, wire.HeartbeatHeader, len(body), body[:len(body)/2]))

	began := time.Now()
	_ = conn.SetReadDeadline(began.Add(70 * time.Second)) // it fails only once closed
	heard, err := io.Copy(io.Discard, conn)
	if errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) < 40*time.Second || heard < 200 {
		t.Errorf("after %v and %d bytes of heartbeats, the connection gave %v", time.Since(began), heard, err)
	}
}
