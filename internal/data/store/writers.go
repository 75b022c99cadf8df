package store

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Rows about writers, beside their watermarks.
const (
	ownerRows       = "writer-owner/"  // region, writer: the subject that its watermark and receipts are kept under
	writerCountRows = "writer-count/"  // region, subject: how many writers it has
	convertedRow    = "receipts-ready" // the last released watermark or receipt that has been converted, or nothing once all have
)

// seek is get for a key that is often absent. A get would first read each file's whole filter.
func (s *Shard) seek(k key, use func(value []byte) error) error {
	if !s.mayHave(k) {
		return nil
	}
	return seek(s.store.db, k, use)
}

func seek(from pebble.Reader, k key, use func(value []byte) error) error {
	return scan(from, k, append(slices.Clip(k), 0), func(_, value []byte) error {
		if err := use(value); err != nil {
			return err
		}
		return io.EOF
	})
}

func (s *Shard) ownerKey(w Writer) key { return s.rowKey(ownerRows).text(w.Region).number(w.Number) }

// Owner returns the subject that first used a writer's number in its region, or "".
func (s *Shard) Owner(w Writer) (subject string, err error) {
	err = s.seek(s.ownerKey(w), func(value []byte) error {
		subject = string(value)
		return nil
	})
	return subject, err
}

// SetOwner makes a writer's subject the owner of its number.
func (e *Entry) SetOwner(w Writer) { e.set(e.shard.ownerKey(w), []byte(w.Device)) }

func (s *Shard) writerCountKey(w Writer) key {
	return s.rowKey(writerCountRows).text(w.Region).text(w.Device)
}

// WriterCount returns how many writers w's subject has in its region.
func (s *Shard) WriterCount(w Writer) (count uint64, err error) {
	err = s.seek(s.writerCountKey(w), func(value []byte) error {
		count, _ = binary.Uvarint(value)
		return nil
	})
	return count, err
}

// SetWriterCount writes what WriterCount returns.
func (e *Entry) SetWriterCount(w Writer, count uint64) {
	e.set(e.shard.writerCountKey(w), binary.AppendUvarint(nil, count))
}

// unconverted returns the key from which watermarks and receipts may be as the first release wrote them, or nil.
func (s *Shard) unconverted() (from key, err error) {
	from = s.key(kindReceipt)
	err = s.seek(s.rowKey(convertedRow), func(value []byte) error {
		from = nil
		if len(value) > 0 {
			from = append(slices.Clone(value), 0)
		}
		return nil
	})
	return from, err
}

// HasUnconvertedReceipts reports whether ConvertReceipts has anything to do.
func (s *Shard) HasUnconvertedReceipts() (found bool, err error) {
	from, err := s.unconverted()
	if from == nil || err != nil {
		return false, err
	}
	err = scan(s.store.db, from, s.key(kindReceipt).end(), func(_, _ []byte) error {
		found = true
		return io.EOF
	})
	return found, err
}

// ConvertReceipts takes the conflicts' values out of up to limit of the first release's watermarks and receipts, and gives an owner to
// each of their writers for which owned is true. Nothing else in the entry may write watermarks or receipts.
func (e *Entry) ConvertReceipts(limit int, owned func(Writer) bool) error {
	s := e.shard
	from, err := s.unconverted()
	if from == nil || err != nil {
		return err
	}
	const maxBytes = 4 << 20
	var reached key
	err = scan(s.store.db, from, s.key(kindReceipt).end(), func(k, value []byte) error {
		if err := e.convertRow(k, value, owned); err != nil {
			return err
		}
		limit--
		if limit > 0 && e.Size() < maxBytes {
			return nil
		}
		reached = slices.Clone(k)
		return io.EOF
	})
	e.set(s.rowKey(convertedRow), reached)
	return err
}

func (e *Entry) convertRow(k, value []byte, owned func(Writer) bool) error {
	name := record.NewScanner(k[prefixSize:])
	w := Writer{Region: string(name.Bytes()), Device: string(name.Bytes())}
	if len(name.Rest()) > 8 {
		row := new(pb.StoredReceipt)
		if err := proto.Unmarshal(value, row); err != nil {
			return err
		}
		for _, r := range append(slices.Clip(row.Others), row) {
			r.Receipt = WithoutValues(r.Receipt)
		}
		if proto.Size(row) < len(value) {
			e.setMessage(k, row)
		}
		return nil
	}
	watermark := new(pb.Watermark)
	if err := proto.Unmarshal(value, watermark); err != nil {
		return err
	}
	if bare := WithoutValues(watermark.LastReceipt); bare != watermark.LastReceipt {
		watermark.LastReceipt = bare
		e.setMessage(k, watermark)
	}
	w.Number = lastNumber(k)
	if !owned(w) {
		return nil
	}
	owner, err := e.shard.Owner(w)
	if owner == "" {
		e.SetOwner(w)
	}
	return err
}
