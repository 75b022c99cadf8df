package attach

import (
	"context"

	"github.com/ncruces/go-sqlite3"
)

// State is where a file is.
type State string

// The states.
const (
	Absent       State = "absent" // not on the device, or only in part
	Downloading  State = "downloading"
	Cached       State = "cached" // on the device, and safe in the cluster
	Queued       State = "queued" // on the device alone
	WaitsForWiFi State = "waiting for Wi-Fi"
	Uploading    State = "uploading"
)

// Status is how one file stands.
type Status struct {
	Hash        string
	State       State
	Size        int64 // 0 for a file of which the device has nothing
	Transferred int64
	Err         error // why its last transfer failed
}

// Status returns how a file stands.
func (c *Cache) Status(hash string) (Status, error) {
	c.flow.mu.Lock()
	s := Status{Hash: hash, State: Absent, Err: c.flow.failures[hash]}
	running := c.flow.running[hash]
	if running != nil {
		s = *running
	}
	c.flow.mu.Unlock()
	if running != nil {
		return s, nil
	}
	err := c.transact(ifAny, func(d *db) {
		e := d.entry(hash)
		s.Size, s.Transferred = e.size, e.held
		if e.whole {
			s.State = Cached
		}
		if d.number("SELECT "+unacknowledged+" FROM files WHERE id = ?", e.id) != 0 {
			s.State, s.Transferred = Queued, 0
		}
	})
	if s.State == Queued && c.deferred(s.Size) {
		s.State = WaitsForWiFi
	}
	return s, err
}

// unsentFiles is unacknowledged for a query of all files, which must not read the cached ones.
const unsentFiles = "hash IN (SELECT hash FROM uploads WHERE acknowledged_ms IS NULL)"

// Unsent returns the files that have not been acknowledged, oldest first.
func (c *Cache) Unsent() (unsent []Status, err error) {
	var hashes []string
	err = c.transact(ifAny, func(d *db) {
		d.each("SELECT hash FROM files WHERE "+unsentFiles+" ORDER BY id", func(s *sqlite3.Stmt) { hashes = append(hashes, s.ColumnText(0)) })
	})
	for i := 0; i < len(hashes) && err == nil; i++ {
		var s Status
		s, err = c.Status(hashes[i])
		unsent = append(unsent, s)
	}
	return unsent, err
}

// CountUnsent returns how many those are.
func (c *Cache) CountUnsent() (n int, err error) {
	err = c.transact(ifAny, func(d *db) {
		n = int(d.number("SELECT count(*) FROM files WHERE " + unsentFiles))
	})
	return n, err
}

func (c *Cache) report(hash string) {
	if c.config.Changed == nil {
		return
	}
	if s, err := c.Status(hash); err == nil {
		c.config.Changed(s)
	}
}

// claim marks a file as being transferred, once no other transfer has it. The caller must call end.
func (c *Cache) claim(ctx context.Context, s Status) (progress func(transferred, size int64), end func(error), _ error) {
	f := &c.flow
	for {
		f.mu.Lock()
		other, changed := f.running[s.Hash], f.changed
		if other == nil {
			f.running[s.Hash] = &s
		}
		f.mu.Unlock()
		if other == nil {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
	progress = func(transferred, size int64) {
		f.mu.Lock()
		s.Transferred, s.Size = transferred, size
		f.mu.Unlock()
		c.report(s.Hash)
	}
	return progress, func(err error) {
		f.update(func() {
			delete(f.running, s.Hash)
			delete(f.failures, s.Hash)
			if err != nil && ctx.Err() == nil {
				f.failures[s.Hash] = err
			}
		})
		c.report(s.Hash)
	}, nil
}
