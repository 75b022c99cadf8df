// Package stream follows a logical replication slot, and says which rows have changed. It gives their keys and none of their values.
package stream

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// LSN is a position in PostgreSQL's write-ahead log.
type LSN = pglogrepl.LSN

// Options configure a Stream.
type Options struct {
	Slot, Publication string
	Watches           []Watch
	// Inserts asks for any columns of one table's new rows. See Changes.Inserted.
	Inserts Watch
	// Limit is the number of keys or transactions at which the stream waits for Take, and the most keys in a part of the Bulk.
	Limit int
	// BulkLimit is the Size of the Bulk at which it waits too. The rest waits in PostgreSQL, and so does all that has committed later.
	BulkLimit int
}

// statusPeriod is the longest that PostgreSQL goes without word. It ends a connection that is silent for wal_sender_timeout.
const statusPeriod = time.Second

var errEnded = errors.New("PostgreSQL has ended the replication stream")

// Stream is a connection to a slot.
type Stream struct {
	options   Options
	config    *pgconn.Config
	conn      *pgconn.PgConn
	side      *pgconn.PgConn // for SQL, while conn is streaming
	ready     chan struct{}
	taken     chan struct{}
	report    chan struct{}
	confirmed atomic.Uint64
	advanced  advance

	mu      sync.Mutex
	decoder *decoder
}

// Connect opens a connection for logical replication.
func Connect(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	config = config.Copy()
	config.RuntimeParams["replication"] = "database"
	config.AfterConnect = nil // it is for connections that answer queries
	return pgconn.ConnectConfig(ctx, config)
}

// Open starts at the slot's confirmed position. The caller must then call Run.
func Open(ctx context.Context, config *pgconn.Config, options Options) (*Stream, error) {
	side, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Stream{
		options: options, config: config, side: side, decoder: newDecoder(options), advanced: advance{next: time.Now().Add(advancePeriod)},
		ready: make(chan struct{}, 1), taken: make(chan struct{}, 1), report: make(chan struct{}, 1),
	}
	if err := s.start(ctx, 0); err != nil {
		return nil, errors.Join(err, side.Close(ctx))
	}
	return s, nil
}

// start passes over the transactions that have committed before a position, without confirming them.
func (s *Stream) start(ctx context.Context, from LSN) (err error) {
	s.conn, err = Connect(ctx, s.config)
	if err != nil {
		return err
	}
	arguments := []string{"proto_version '1'", fmt.Sprintf("publication_names '%s'", s.options.Publication)}
	if err := pglogrepl.StartReplication(ctx, s.conn, s.options.Slot, from, pglogrepl.StartReplicationOptions{PluginArgs: arguments}); err != nil {
		return errors.Join(err, s.conn.Close(ctx))
	}
	return nil
}

// Ready receives when Take may have something.
func (s *Stream) Ready() <-chan struct{} { return s.ready }

// Take returns what has changed since the last call.
func (s *Stream) Take() *Changes {
	s.mu.Lock()
	defer s.mu.Unlock()
	loops.Signal(s.taken)
	return s.decoder.take()
}

// Confirm lets PostgreSQL forget the changes up to a Changes.Through. After a crash it may send them again all the same.
func (s *Stream) Confirm(through LSN) {
	if uint64(through) > s.confirmed.Load() {
		s.confirmed.Store(uint64(through))
		loops.Signal(s.report)
	}
}

// Run reads until ctx ends or the connection fails, and closes it.
func (s *Stream) Run(ctx context.Context) error {
	defer func() { _ = s.side.Close(ctx) }() // it closes the socket in any case
	for {
		if err := s.read(ctx); !errors.Is(err, errReopen) {
			return err
		}
		if err := s.reopen(ctx); err != nil {
			return fmt.Errorf("advance the replication slot: %w", err)
		}
	}
}

func (s *Stream) read(ctx context.Context) error {
	// Reads and writes overlap, which a PgConn does not allow. Its two halves do.
	link, err := s.conn.Hijack()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.receive(ctx, link.Frontend) })
	group.Go(func() error { return s.sendStatus(ctx, link.Conn) })
	group.Go(func() error {
		<-ctx.Done()
		_ = link.Conn.Close() // it only ends the other two
		return ctx.Err()
	})
	return group.Wait()
}

func (s *Stream) receive(ctx context.Context, frontend *pgproto3.Frontend) error {
	for {
		message, err := frontend.Receive()
		if err != nil {
			return fmt.Errorf("read the replication stream: %w", err)
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return errEnded
		case *pgproto3.CopyData:
			if err := s.accept(ctx, message.Data); err != nil {
				return err
			}
		}
	}
}

func (s *Stream) accept(ctx context.Context, data []byte) error {
	for {
		s.mu.Lock()
		if !s.decoder.full() {
			break
		}
		s.mu.Unlock()
		loops.Signal(s.ready)
		select {
		case <-s.taken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer s.mu.Unlock()
	err := s.decoder.decode(data)
	if s.decoder.ready() {
		loops.Signal(s.ready)
	}
	return err
}
