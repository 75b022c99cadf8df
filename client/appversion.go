package client

import (
	"context"
	"errors"
	"sync"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An app that is older than the operator's least version syncs as any other, and is told only at the end. So its work is handed in first.

// minVersion is what the last reply has said of that.
type minVersion struct {
	mu      sync.Mutex
	refusal error           // nil unless the app is older
	current context.Context // ends when that is set
	end     context.CancelFunc
}

func (c *Client) hearMinVersion(hello *pb.Hello) {
	m := &c.minVersion
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refusal = nil
	if least := hello.MinAppVersion; wire.AppIsOlder(c.config.AppVersion, least) {
		m.refusal = wire.Refuse(wire.CodeUpgradeRequired, "upgrade the app to version %s or later", least)
		m.end()
	} else if m.current.Err() != nil {
		m.current, m.end = context.WithCancel(context.Background())
	}
}

func (m *minVersion) get() (current context.Context, refusal error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current, m.refusal
}

// liveWhileCurrent ends Live with a whole sync if the app is too old.
func (c *Client) liveWhileCurrent(ctx context.Context) error {
	for {
		current, refusal := c.minVersion.get()
		if refusal == nil {
			live, release := until(ctx, current)
			err := c.live(live)
			release()
			if current.Err() == nil || ctx.Err() != nil || errors.Is(err, ErrErased) {
				return err
			}
		}
		// The operator may take it back meanwhile, and Live outlasts any outage.
		err := c.Sync(ctx)
		if _, refusal := c.minVersion.get(); errors.Is(err, ErrErased) || refusal != nil && !errors.Is(err, ErrGaveUp) {
			return err
		}
	}
}
