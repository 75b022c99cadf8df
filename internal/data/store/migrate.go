package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
)

// migrate moves the pages and chunks that format 1 kept in the database into segments. Those rows are just what a transfer holds,
// so each shard is restored from itself: wholly or not at all, and again after a crash if not.
func (s *Store) migrate() error {
	for _, kind := range transferKinds {
		for {
			var id uint16
			found := false
			err := scan(s.db, []byte{kind}, []byte{kind + 1}, func(k, _ []byte) error {
				id, found = binary.BigEndian.Uint16(k[1:]), true
				return io.EOF
			})
			if err != nil {
				return err
			}
			if !found {
				break
			}
			slog.Info("moving a shard's logs and snapshots to the present format", "shard", id)
			if err := s.migrateShard(id); err != nil {
				return fmt.Errorf("migrate shard %d: %w", id, err)
			}
		}
	}
	return nil
}

func (s *Store) migrateShard(id uint16) error {
	shard, err := s.Shard(id)
	if err != nil {
		return err
	}
	var failure error
	next, stop := iter.Pull2(func(yield func(key, value []byte) bool) {
		for i := 0; i < len(allKinds) && failure == nil; i++ {
			all := shard.key(allKinds[i])
			failure = scan(s.db, all, all.end(), func(k, value []byte) error {
				if !yield(k, value) {
					return context.Canceled
				}
				return nil
			})
		}
	})
	defer stop()
	err = shard.replace(func() ([]byte, []byte, error) {
		k, value, _ := next()
		return k, value, failure
	})
	// Its old bytes go before the next shard's are copied, so that the disk needs little room.
	for _, kind := range transferKinds {
		all := shard.key(kind)
		err = errors.Join(err, s.db.Compact(context.Background(), all, all.end(), false))
	}
	return err
}
