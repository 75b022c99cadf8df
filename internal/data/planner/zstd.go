package planner

import (
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const (
	// zstdBlockBytes is how many plain bytes of versions end a block. Counting from the first version sent, so a device that
	// resumes after a whole block is sent the same next one.
	zstdBlockBytes = 64 << 10
	// mostPlainBytes is how much of a table's log goes uncompressed in a reply that is compressed as a whole. It bounds the plan's memory.
	mostPlainBytes = 256 << 10
	// mostRecodedBytes is the longest log that a plan codes again and holds. A snapshot goes in place of a longer one, a chunk at a time.
	mostRecodedBytes = 16 << 20
)

// asZstd codes a log again, for a device that reads no models. The same goes for a log that is older than its table's models.
func (p *Plan) asZstd(log store.Log) (recoded blockLog, err error) {
	memory, taken := p.memory(), int64(log.Size())
	if taken > mostRecodedBytes || memory.Full() {
		return blockLog{}, store.ErrLogTooLong
	}
	if taken > 1<<20 {
		taken *= 4 // it may be one version, which is decoded, packed and compressed
	}
	if err := memory.take(taken); err != nil {
		return blockLog{}, err
	}
	grow := func(bytes int) error {
		more := int64(bytes) - taken
		switch {
		case more <= 0:
			return nil
		case bytes > 2*mostRecodedBytes:
			return store.ErrLogTooLong
		}
		if err := memory.take(more); err != nil {
			return err
		}
		taken += more
		return nil
	}
	err = p.shard.Heavy(func() (err error) {
		recoded, err = p.recode(log, grow)
		return err
	})
	if err != nil {
		recoded = blockLog{}
	}
	memory.give(taken - int64(cap(recoded.recoded)))
	return recoded, err
}

// recode is asZstd's work. grow is told how much memory the result has come to, and may end it.
func (p *Plan) recode(log store.Log, grow func(bytes int) error) (blockLog, error) {
	var blocks, versions []byte
	var packer wire.Packer
	count := 0
	endBlock := func() {
		if count > 0 {
			blocks = wire.ZstdBlock(count, versions).Append(blocks)
		}
		versions, count = versions[:0], 0
	}
	err := log.Versions(func(updates []record.Update) error {
		if err := grow(cap(blocks)); err != nil {
			return err
		}
		plain := packer.Plain(updates)
		if elided, own := wire.Elide(plain, updates, p.request.Own); own {
			endBlock()
			blocks = elided.Append(blocks)
			return nil
		}
		if p.options.Encoding.GetPlain() && p.plainBytes < mostPlainBytes && len(plain.Payload) < zstdBlockBytes && count == 0 {
			blocks, p.plainBytes = plain.Append(blocks), p.plainBytes+len(plain.Payload)
			return nil
		}
		versions, count = record.AppendBytes(versions, plain.Payload), count+1
		if len(versions) >= zstdBlockBytes {
			endBlock()
		}
		return nil
	})
	endBlock()
	if err == nil {
		err = grow(cap(blocks))
	}
	p.shard.Metrics().PreparedBytes.Add(float64(len(blocks)))
	return blockLog{recoded: blocks, size: uint64(len(blocks))}, err
}

// zstdSaving returns how many bytes a log from asZstd loses if it is compressed.
func (l *blockLog) zstdSaving() uint64 {
	compressed := wire.ZstdBlock(1, l.recoded[l.skipped:])
	return l.size - min(l.size, uint64(len(compressed.Payload)))
}
