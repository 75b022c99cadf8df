package files

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// A connection to a bucket is given up once it has taken no bytes, or given none, for this long. An answer gets longer,
// since the bucket first has to receive what the kernel still holds, and to store it.
const bucketWriteStall, bucketReadStall = 20 * time.Second, time.Minute

// impatientTransport fails a request that stalls at any step. The library's own limits only the wait for a reply's head.
func impatientTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn}, nil
	}
	return transport, nil
}

// An impatientConn's deadlines fail only once it is closed, as its reads and writes then do.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(clock.Now().Add(bucketReadStall))
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(clock.Now().Add(bucketWriteStall))
	_ = c.SetReadDeadline(clock.Now().Add(bucketReadStall)) // net/http reads for the reply all the while
	return c.Conn.Write(p)
}
