package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// When two nodes cannot reach each other, a third that reaches both passes their bytes on. The two run their usual TLS
// connection inside that tunnel, so nothing above this package knows of the cut, and the third reads nothing.

const (
	methodReaches = "peer.reaches"
	methodProbe   = "peer.probe"

	// detourAfter is the head start of a direct dial.
	detourAfter = 200 * time.Millisecond
	// detourCandidates bounds the nodes that are asked at a time, since all nodes keep asking about one that is dead.
	detourCandidates = 8
	// A direct link is tried again every probeEvery, and must then carry probeBytes within probeTimeout.
	probeEvery, probeTimeout = 2 * time.Second, time.Second
	probeBytes               = 256 << 10
)

var errNoDetour = errors.New("no other node reaches it")

// Detours returns the peers that are reached only through a third node, each with that node.
func (t *Transport) Detours() map[NodeID]NodeID {
	detours := map[NodeID]NodeID{}
	for _, s := range t.sessions() {
		if s.via != 0 {
			detours[s.link.node] = s.via
		}
	}
	return detours
}

// carriesTunnels reports whether the session is direct and quick.
func (s *session) carriesTunnels() bool { return s.via == 0 && !s.link.wasSlow() }

// sessionForTunnel returns the session with the node named in text, if it can carry a tunnel.
func (t *Transport) sessionForTunnel(text string) (*session, error) {
	node, _ := strconv.ParseUint(text, 10, 64) // 0 names no node
	if s := t.session(NodeID(node)); s != nil && s.carriesTunnels() {
		return s, nil
	}
	return nil, errNoDetour
}

func (t *Transport) serveReaches(_ context.Context, _ NodeID, req []byte) ([]byte, error) {
	_, err := t.sessionForTunnel(string(req))
	return nil, err
}

// dialDetour opens a link through the first node that says that it reaches the peer.
func (l *link) dialDetour(ctx context.Context) (*conn, error) {
	candidates := slices.DeleteFunc(l.t.sessions(), func(s *session) bool { return s.link == l || !s.carriesTunnels() })
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	candidates = candidates[:min(len(candidates), detourCandidates)]
	asking, cancel := context.WithTimeout(ctx, maxRedial)
	defer cancel()
	answers := make(chan NodeID, len(candidates))
	for _, s := range candidates {
		l.t.wg.Go(func() {
			if _, err := s.call(asking, methodReaches, []byte(l.node.String())); err != nil {
				answers <- 0
			} else {
				answers <- s.link.node
			}
		})
	}
	for range candidates {
		via := <-answers
		if via != 0 {
			return l.dial(ctx, l.t.ctx, purposeLink, via)
		}
	}
	return nil, errNoDetour
}

// tunnel is a connection to a peer that lies inside one to a third node.
type tunnel struct {
	*tls.Conn
	outer *conn
}

func (t tunnel) Close() error {
	t.outer.close(net.ErrClosed)
	return nil
}

func (l *link) openTunnel(ctx, parent context.Context, via NodeID) (net.Conn, error) {
	outer, err := l.t.link(via).dial(ctx, parent, purposeTunnel+l.node.String(), 0)
	if err != nil {
		return nil, err
	}
	return tunnel{outer.tls, outer}, nil
}

// serveTunnel joins c to the node named in target, for as long as this node hears from both.
func (l *link) serveTunnel(c *conn, target string) {
	t := l.t
	from := l.current.Load()
	to, err := t.sessionForTunnel(target)
	if err != nil || from == nil {
		return
	}
	for _, s := range []*session{from, to} {
		defer context.AfterFunc(s.ctx, func() { c.close(context.Cause(s.ctx)) })()
	}
	raw, err := t.cfg.Dial(c.ctx, to.link.node, to.link.address())
	if err != nil {
		return
	}
	context.AfterFunc(c.ctx, func() { _ = raw.Close() })
	pass := func(to io.Writer, from io.Reader) {
		_, err := io.Copy(to, from)
		c.close(err)
	}
	t.wg.Go(func() { pass(raw, c.tls) })
	pass(c.tls, raw)
}

// leaveDetour replaces a session that goes through a third node, once the direct link is good again.
func (l *link) leaveDetour(s *session) {
	for loops.Sleep(s.ctx, probeEvery) {
		if l.wasSlow() || l.probe(s.ctx) != nil {
			continue
		}
		if c, err := l.dial(s.ctx, l.t.ctx, purposeLink, 0); err == nil {
			l.start(c)
		}
	}
}

func (l *link) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	c, err := l.dial(ctx, ctx, purposeStream, 0)
	if err != nil {
		return err
	}
	if err := c.write(frame{kind: frameRequest, method: methodProbe, body: make([]byte, probeBytes)}); err != nil {
		return err
	}
	_, err = c.expect(frameError) // no node has that method, and each says so once it has the whole request
	return err
}
