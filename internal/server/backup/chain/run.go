package chain

import (
	"encoding/binary"
	"io"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// A point's log is a row of runs, each of which is some consecutive Raft entries of one shard. A shard's runs are in order.

// Run is the head of a run. Size bytes follow it, which Entries reads.
type Run struct {
	Shard replica.ShardID
	First uint64 // the first entry's index
	Count uint32
	Size  uint32
}

// RunBytes is the room that a Run takes.
const RunBytes = 2 + 8 + 4 + 4

// Last returns the last entry's index.
func (r Run) Last() uint64 { return r.First + uint64(r.Count) - 1 }

// EncodeRun returns the run of these entries.
func EncodeRun(shard replica.ShardID, first uint64, entries [][]byte) []byte {
	head := Run{Shard: shard, First: first, Count: uint32(len(entries))}
	room := RunBytes
	for _, entry := range entries {
		room += binary.MaxVarintLen32 + len(entry)
	}
	run := make([]byte, RunBytes, room)
	for _, entry := range entries {
		run = record.AppendBytes(run, entry)
	}
	head.Size = uint32(len(run) - RunBytes)
	_, _ = binary.Encode(run, binary.BigEndian, head) // it has the room
	return run
}

// ReadRun reads a run's head, and fails with io.EOF at the end of a log.
func ReadRun(from io.Reader) (head Run, err error) {
	err = binary.Read(from, binary.BigEndian, &head)
	return head, err
}

// Entries reads what follows the head, and visits each entry.
func (r Run) Entries(from io.Reader, visit func(index uint64, entry []byte) error) error {
	body := make([]byte, r.Size)
	if _, err := io.ReadFull(from, body); err != nil {
		return err
	}
	entries := record.NewScanner(body)
	for index := r.First; index <= r.Last(); index++ {
		entry := entries.Bytes()
		if entries.Err() != nil {
			return entries.Err()
		}
		if err := visit(index, entry); err != nil {
			return err
		}
	}
	return nil
}
