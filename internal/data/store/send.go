package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Outgoing is a snapshot as one device is to get it.
type Outgoing struct {
	Sum, Size uint64

	shard    *Shard
	table    *Table
	group    GroupKey
	snapshot *Snapshot
	zstd     *zstdSnapshot // nil if it goes as it is stored
}

// Offer notes that a device is to be sent a snapshot, so that it stays on disk for a while once it is replaced.
// It fails with ErrGone if that is too late.
func (s *Shard) Offer(t *Table, g *Group, snapshot *Snapshot) (*Outgoing, error) {
	o := &Outgoing{Sum: snapshot.Sum, Size: snapshot.Size, shard: s, group: GroupKey{t.Name, g.ID}, snapshot: snapshot}
	s.noteServed(o.group, snapshot)
	return o, o.locate()
}

// locate finds where the snapshot's chunks are now.
func (o *Outgoing) locate() (err error) {
	o.table, _, err = o.shard.Table(o.group.Table)
	if err != nil || o.snapshot.Size == 0 {
		return err
	}
	if g := o.table.Group(o.group.Group); g != nil {
		if stored := g.SnapshotWithSum(o.snapshot.Version, o.snapshot.Sum); stored != nil {
			o.snapshot = stored
			return nil
		}
	}
	return ErrGone
}

// Model returns the model that the device needs for the snapshot, or nil.
func (o *Outgoing) Model() *pb.Model {
	if o.zstd != nil || !o.snapshot.Coded {
		return nil
	}
	return o.table.StoredModel(o.snapshot.Model)
}

// Send passes the bytes from offset on to send. It holds nothing of the store meanwhile, so send may be slow. It may not keep the bytes.
func (o *Outgoing) Send(offset uint64, send func([]byte) error) error {
	from := func(bytes []byte) error {
		skipped := min(offset, uint64(len(bytes)))
		offset -= skipped
		return send(bytes[skipped:])
	}
	if o.zstd == nil {
		first := 0
		for ; first < len(o.snapshot.chunks) && offset >= uint64(o.snapshot.chunks[first].size); first++ {
			offset -= uint64(o.snapshot.chunks[first].size)
		}
		return o.eachChunk(first, true, from)
	}
	if z, ok := o.shard.store.zstd.GetIfPresent(o.zstdKey()); ok && z.bytes != nil && z.sum == o.Sum {
		return from(z.bytes)
	}
	return o.eachZstdChunk(from, nil)
}

// Memory returns the most that Send holds at once.
func (o *Outgoing) Memory() int64 {
	if o.zstd != nil {
		return o.zstd.working
	}
	return int64(min(o.snapshot.Size, pieceBytes))
}

// eachChunk visits the stored chunks from one on. It reads at once those that lie together. With inPieces, a large one takes several visits.
func (o *Outgoing) eachChunk(n int, inPieces bool, visit func([]byte) error) error {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	segments := o.shard.store.segments
	for n < len(o.snapshot.chunks) {
		chunks := o.snapshot.chunks[n:]
		first, count, size := chunks[0].extent, 1, chunks[0].stored()
		if inPieces && size > pieceBytes {
			if err := o.sendLargeChunk(*buffer, n, visit); err != nil {
				return err
			}
			n++
			continue
		}
		for ; count < len(chunks); count++ {
			next := chunks[count].extent
			if next.segment != first.segment || int64(next.offset) != int64(first.offset)+size || size+next.stored() > int64(cap(*buffer)) {
				break
			}
			size += next.stored()
		}
		stored := slices.Grow(*buffer, int(size))[:size]
		err := segments.read(stored, first.segment, first.offset)
		if errors.Is(err, ErrGone) && o.locate() == nil && o.snapshot.chunks[n].extent != first {
			continue
		}
		for i := 0; i < count && err == nil; i++ {
			var chunk []byte
			chunk, err = segments.verify(stored, chunks[i].extent)
			if err == nil {
				stored, err = stored[chunks[i].stored():], visit(chunk)
			}
		}
		if err != nil {
			return err
		}
		n += count
		if n < len(o.snapshot.chunks) {
			o.shard.noteServed(o.group, o.snapshot)
		}
	}
	return nil
}

// zstdSnapshot is a coded snapshot for a device that reads no model. A part announces its size and its sum, so it is made before
// it is sent, and again while it is sent if it is too large to keep.
type zstdSnapshot struct {
	sum, size uint64
	working   int64 // the memory that sending it takes
	bytes     []byte
}

func (z *zstdSnapshot) memory() int { return 100 + cap(z.bytes) }

// zstdKey names the records of a group at one version.
type zstdKey struct {
	logKey
	version record.Version
}

const largestKeptZstd = 1 << 20

// AsZstd makes the snapshot one that needs no model. within runs the work, if there is any.
func (o *Outgoing) AsZstd(ctx context.Context, within func(context.Context, func() error) error) error {
	if !o.snapshot.Coded || o.snapshot.Size == 0 {
		return nil
	}
	build := func() (*zstdSnapshot, error) {
		z, sum := new(zstdSnapshot), xxhash.New()
		// Others may be waiting for the same one, so it is finished even if this device goes away.
		var largest, largestDecoded int
		err := within(context.WithoutCancel(ctx), func() error {
			return o.eachZstdChunk(func(chunk []byte) error {
				z.size, largest = z.size+uint64(len(chunk)), max(largest, len(chunk))
				if z.size <= largestKeptZstd {
					z.bytes = append(z.bytes, chunk...)
				} else {
					z.bytes = nil
				}
				_, err := sum.Write(chunk)
				return err
			}, func(decoded int) { largestDecoded = max(largestDecoded, decoded) })
		})
		// Making it again holds a stored chunk with its records, the records before those, and the new chunk with its own buffer.
		records := largestDecoded + int(min(o.snapshot.RawBytes, 2*zstdRawBytes))
		z.sum, z.working = sum.Sum64(), int64(max(2*records+2*largest, cap(z.bytes)))
		return z, err
	}
	z, err := o.shard.store.zstd.Load(o.zstdKey(), build)
	if err == nil {
		// The bytes stay the cache's, or a plan would keep a whole table in memory.
		o.zstd, o.Sum, o.Size = &zstdSnapshot{working: z.working}, z.sum, z.size
	}
	return err
}

func (o *Outgoing) zstdKey() zstdKey {
	return zstdKey{logKey{o.table.identity, o.group.Group}, o.snapshot.Version}
}

// eachZstdChunk tells measure, unless that is nil, the bytes of each stored chunk's records.
func (o *Outgoing) eachZstdChunk(visit func([]byte) error, measure func(int)) error {
	transcoding := o.shard.store.transcoding
	transcoding <- struct{}{}
	defer func() { <-transcoding }()
	chunks := chunker{emit: func(chunk []byte, _, _ record.Key) error {
		o.shard.Metrics().PreparedBytes.Add(float64(len(chunk)))
		<-transcoding // visit waits for the link
		defer func() { transcoding <- struct{}{} }()
		return visit(chunk)
	}}
	models := o.shard.Models(o.table)
	err := o.eachChunk(0, false, func(stored []byte) error {
		return wire.ReadChunks(stored, models, func(records []record.Record) (err error) {
			size := 0
			for i := 0; i < len(records) && err == nil; i++ {
				size += len(records[i].Key) + len(records[i].Body)
				err = chunks.add(storedRecord{key: records[i].Key, body: records[i].Body})
			}
			if measure != nil {
				measure(size)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return chunks.end()
}
