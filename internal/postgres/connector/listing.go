package connector

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/server/office"
)

// callsAtOnce bounds the reads that one command has in flight.
const callsAtOnce = 8

// inParallel calls do with each index below n, and stops at the first failure.
func inParallel(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	group, calling := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for i := 0; i < n && calling.Err() == nil; i++ {
		group.Go(func() error { return do(calling, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

type listedRecord struct {
	region, id string
	hash       uint64
	place      string // only from a listing
}

// eachRecord visits the records of many tables, some thousands at a time. visit may use the session's connection.
func (s *session) eachRecord(ctx context.Context, tables []record.Table, visit func([]listedRecord) error) (err error) {
	listing, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := make(chan []listedRecord)
	var failure error
	go func() {
		defer close(pages)
		failure = inParallel(listing, len(tables), func(ctx context.Context, i int) error {
			return s.eachPage(ctx, tables[i], func(records []office.Record) error {
				page := make([]listedRecord, len(records))
				for j, r := range records {
					page[j] = listedRecord{tables[i].Region, r.ID, uint64(r.Hash), r.Place}
				}
				pages <- page
				return nil
			})
		})
	}()
	ping := time.NewTicker(pingPeriod)
	defer ping.Stop()
	var held []listedRecord
	for more := true; more && err == nil; {
		var page []listedRecord
		select {
		case page, more = <-pages:
			held = append(held, page...)
		case <-ping.C:
			err = s.conn.Ping(ctx)
		}
		if err == nil && len(held) > 0 && (len(held) >= source.PageRows || !more) {
			err, held = visit(held), nil
		}
	}
	cancel()
	for range pages {
	}
	if err != nil {
		return err
	}
	return failure
}
