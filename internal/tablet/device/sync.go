package device

import (
	"context"
	"errors"
	"time"
)

const (
	stall = 2 * time.Second // how long a node may stay silent when no other can be tried
	// DefaultLiveSilence is how soon a live sync has left a node that went silent.
	DefaultLiveSilence = 10 * time.Second
	// A table that still fails its digest after this many repairs in one sync has a fault that downloading cannot mend.
	maxRepeats = 2
)

// ErrEditsWait ends a sync that has done all but send some of the user's edits.
var ErrEditsWait = errors.New("some edits wait for earlier ones of another user, who has to sync first")

// Sync uploads the user's edits queued so far and brings every need up to date. It retries transient faults until ctx ends.
// If only some tables are refused for good it finishes the others, and returns a TableError for each.
func (d *Device) Sync(ctx context.Context) (Result, error) { return d.sync(ctx, goal{}) }

// SyncOptions vary a Sync.
type SyncOptions struct {
	Tell       func(Need) // is given what was asked of each table, once that holds all that was saved before the sync began
	First      []Need     // are asked for before the other places of their tables
	EditsFirst bool       // no table is asked for while uploads are left and get through
}

// SyncWith is Sync with options.
func (d *Device) SyncWith(ctx context.Context, options SyncOptions) (Result, error) {
	return d.sync(ctx, goal{tell: options.Tell, first: options.First, editsFirst: options.EditsFirst})
}

// Surrender hands every user's unsaved edits to the office, for a device that is to be erased. None of them applies.
// If the order has been withdrawn, it fails with the code of wire.ErrNotOrdered.
func (d *Device) Surrender(ctx context.Context) error {
	_, err := d.sync(ctx, goal{surrender: true})
	return err
}

// SyncHeads is Sync without the bytes of snapshots and logs. It suits only a light store.
func (d *Device) SyncHeads(ctx context.Context) (Result, error) {
	return d.sync(ctx, goal{headsOnly: true})
}

// Live syncs, and then stays connected and in step until ctx ends or a refusal is final. It steps aside for each Sync.
func (d *Device) Live(ctx context.Context) error {
	_, err := d.sync(ctx, goal{live: true})
	return err
}

// goal is what a call of Sync or Live is for.
type goal struct {
	headsOnly, live, surrender bool
	confirming                 bool // with surrender: it only asks whether the order stands
	first                      []Need
	editsFirst                 bool
	tell                       func(Need)
}

func (d *Device) sync(ctx context.Context, g goal) (Result, error) {
	for urgent := !g.live; ; urgent = false {
		result, err := d.runOnce(ctx, &run{goal: g, backlogNext: g.editsFirst}, urgent)
		if !errors.Is(err, errPreempted) {
			return result, err
		}
	}
}
