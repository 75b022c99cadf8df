package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

// protocolVersion is the id of the hello frame, whose method is the connection's purpose and whose body is
// the dialer's id (8 bytes), the id that it wants to reach (8) and its listening address. A link's purpose is followed by
// the dialer's instance and, on a detour, by a slash and the third node's id. A tunnel's is followed by the id of the node to
// join it to. The id of the frame that accepts a hello is the other end's.
const protocolVersion = 1

const (
	purposeLink   = "link"
	purposeStream = "stream"
	purposeTunnel = "tunnel"
)

var errHandshakeTimeout = errors.New("no answer to the handshake")

// dial opens a connection that the peer has accepted, through the node via unless that is zero. It lives as long as parent.
func (l *link) dial(ctx, parent context.Context, purpose string, via NodeID) (*conn, error) {
	t := l.t
	address := l.address()
	if address == "" {
		return nil, errors.New("its address is unknown")
	}
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(parent, cancel)()
	var raw net.Conn
	var err error
	if via == 0 {
		raw, err = t.cfg.Dial(ctx, l.node, address)
	} else {
		raw, err = l.openTunnel(ctx, parent, via)
	}
	if err != nil {
		return nil, err
	}
	c := newConn(parent, raw, tls.Client, t.cfg.TLS)
	c.via = via
	defer context.AfterFunc(ctx, func() { c.close(context.Cause(ctx)) })()

	body := binary.LittleEndian.AppendUint64(nil, uint64(t.cfg.Self))
	body = binary.LittleEndian.AppendUint64(body, uint64(l.node))
	if via == 0 { // or else the peer would complete the address with the third node's host
		body = append(body, t.cfg.Listener.Addr().String()...)
	}
	err = c.tls.Handshake()
	if err == nil {
		err = t.verify(l.node, c)
	}
	if purpose == purposeLink {
		purpose += strconv.FormatUint(t.instance, 10)
		if via != 0 {
			purpose += "/" + via.String()
		}
	}
	if err == nil {
		err = c.write(frame{kind: frameHello, id: protocolVersion, method: purpose, body: body})
	}
	var accepted frame
	if err == nil {
		accepted, err = c.expect(frameAccept)
	}
	if err != nil {
		c.close(err)
		return nil, context.Cause(c.ctx)
	}
	l.registered.Store(accepted.id)
	return c, nil
}

// greet serves a connection that came in.
func (t *Transport) greet(raw net.Conn) {
	c := newConn(t.ctx, raw, tls.Server, t.cfg.TLS)
	defer c.close(net.ErrClosed)
	timeout := time.AfterFunc(handshakeTimeout, func() { c.close(errHandshakeTimeout) })
	defer timeout.Stop()
	hello, err := c.expect(frameHello)
	if err != nil {
		t.cfg.Logger.Debug("peer handshake failed", "remote", raw.RemoteAddr(), "error", err)
		return
	}
	l, err := t.admit(c, hello)
	if err != nil {
		_ = c.write(errorFrame(0, err)) // the dialer logs it
		return
	}
	if c.write(frame{kind: frameAccept, id: t.instance}) != nil || !timeout.Stop() {
		return
	}
	if hello.method == purposeStream {
		l.serveStreams(c)
	} else if target, ok := strings.CutPrefix(hello.method, purposeTunnel); ok {
		l.serveTunnel(c, target)
	} else if s := l.adopt(c); s != nil {
		l.serve(s)
	}
}

func (t *Transport) admit(c *conn, hello frame) (*link, error) {
	if hello.id != protocolVersion || len(hello.body) < 16 {
		return nil, fmt.Errorf("node %d speaks peer protocol %d, not %d", t.cfg.Self, protocolVersion, hello.id)
	}
	from := NodeID(binary.LittleEndian.Uint64(hello.body))
	to := NodeID(binary.LittleEndian.Uint64(hello.body[8:]))
	if to != t.cfg.Self || from == t.cfg.Self || from == 0 {
		return nil, fmt.Errorf("node %d dialed node %d but reached node %d", from, to, t.cfg.Self)
	}
	if err := t.verify(from, c); err != nil {
		return nil, err
	}
	l := t.link(from)
	dialer, third, _ := strings.Cut(strings.TrimPrefix(hello.method, purposeLink), "/")
	instance, _ := strconv.ParseUint(dialer, 10, 64) // each is 0 if there is none
	via, _ := strconv.ParseUint(third, 10, 64)
	c.via = NodeID(via)
	if err := l.checkInstance(c, instance, string(hello.body[16:])); err != nil {
		return nil, err
	}
	if host, port, err := net.SplitHostPort(string(hello.body[16:])); err == nil {
		if net.ParseIP(host).IsUnspecified() {
			host, _, _ = net.SplitHostPort(c.sock.RemoteAddr().String())
		}
		l.learned.Store(new(net.JoinHostPort(host, port)))
	}
	return l, nil
}

func (t *Transport) verify(node NodeID, c *conn) error {
	if t.cfg.Verify == nil {
		return nil
	}
	return t.cfg.Verify(node, c.tls.ConnectionState())
}
