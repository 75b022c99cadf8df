package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

const (
	tablets         = 8 // that sync at once
	tablesPerTablet = 512
)

// Copy is tables fetched as tablets fetch them, so each group is at one version and has passed its digest. It lies in a temporary folder.
type Copy struct {
	dir    string
	shares [][]record.Table
	stores []*sqlstore.Store
}

// Fetch copies tables. The caller must Close the copy.
func Fetch(ctx context.Context, options exchange.Options, tables []record.Table) (*Copy, error) {
	dir, err := os.MkdirTemp("", "grouplog-export-")
	if err != nil {
		return nil, err
	}
	c := &Copy{dir: dir, shares: slices.Collect(slices.Chunk(tables, min(len(tables)/tablets+1, tablesPerTablet)))}
	c.stores = make([]*sqlstore.Store, len(c.shares))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablets)
	for i, share := range c.shares {
		group.Go(func() (err error) {
			c.stores[i], err = sqlstore.Open(filepath.Join(dir, fmt.Sprint(i)))
			if err != nil {
				return err
			}
			return syncTables(ctx, c.stores[i], options, share)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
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

// Walk returns a walk of the records table by table, in order of place and id, that stops when ctx ends.
func (c *Copy) Walk(ctx context.Context) Walk {
	return func(visit func(record.Table, record.Record) error) error {
		for i, share := range c.shares {
			for _, table := range share {
				err := c.stores[i].Records(table, func(r record.Record) error { return cmp.Or(ctx.Err(), visit(table, r)) })
				if err != nil {
					return err
				}
			}
		}
		return nil
	}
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
