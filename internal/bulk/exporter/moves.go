package exporter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Each table is copied at its own moment, so a record that moves meanwhile may be in several of the copies, or in none.
// Such a record is left out of them all, and read once by itself.

// followedAtOnce is how many of them are read at a time.
const followedAtOnce = 16

// name is an id in a table. While a record lives, no other can have a name that it has had.
type name struct {
	record.Table
	id string
}

// trails joins the names that moves have led between, as a union-find forest.
type trails map[name]name

func (t trails) root(n name) name {
	if _, known := t[n]; !known {
		t[n] = n
	}
	for t[n] != n {
		t[n], n = t[t[n]], t[n]
	}
	return n
}

// trailsSince returns the names of each record that has been moving since the cursor.
func trailsSince(ctx context.Context, cluster Cluster, cursor string) (map[name][]name, error) {
	joined := trails{}
	var moved []name
	join := func(from record.Table, id, to string) {
		moved = append(moved, name{from, id})
		joined[joined.root(name{from, id})] = joined.root(name{record.Table{Region: to, Type: from.Type}, id})
	}
	cursor, err := cluster.Departures(ctx, cursor, join)
	if err != nil {
		return nil, err
	}
	// Shards are read at their own moments too. A second reading has every move that led to one of the first.
	first := len(moved)
	if _, err := cluster.Departures(ctx, cursor, join); err != nil {
		return nil, err
	}
	byRoot := map[name][]name{}
	for _, n := range moved[:first] {
		byRoot[joined.root(n)] = nil
	}
	for n := range joined {
		if names, wanted := byRoot[joined.root(n)]; wanted {
			byRoot[joined.root(n)] = append(names, n)
		}
	}
	return byRoot, nil
}

// settleMoves sets c.outdated and c.moved.
func (c *Copy) settleMoves(ctx context.Context, cluster Cluster, cursor string) error {
	all, err := trailsSince(ctx, cluster, cursor)
	if err != nil {
		return fmt.Errorf("look for records that have moved during the export: %w", err)
	}
	var mu sync.Mutex
	found := map[name]record.Record{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(followedAtOnce)
	for _, names := range all {
		for _, n := range names {
			c.outdated[n] = true
		}
		group.Go(func() error {
			for _, n := range names { // a trail breaks off at a region that the token may not read
				table, r, err := cluster.Follow(ctx, n.Table, n.id)
				if err != nil {
					return fmt.Errorf("read %q, which has moved from or to %s during the export: %w", n.id, n.Table, err)
				}
				if r.Exists() {
					mu.Lock()
					found[name{table, n.id}] = r
					mu.Unlock()
					break
				}
			}
			return nil
		})
	}
	err = group.Wait()
	for n, r := range found {
		c.outdated[n], c.moved[n.Table] = true, append(c.moved[n.Table], r)
	}
	for _, records := range c.moved {
		slices.SortFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Key, b.Key) })
	}
	return err
}
