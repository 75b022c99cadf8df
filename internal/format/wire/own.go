package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A device need not download a large value that it has just uploaded. It names such values by their hashes, and is sent *elided* blocks:
// plain ones whose payload is a zero byte, which starts no update, and then strings of the version's bytes with a value's hash between each two.
const (
	// OwnValueBytes is the size above which a value is left out.
	OwnValueBytes = 64 << 10
	// MaxOwnValues is how many of a table's the server uses.
	MaxOwnValues = 1024
)

// Elide returns the plain block of these updates without the values whose hashes are in own, if it has any.
func Elide(plain Block, updates []record.Update, own []uint64) (_ Block, elided bool) {
	if len(own) == 0 || len(plain.Payload) <= OwnValueBytes {
		return plain, false
	}
	payload, rest := []byte{0}, plain.Payload
	for _, u := range updates {
		for f := range u.Body.Fields() {
			if len(f.Value) <= OwnValueBytes {
				continue
			}
			if sum := xxhash.Sum64(f.Value); slices.Contains(own[:min(len(own), MaxOwnValues)], sum) {
				if before, after, found := bytes.Cut(rest, f.Value); found {
					payload, rest, elided = binary.LittleEndian.AppendUint64(record.AppendBytes(payload, before), sum), after, true
				}
			}
		}
	}
	if !elided {
		return plain, false
	}
	return Block{CodecPlain, record.AppendBytes(payload, rest)}, true
}

// ErrNoOwnValue reports a block that leaves out a value which its reader cannot find.
var ErrNoOwnValue = errors.New("the device no longer has its value")

// ReadOwnBlocks is ReadBlocks for a log that may have elided blocks. value returns the one with a hash, or nil.
func ReadOwnBlocks(log []byte, models Models, value func(sum uint64) []byte, visit func([]record.Update) error) error {
	for s := record.NewScanner(log); s.More(); {
		block, err := NextBlock(&s), s.Err()
		if err == nil && block.Codec == CodecPlain && bytes.HasPrefix(block.Payload, []byte{0}) {
			block.Payload, err = restore(block.Payload[1:], value)
		}
		if err != nil {
			return fmt.Errorf("log block: %w", err)
		}
		if err := block.Read(models, visit); err != nil {
			return err
		}
	}
	return nil
}

func restore(elided []byte, value func(sum uint64) []byte) ([]byte, error) {
	s := record.NewScanner(elided)
	version := slices.Clone(s.Bytes())
	for s.More() {
		sum := s.Take(8)
		if s.Err() != nil || len(version) > MaxBlockSize {
			return nil, record.ErrMalformed
		}
		own := value(binary.LittleEndian.Uint64(sum))
		if own == nil {
			return nil, fmt.Errorf("%w %x", ErrNoOwnValue, sum)
		}
		version = append(append(version, own...), s.Bytes()...)
	}
	return version, s.Err()
}
