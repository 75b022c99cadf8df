package check

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
)

// hintProtocol begins the application protocol of a client that may be refused before the handshake.
const hintProtocol = "grouplog-knock/1/"

// hintingTransport opens a connection for each request, and sends an admission hint on it.
func (w *Workload) hintingTransport() *http.Transport {
	return &http.Transport{DialTLSContext: w.dialWithHint, DisableKeepAlives: true, DisableCompression: true}
}

// dialWithHint comes as a newcomer, or claims to have waited. A node's notice is returned as a refusal.
func (w *Workload) dialWithHint(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	config := w.TLS.Clone()
	config.NextProtos = []string{"http/1.1", fmt.Sprint(hintProtocol, rand.N(2)*rand.N(5000))}
	conn, err := w.dialTLS(ctx, address, config)
	notTLS, ok := errors.AsType[tls.RecordHeaderError](err)
	if !ok {
		return conn, err
	}
	notice := notTLS.RecordHeader
	ms := int(notice[2])<<16 | int(notice[3])<<8 | int(notice[4])
	if notice[0] != 'W' || notice[1] != 1 || ms > 60_000 {
		w.Violate(OnlyRetry, "%s answered an admission hint with %q", address, notice)
		return nil, err
	}
	w.Count("turned away before the handshake")
	return nil, &refusal{status: http.StatusServiceUnavailable, notice: notice[:], Code: "overloaded", RetryAfterMS: ms}
}

func (w *Workload) dialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	config.ServerName = cmp.Or(config.ServerName, host)
	raw, err := w.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close() // the handshake's error says more
		return nil, err
	}
	return conn, nil
}

// passNotice answers a tablet's hint with the notice that its last request got. The tap learns which node
// a tablet means only from the request, when it is too late to refuse that connection's handshake.
func (t *tap) passNotice(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	t.mu.Lock()
	notice := t.notice
	t.notice = nil
	t.mu.Unlock()
	if notice == nil || !slices.ContainsFunc(hello.SupportedProtos, func(p string) bool { return strings.HasPrefix(p, hintProtocol) }) {
		return nil, nil
	}
	t.Count("notices passed to tablets")
	_, err := hello.Conn.Write(notice)
	return nil, errors.Join(err, hello.Conn.Close(), net.ErrClosed)
}
