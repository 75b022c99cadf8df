package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

const (
	tablets         = 8 // that sync at once
	tablesPerTablet = 512
)

// Cluster tells what there is to export, and what moves meanwhile.
type Cluster interface {
	Tables(context.Context) ([]record.Table, error)
	// Departures visits each move that had not ended at the cursor and has begun before the call, and returns the next cursor.
	// An empty cursor means now. A record that arrives from a region which may not be read departs from the region "".
	Departures(ctx context.Context, cursor string, visit func(from record.Table, id, to string)) (string, error)
	// Follow reads a record in its table, or wherever it has moved from there. The regions are those on its way, from first to last.
	Follow(ctx context.Context, t record.Table, id string) (regions []string, _ record.Record, _ error)
}

var errNoTables = errors.New("no table that the token may read matches; `grouplog office tables` lists them")

// Copy is tables fetched as tablets fetch them, so each group has passed its digest. It lies in a temporary folder.
type Copy struct {
	dir    string
	shares [][]record.Table
	stores []*sqlstore.Store

	outdated map[name]bool                    // in the stores
	moved    map[record.Table][]record.Record // what stands for those, in order of key
}

// attempts bounds how often a copy is brought up to date because the log of its moves has been trimmed.
const attempts = 8

var errTrimmed = fmt.Errorf("the log was trimmed %d times before the export could read which records had moved: export again, while it is trimmed less often", attempts)

// Fetch copies a cluster's tables. The caller must Close the copy.
func Fetch(ctx context.Context, options exchange.Options, cluster Cluster) (*Copy, error) {
	dir, err := os.MkdirTemp("", "grouplog-export-")
	if err != nil {
		return nil, err
	}
	c := &Copy{dir: dir}
	for range attempts {
		err = c.update(ctx, options, cluster)
		if err == nil {
			return c, nil
		}
		if wire.RefusalFor(err).Code != wire.CodeCursorExpired {
			return nil, errors.Join(err, c.Close())
		}
	}
	return nil, errors.Join(errTrimmed, c.Close())
}

// update makes the copy one that was begun now. It downloads only what the stores lack.
func (c *Copy) update(ctx context.Context, options exchange.Options, cluster Cluster) error {
	began, err := startNow(ctx, cluster)
	if err != nil {
		return err
	}
	tables, err := cluster.Tables(ctx)
	if len(tables) == 0 || err != nil {
		return cmp.Or(err, errNoTables)
	}
	stores := c.storesByTable()
	tables = slices.DeleteFunc(tables, func(t record.Table) bool { return stores[t] != nil })
	c.shares = slices.AppendSeq(c.shares, slices.Chunk(tables, min(len(tables)/tablets+1, tablesPerTablet)))
	c.stores = append(c.stores, make([]*sqlstore.Store, len(c.shares)-len(c.stores))...)
	group, syncing := errgroup.WithContext(ctx)
	group.SetLimit(tablets)
	for i, share := range c.shares {
		group.Go(func() (err error) {
			if c.stores[i] == nil {
				c.stores[i], err = sqlstore.Open(filepath.Join(c.dir, fmt.Sprint(i)))
			}
			if err != nil {
				return err
			}
			return syncTables(syncing, c.stores[i], options, share)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.settleMoves(ctx, cluster, began)
}

// settleMoves sets c.outdated and c.moved.
func (c *Copy) settleMoves(ctx context.Context, cluster Cluster, began start) error {
	stores := c.storesByTable()
	s := newSettlement(cluster, began, func(n name) (stored bool, err error) {
		if store := stores[n.Table]; store != nil {
			err = store.RecordsNamed([]device.RecordName{{Table: n.Table, ID: n.id}}, func(record.Table, record.Record) { stored = true })
		}
		return stored, err
	})
	if err := s.run(ctx); err != nil {
		return fmt.Errorf("look for records that have moved during the export: %w", err)
	}
	c.outdated, c.moved = s.outdated, map[record.Table][]record.Record{}
	for n, finds := range s.found {
		c.moved[n.Table] = append(c.moved[n.Table], finds[0].Record)
	}
	for _, records := range c.moved {
		slices.SortFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Key, b.Key) })
	}
	return nil
}

func (c *Copy) storesByTable() map[record.Table]*sqlstore.Store {
	stores := map[record.Table]*sqlstore.Store{}
	for i, share := range c.shares {
		for _, table := range share {
			stores[table] = c.stores[i]
		}
	}
	return stores
}

func syncTables(ctx context.Context, store device.Store, options exchange.Options, tables []record.Table) error {
	tablet, err := device.New(store, device.Config{Addresses: options.Addresses, TLS: options.TLS, Token: options.Token, Patience: time.Minute})
	if err != nil {
		return err
	}
	needs := make([]device.Need, len(tables))
	for i, table := range tables {
		needs[i].Table = table
	}
	if err := tablet.SetNeeds(needs); err != nil {
		return err
	}
	_, err = tablet.Sync(ctx)
	return err
}

// Tables lists the tables that the copy has, in order.
func (c *Copy) Tables() []record.Table {
	tables := slices.AppendSeq(slices.Concat(c.shares...), maps.Keys(c.moved))
	slices.SortFunc(tables, func(a, b record.Table) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Type, b.Type))
	})
	return slices.Compact(tables)
}

// Walk returns a walk of the records table by table, in order of place and id, that stops when ctx ends.
func (c *Copy) Walk(ctx context.Context) Walk {
	stores := c.storesByTable()
	return func(visit func(record.Table, record.Record) error) error {
		for _, table := range c.Tables() {
			err := c.walkTable(table, stores[table], func(r record.Record) error { return cmp.Or(ctx.Err(), visit(table, r)) })
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// walkTable merges the moved records with those of the store, which is nil for a table that a move has started.
func (c *Copy) walkTable(table record.Table, store *sqlstore.Store, visit func(record.Record) error) (err error) {
	moved := c.moved[table]
	if store != nil {
		err = store.Records(table, func(r record.Record) (err error) {
			for ; len(moved) > 0 && moved[0].Key < r.Key && err == nil; moved = moved[1:] {
				err = visit(moved[0])
			}
			if err != nil || c.outdated[name{table, r.Key.ID()}] {
				return err
			}
			return visit(r)
		})
	}
	for ; len(moved) > 0 && err == nil; moved = moved[1:] {
		err = visit(moved[0])
	}
	return err
}

// Close deletes the copy.
func (c *Copy) Close() (err error) {
	for _, store := range c.stores {
		if store != nil {
			err = errors.Join(err, store.Close())
		}
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}
