package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A reply keeps what it is sending for as long as its link takes. So large chunks and blocks go from the disk in pieces, and a
// crowd that downloads one large record costs no more memory than one that downloads small ones.

// pieceBytes is the size of a buffer in chunkBuffers.
const pieceBytes = 64 << 10

// Heavy runs work that takes a core and may take megabytes for a moment, of which only a few run at once. It must not wait for a link.
func (s *Shard) Heavy(work func() error) error {
	s.store.transcoding <- struct{}{}
	defer func() { <-s.store.transcoding }()
	return work()
}

// checkInPieces verifies an extent without holding it.
func (s *segments) checkInPieces(buffer []byte, at extent) error {
	sum := s.salt.checksum(nil, at)
	for from := uint32(0); from < at.size; from += pieceBytes {
		piece := buffer[:min(at.size-from, pieceBytes)]
		if err := s.read(piece, at.segment, at.offset+from); err != nil {
			return err
		}
		sum = crc32.Update(sum, castagnoli, piece)
	}
	stored := buffer[:checksumSize]
	if err := s.read(stored, at.segment, at.offset+at.size); err != nil || sum == binary.LittleEndian.Uint32(stored) {
		return err
	}
	_, err := s.get(nil, at) // which reports the damage
	return err
}

// sendPieces passes on part of an extent that has been verified. locate finds it again if it is moved meanwhile.
func (s *segments) sendPieces(buffer []byte, at extent, from, to uint32, locate func() (extent, error), send func([]byte) error) error {
	for from < to {
		piece := buffer[:min(to-from, pieceBytes)]
		err := s.read(piece, at.segment, at.offset+from)
		if errors.Is(err, ErrGone) {
			if moved, err := locate(); err == nil && moved != at && moved.size == at.size {
				at = moved
				continue
			}
		}
		if err == nil {
			err = send(piece)
		}
		if err != nil {
			return err
		}
		from += uint32(len(piece))
	}
	return nil
}

// sendLargeChunk passes on chunk n.
func (o *Outgoing) sendLargeChunk(buffer []byte, n int, send func([]byte) error) error {
	segments := o.shard.store.segments
	locate := func() (extent, error) {
		err := o.locate()
		return o.snapshot.chunks[n].extent, err
	}
	for {
		at := o.snapshot.chunks[n].extent
		err := o.shard.Heavy(func() error { return segments.checkInPieces(buffer, at) })
		if err == nil {
			return segments.sendPieces(buffer, at, 0, at.size, locate, func(piece []byte) error {
				o.shard.noteServed(o.group, o.snapshot)
				return send(piece)
			})
		}
		if !errors.Is(err, ErrGone) || o.locate() != nil || o.snapshot.chunks[n].extent == at {
			return err
		}
	}
}

// Send is Blocks for a send that may be slow, and that does not keep the bytes.
func (l Log) Send(send func([]byte) error) error {
	return l.pieces(func(piece blockRef) error {
		if piece.large == nil {
			return send(piece.bytes)
		}
		return l.shard.sendLargeBlock(l.table, piece.large, send)
	})
}

// blockPlace is where a large block lies in its page. Finding that takes the whole page, so the first sender does it for all.
type blockPlace struct {
	mu     sync.Mutex
	found  bool
	offset uint32
	page   extent // where the page was last
	sum    uint32 // of its bytes alone, since a Raft snapshot may bring another under its number
}

func (s *Shard) sendLargeBlock(t *Table, b *largeBlock, send func([]byte) error) error {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	segments := s.store.segments
	locate := func() (extent, error) { return s.locateBlock(t, b) }
	var at extent
	check := func() (err error) {
		at, err = locate()
		if err != nil {
			return err
		}
		s.Metrics().logBytesRead.Add(float64(at.size))
		return segments.checkInPieces(*buffer, at)
	}
	err := s.Heavy(check)
	if errors.Is(err, ErrGone) { // it may just have been moved
		err = s.Heavy(check)
	}
	if err != nil {
		return fmt.Errorf("version %d of group %d of %s: %w", b.version, b.group, t.Name, err)
	}
	return segments.sendPieces(*buffer, at, b.place.offset, b.place.offset+b.size, locate, send)
}

// locateBlock returns where a block's page is now, and fills in its place.
func (s *Shard) locateBlock(t *Table, b *largeBlock) (extent, error) {
	at, stored, err := s.pageAddress(s.key(kindPageAddress).table(t.Name).number(b.page))
	if err != nil || !stored {
		return at, cmp.Or(err, ErrGone)
	}
	place := b.place
	place.mu.Lock()
	defer place.mu.Unlock()
	if place.found && at == place.page {
		return at, nil
	}
	runs, err := s.store.segments.get(nil, at)
	if err != nil {
		return at, err
	}
	sum := crc32.Checksum(runs, castagnoli)
	if !place.found {
		place.offset, err = b.offsetIn(runs)
		place.found, place.sum = err == nil, sum
	} else if sum != place.sum {
		return at, ErrGone
	}
	place.page = at
	return at, err
}

// offsetIn returns where the block begins in its page.
func (b *largeBlock) offsetIn(runs []byte) (uint32, error) {
	for rest := record.NewScanner(runs); rest.More(); {
		r := readRun(&rest)
		if r.group != b.group || b.version <= r.from || b.version > r.to {
			continue
		}
		var block []byte
		offset, err := 0, rest.Err()
		for version := r.from; version < b.version && err == nil; version++ {
			offset = len(runs) - len(rest.Rest()) - len(r.stored)
			block, _, r.stored, err = cutVersion(r.stored)
		}
		if err == nil && len(block) != int(b.size) {
			err = record.ErrMalformed
		}
		return uint32(offset), err
	}
	return 0, ErrGone // a Raft snapshot has brought another replica's pages
}

// Memory returns what the log keeps in memory until it has been sent, and the buffer that it needs meanwhile. A long stretch is
// given to shared in place of being counted, since a whole allocation stays for it, but only once for all who send it.
func (l Log) Memory(shared func(at *byte, bytes int64)) (kept, buffer int64) {
	for _, s := range l.spans {
		if size := len(s.bytes(s.from, s.to)); size > pieceBytes {
			shared(&s.blocks[0], int64(s.size()))
		} else {
			kept += int64(size)
		}
		if len(s.onDisk(s.from, s.to)) > 0 {
			buffer = pieceBytes
		}
	}
	return kept, buffer
}

// ReadsMuch reports whether Log may have to read megabytes that are not cached.
func (s *Shard) ReadsMuch(t *Table, g *Group, from, to record.Version) bool {
	if from >= min(to, g.paged()) || g.LogBytes <= 1<<20 {
		return false
	}
	cached, ok := s.store.logs.GetIfPresent(logKey{t.identity, g.ID})
	return !ok || from < cached.base || cached.head() < min(to, g.paged())
}
