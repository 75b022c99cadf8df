package dbfile

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"lukechampine.com/adiantum/hbsh"
)

// blockSize is the unit in which the SQLite library encrypts a file. A block's tweak is its offset.
const blockSize = 4096

// blocks reads a file around SQLite, and decrypts it if it has a cipher.
type blocks struct {
	file   *os.File // nil if there is none
	size   int64
	cipher *hbsh.HBSH
	failed map[int64]error // by offset, the blocks that could not be read
}

func openBlocks(path string) (*blocks, error) {
	b := &blocks{failed: map[int64]error{}}
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	b.file = file
	b.size, err = file.Seek(0, io.SeekEnd)
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *blocks) close() {
	if b != nil && b.file != nil {
		_ = b.file.Close() // nothing was written
	}
}

func (b *blocks) encrypted() bool { return b.cipher != nil }

// read fills p, and reports whether it could.
func (b *blocks) read(p []byte, offset int64) bool {
	if offset+int64(len(p)) > b.size {
		return false
	}
	var block [blockSize]byte
	for len(p) > 0 {
		start := offset &^ (blockSize - 1)
		if b.failed[start] != nil || !b.readBlock(block[:], start) {
			return false
		}
		n := copy(p, block[offset-start:])
		p, offset = p[n:], offset+int64(n)
	}
	return true
}

// readBlock tries more than once, since an error that passes must not cost a row.
func (b *blocks) readBlock(block []byte, start int64) bool {
	for _, pause := range []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond} {
		time.Sleep(pause)
		_, err := b.file.ReadAt(block, start)
		if err == nil || errors.Is(err, io.EOF) {
			delete(b.failed, start)
			if b.encrypted() {
				b.cipher.Decrypt(block, binary.LittleEndian.AppendUint64(nil, uint64(start)))
			}
			return true
		}
		b.failed[start] = err
	}
	return false
}

// recovered reports whether a block that could not be read now can.
func (b *blocks) recovered() bool {
	for start := range b.failed {
		if _, err := b.file.ReadAt(make([]byte, min(blockSize, b.size-start)), start); err == nil {
			return true
		}
	}
	return false
}

// checksum is SQLite's running sum over little-endian words, for both the frames of a log and the pages of a file.
type checksum [2]uint32

func (c checksum) add(data []byte) checksum {
	for ; len(data) >= 8; data = data[8:] {
		c[0] += binary.LittleEndian.Uint32(data) + c[1]
		c[1] += binary.LittleEndian.Uint32(data[4:]) + c[0]
	}
	return c
}

func pageChecksum(page []byte) []byte {
	sum := checksum{}.add(page[:len(page)-checksumBytes])
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, sum[0]), sum[1])
}
