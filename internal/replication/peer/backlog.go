package peer

import (
	"context"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// A write never waits for the network: it joins the connection's backlog. So that a slow peer cannot
// fill memory, calls and their replies first wait until the backlog is within the peer's share of Config.Backlog.

const (
	defaultBacklog = 64 << 20
	minShare       = 512 << 10
)

func (s *session) hasRoom() bool {
	t := s.link.t
	return s.sock.queued.Load() < max(t.cfg.Backlog/t.linkCount.Load(), minShare)
}

// whenRoom runs send once the backlog has room. One sender does so at a time, so the backlog overshoots by one frame at most.
func (s *session) whenRoom(ctx context.Context, send func() error) error {
	if err := s.await(ctx, s.bulkToken); err != nil {
		return err
	}
	defer loops.Signal(s.bulkToken)
	for !s.hasRoom() {
		if err := s.await(ctx, s.sock.drained); err != nil {
			return err
		}
	}
	return send()
}

func (s *session) await(ctx context.Context, c <-chan struct{}) error {
	select {
	case <-c:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return s.link.unreachable(context.Cause(s.ctx))
	}
}

// HasRoom reports whether a message to node would keep its backlog within bounds.
func (t *Transport) HasRoom(node NodeID) bool {
	s := t.session(node)
	return s == nil || s.hasRoom()
}

// SendBulk is Send for a caller that can wait until the backlog has room.
func (t *Transport) SendBulk(ctx context.Context, to NodeID, method string, msg []byte) error {
	s := t.session(to)
	if s == nil {
		return t.link(to).unreachable(nil)
	}
	return s.whenRoom(ctx, func() error { return s.sendMessage(method, msg) })
}
