package client

import (
	"context"
	"errors"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

// SyncFor is Sync for a background task, which the system ends after some time. It sends the queued edits before it downloads anything,
// and stops at the limit. That is no error: it reports that it has not finished, and a later call goes on from there.
func (c *Client) SyncFor(ctx context.Context, limit time.Duration) (finished bool, err error) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err = c.sync(limited, device.SyncOptions{EditsFirst: true}, true)
	if err != nil && limited.Err() != nil && ctx.Err() == nil && !errors.Is(err, ErrErased) {
		return false, nil
	}
	return err == nil, err
}
