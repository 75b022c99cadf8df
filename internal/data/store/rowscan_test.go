package store_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestRowsThatWereAbsentAreFoundOnceWritten(t *testing.T) {
	s, other := decidetest.New(t, 1, 32<<20), decidetest.New(t, 1, 32<<20)
	count := func(s *decidetest.Shard, prefix, after string) (rows int) {
		s.Check(s.Replicas[0].Rows(prefix, after, func(string, []byte) error {
			rows++
			return nil
		}))
		return rows
	}
	before := count(s, "a/", "") + count(other, "a/", "")
	s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error {
		b.Entry.SetRow("a/1", &pb.Range{})
		return nil
	}}))
	if past, all := count(s, "a/", "1"), count(s, "a/", ""); before != 0 || past != 0 || all != 1 {
		t.Errorf("%d rows came before it was written, %d after it, and %d in all", before, past, all)
	}
	copyShard(s, other.Replicas[0])
	if copied := count(other, "a/", ""); copied != 1 {
		t.Errorf("a Raft snapshot has brought %d rows", copied)
	}
}
