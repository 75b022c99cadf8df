package office

import (
	"context"
	"encoding/base64"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const cursorFormat = 1

// cursor is a place in the feed: a position for each shard that the filter covers. It names no group and no node,
// so splits, merges and failovers leave it valid.
type cursor struct {
	epoch     uint64
	first     int               // index of the shard to read first, so that a busy one cannot starve the rest
	positions []record.Position // by index in Server.shardsOf
}

// seal ties a cursor to its cluster and its filter. Under another filter it would skip changes that it has never shown.
func (s *Server) seal(encoded []byte, f Filter) []byte {
	subject := record.AppendBytes(record.AppendBytes(record.AppendBytes(nil, encoded), f.Region), f.Type)
	return binary.BigEndian.AppendUint32(encoded, uint32(xxhash.Sum64(append(subject, s.cluster.Charter().ID...))))
}

func (s *Server) encodeCursor(c cursor, f Filter) string {
	encoded := binary.AppendUvarint(binary.AppendUvarint([]byte{cursorFormat}, c.epoch), uint64(c.first))
	for _, position := range c.positions {
		encoded = binary.AppendUvarint(encoded, uint64(position))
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
	if format := fields.Uvarint(); format != cursorFormat {
		return c, wire.Refuse(wire.CodeMalformed, "the cursor has format %d, and this release reads format %d", format, cursorFormat)
	}
	c.epoch = fields.Uvarint()
	first := fields.Uvarint()
	for fields.More() {
		c.positions = append(c.positions, record.Position(fields.Uvarint()))
	}
	if fields.Err() == nil && c.epoch != 0 && c.epoch < s.epoch() {
		return c, s.epochChanged()
	}
	if fields.Err() != nil || c.epoch != s.epoch() || string(s.seal(sealed[:end:end], f)) != string(sealed) ||
		len(c.positions) != len(s.shardsOf(f)) || first >= uint64(len(c.positions)) {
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
