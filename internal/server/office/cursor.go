package office

import (
	"context"
	"encoding/base64"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// A cursor of format 1 has no fingerprints and no scopes.
const cursorFormat = 2

// cursor is a place in the feed: a position for each shard that the filter covers. It names no group and no node,
// so splits, merges and failovers leave it valid.
type cursor struct {
	epoch     uint64
	first     int               // index of the shard to read first, so that a busy one cannot starve the rest
	positions []record.Position // by index in Server.shardsOf
	// fingerprints tell the history that the reader has seen from another that has reached the same positions, after a fork.
	fingerprints map[replica.ShardID]store.Fingerprint
	reads        []string // see scopesForCursor
}

func (c *cursor) note(shard replica.ShardID, seen store.Fingerprint) {
	if c.fingerprints == nil {
		c.fingerprints = map[replica.ShardID]store.Fingerprint{}
	}
	c.fingerprints[shard] = seen
}

// seal ties a cursor to its cluster and its filter. Under another filter it would skip changes that it has never shown.
func (s *Server) seal(encoded []byte, f Filter) []byte {
	subject := record.AppendBytes(record.AppendBytes(record.AppendBytes(nil, encoded), f.Region), f.Type)
	return binary.BigEndian.AppendUint32(encoded, uint32(xxhash.Sum64(append(subject, s.cluster.Charter().ID...))))
}

func (s *Server) encodeCursor(c cursor, f Filter) string {
	shards := s.shardsOf(f)
	encoded := binary.AppendUvarint(binary.AppendUvarint([]byte{cursorFormat}, c.epoch), uint64(c.first))
	for i, position := range c.positions {
		encoded = binary.AppendUvarint(encoded, uint64(position))
		if position > 0 {
			seen := c.fingerprints[shards[i]]
			encoded = append(encoded, seen[:]...)
		}
	}
	for _, scope := range c.reads {
		encoded = record.AppendBytes(encoded, scope)
	}
	return base64.RawURLEncoding.EncodeToString(s.seal(encoded, f))
}

var errBadCursor = wire.Refuse(wire.CodeMalformed, "the cursor is damaged, or was given for another region, type or cluster")

func (s *Server) decodeCursor(text string, f Filter) (c cursor, err error) {
	const sealSize = 4
	sealed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(sealed) <= sealSize {
		return c, errBadCursor
	}
	end := len(sealed) - sealSize
	fields := record.NewScanner(sealed[:end])
	format, shards := fields.Uvarint(), s.shardsOf(f)
	if format < 1 || format > cursorFormat {
		return c, wire.Refuse(wire.CodeMalformed, "the cursor has format %d, and this release reads format %d", format, cursorFormat)
	}
	c.epoch = fields.Uvarint()
	first := fields.Uvarint()
	for _, shard := range shards {
		position := record.Position(fields.Uvarint())
		c.positions = append(c.positions, position)
		if format > 1 && position > 0 {
			var seen store.Fingerprint
			copy(seen[:], fields.Take(uint64(len(seen))))
			c.note(shard, seen)
		}
	}
	if format == 1 && !f.isOneTable() {
		c.reads = []string{unknownScopes}
	}
	for format > 1 && fields.Err() == nil && fields.More() {
		c.reads = append(c.reads, string(fields.Bytes()))
	}
	if fields.Err() == nil && c.epoch != 0 && c.epoch < s.epoch() {
		return c, s.epochChanged()
	}
	if fields.Err() != nil || c.epoch != s.epoch() || string(s.seal(sealed[:end:end], f)) != string(sealed) ||
		fields.More() || first >= uint64(len(c.positions)) {
		return c, errBadCursor
	}
	c.first = int(first)
	return c, nil
}

// acceptCursor is decodeCursor for a caller's cursor, which may come from a node that has heard of a fork before this one.
func (s *Server) acceptCursor(ctx context.Context, text string, f Filter) (cursor, error) {
	c, err := s.decodeCursor(text, f)
	if c.epoch <= s.epoch() {
		return c, err
	}
	if err := s.cluster.Refresh(ctx); err != nil {
		return c, err
	}
	return s.decodeCursor(text, f)
}

var errForked = wire.Refuse(wire.CodeEpochChanged, "the cluster has forked, and has lost changes before this cursor")

// refuseForked answers a cursor from a lost history. A token that could remove all consumers is believed, so every reader is told.
func (s *Server) refuseForked(ctx context.Context, r *request, c cursor) error {
	if readsAll(r.grant) {
		if err := s.cluster.ReportFork(ctx, c.epoch-s.cluster.Charter().Epoch); err != nil {
			return err
		}
	}
	return s.epochChanged()
}
