package client

import (
	"context"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
)

// Table is one region and type.
type Table struct{ Region, Type string }

type watchers struct {
	mu       sync.Mutex
	channels []chan []Table
}

// Watch reports the tables whose records, states or problems have changed since the last receive, whether by an edit or a sync.
// A slow receiver gets them together, and holds nothing up. The channel closes when ctx ends or the client is closed.
func (c *Client) Watch(ctx context.Context) <-chan []Table {
	w, changes := &c.watchers, make(chan []Table, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.channels = append(w.channels, changes)
	ctx, release := until(ctx, c.open)
	context.AfterFunc(ctx, func() {
		release()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.channels = slices.DeleteFunc(w.channels, func(other chan []Table) bool { return other == changes })
		close(changes)
	})
	return changes
}

func (w *watchers) changed(table record.Table) {
	if table.Type == request.VerdictType {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, changes := range w.channels {
		var tables []Table
		select {
		case tables = <-changes:
		default:
		}
		if !slices.Contains(tables, Table(table)) {
			tables = append(tables, Table(table))
		}
		changes <- tables
	}
}
