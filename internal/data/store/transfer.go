package store

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// A Raft snapshot is the format, then each of the shard's rows in key order as two strings, then an empty key.
// Pages and chunks come as rows of their own, since addresses mean nothing on another node.
type transfer struct {
	*pebble.Snapshot
	shard  *Shard
	index  uint64
	format uint64
	held   pins
}

// RaftSnapshot returns the whole shard as it is now, to send to another replica.
func (s *Shard) RaftSnapshot() (replica.RaftSnapshot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkpointLocked(); err != nil {
		return nil, err
	}
	s.store.transfers.Add(1)
	held := s.store.segments.pinAll()
	return &transfer{s.store.db.NewSnapshot(), s, s.applied, s.format, held}, nil
}

func (t *transfer) Index() uint64 { return t.index }

func (t *transfer) Close() error {
	defer t.shard.store.transfers.Add(-1)
	t.held.release()
	return t.Snapshot.Close()
}

func (t *transfer) WriteTo(w io.Writer) (written int64, err error) {
	buffer := []byte{byte(t.format)}
	flush := func() error {
		n, err := w.Write(buffer)
		written, buffer = written+int64(n), buffer[:0]
		return err
	}
	for _, kind := range allKinds {
		err := t.each(kind, func(k, value []byte) error {
			buffer = record.AppendBytes(record.AppendBytes(buffer, k), value)
			if len(buffer) < 256<<10 {
				return nil
			}
			return flush()
		})
		if err != nil {
			return written, fmt.Errorf("send shard %d: %w", t.shard.id, err)
		}
	}
	buffer = append(buffer, 0)
	err = flush()
	return written, err
}

// each visits the rows of one kind as they travel.
func (t *transfer) each(kind byte, visit func(key, value []byte) error) error {
	switch {
	case kind == kindPageAddress || kind == kindIndex:
		return nil
	case kind == kindChunk:
		return t.eachChunk(visit)
	case kind == kindPage:
		var page []byte
		all := t.shard.key(kindPageAddress)
		return scan(t.Snapshot, all, all.end(), func(k, value []byte) (err error) {
			page, err = t.shard.store.segments.get(page, parseExtent(value))
			if err != nil {
				return err
			}
			return visit(append([]byte{kindPage}, k[1:]...), page)
		})
	}
	all := t.shard.key(kind)
	return scan(t.Snapshot, all, all.end(), visit)
}

func (t *transfer) eachChunk(visit func(key, value []byte) error) error {
	var chunk []byte
	all := t.shard.key(kindCatalog)
	return scan(t.Snapshot, all, all.end(), func(k, value []byte) error {
		if _, rest := splitTableKey(k); !isLocalState(rest) {
			return nil
		}
		h, err := decodeLocalState(value)
		if err != nil {
			return err
		}
		for _, snapshot := range h.snapshots {
			for n, c := range snapshot.chunks {
				chunk, err = t.shard.store.segments.get(chunk, c.extent)
				if err == nil {
					err = visit(chunkKey(k, snapshot, n), chunk)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// chunkKey names a chunk in a transfer, given the key of its group's local state.
func chunkKey(localState []byte, snapshot *Snapshot, n int) key {
	k := append(key{kindChunk}, localState[1:len(localState)-1]...).number(uint64(snapshot.Version)).small(uint64(n))
	if snapshot.Coded {
		k = k.small(uint64(snapshot.Model))
	}
	return k
}

// Restore replaces the shard by another replica's: atomically and durably, or not at all.
func (s *Shard) Restore(_ uint64, r io.Reader) error {
	in := bufio.NewReaderSize(r, 256<<10)
	version, err := binary.ReadUvarint(in)
	if err != nil {
		return err
	}
	if err := checkFormat(version); err != nil {
		return err
	}
	var k, value []byte
	return s.replace(func() ([]byte, []byte, error) {
		k, err = readString(in, k)
		if err != nil {
			return nil, nil, err
		}
		if len(k) == 0 {
			// The sender's checks may only fail at the very end.
			_, err := io.Copy(io.Discard, in)
			return nil, nil, err
		}
		value, err = readString(in, value)
		return k, value, err
	})
}

func readString(r *bufio.Reader, reuse []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > replica.MaxEntry {
		return nil, record.ErrMalformed
	}
	reuse = append(reuse[:0], make([]byte, size)...)
	_, err = io.ReadFull(r, reuse)
	return reuse, err
}

// Destroy empties the shard.
func (s *Shard) Destroy() error {
	return s.replace(func() ([]byte, []byte, error) { return nil, nil, nil })
}
