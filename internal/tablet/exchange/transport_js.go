package exchange

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall/js"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// WholeRequests says that a request is taken in one piece, and that nothing is heard of it until all of it has crossed the link.
const WholeRequests = true

// fetchSocket stands in for the socket that a browser lacks. It turns each request that is written to it into a fetch,
// so that racing nodes, noticing silence and retrying work as they do elsewhere.
type fetchSocket struct {
	net.Conn
	abort context.CancelFunc
}

func (s fetchSocket) Close() error {
	s.abort()
	return s.Conn.Close()
}

func defaultDial(_ context.Context, _, address string) (net.Conn, error) {
	near, far := net.Pipe()
	open, abort := context.WithCancel(context.Background())
	go func() {
		defer far.Close()
		for requests := bufio.NewReader(far); relay(open, address, requests, far) == nil; {
		}
	}()
	return fetchSocket{near, abort}, nil
}

// DialThrough ignores the proxy, since a browser chooses its own.
func DialThrough(func() *url.URL) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) { return defaultDial(ctx, "tcp", address) }
}

func urlOf(address, path string) string {
	if strings.HasPrefix(address, plainPrefix) {
		return address + path
	}
	return "https://" + address + path
}

// relay carries one request and its response.
func relay(ctx context.Context, address string, from *bufio.Reader, to io.Writer) error {
	request, err := http.ReadRequest(from)
	if err != nil {
		return err
	}
	body := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, body); err != nil {
		return err
	}
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	crossing, crossed := context.WithCancel(ctx)
	go func() { // a large request is allowed a long silence, but not from a node that answers nothing else either
		for len(body) > unsentBytes && loops.Sleep(crossing, DefaultStall) {
			if errors.Is(ping(crossing, address, "cors"), errSilent) {
				abort()
			}
		}
	}()
	response, err := fetch(ctx, urlOf(address, request.RequestURI), request.Method, "cors", request.Header, body)
	crossed()
	if err != nil {
		return err
	}
	return response.Write(to)
}

// secure stands in for the handshake, which the browser makes only for a request. No edit is sealed before it has succeeded.
func (*Client) secure(ctx context.Context, dialled *conn, _ func()) (net.Conn, error) {
	err := ping(ctx, dialled.address, "cors")
	if err == nil {
		return dialled.link, nil
	} else if ctx.Err() != nil || errors.Is(err, errSilent) {
		return nil, err
	}
	// The browser does not say why a request has failed. One whose answer the page may not read tells two causes apart.
	if ping(ctx, dialled.address, "no-cors") == nil {
		return nil, fmt.Errorf("the node is starting, or `grouplog tablets origins` does not list %s", js.Global().Get("origin").String())
	}
	return nil, errors.New("the browser cannot reach the node, or does not trust its certificate")
}

func ping(ctx context.Context, address, mode string) error {
	ctx, cancel := context.WithDeadlineCause(ctx, time.Now().Add(dialLimit), errSilent)
	defer cancel()
	_, err := fetch(ctx, urlOf(address, wire.SyncPath), http.MethodGet, mode, nil, nil)
	return err
}
