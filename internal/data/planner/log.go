package planner

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/store"
)

// blockLog is the blocks of a part: as they are stored, or else coded again.
type blockLog struct {
	stored  store.Log
	recoded []byte
	skipped uint64 // bytes at the start that the device has
	size    uint64 // of the rest
}

// each visits the bytes to send.
func (l *blockLog) each(visit func([]byte) error) error {
	if l.recoded != nil {
		return visit(l.recoded[l.skipped:])
	}
	skip := l.skipped
	return l.stored.Send(func(piece []byte) error {
		n := min(skip, uint64(len(piece)))
		skip -= n
		return visit(piece[n:])
	})
}

// sumOfFirst returns the hash of the first n bytes.
func (l *blockLog) sumOfFirst(n uint64) (uint64, error) {
	hash := xxhash.New()
	err := l.each(func(piece []byte) error {
		taken := min(n, uint64(len(piece)))
		_, _ = hash.Write(piece[:taken]) // it cannot fail
		n -= taken
		if n == 0 {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return hash.Sum64(), err
}
