package replica

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestEntriesAreKeptForAReaderUpToABound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, retain = 16 << 10, 2 << 20
		c := newCluster(t, 1, 1, 1, func(cfg *Config) { cfg.RetainBytes = retain })
		n := c.node(1)
		after := n.Commits()[0].Index
		n.KeepEntries(map[ShardID]uint64{0: after})
		if n.KeepsMuch() {
			t.Error("an empty log keeps much")
		}
		const count = 7 * retain / 4 / size // more than the log holds for Raft's own sake
		c.fill("kept", count, size)
		through := n.Commits()[0].Index
		for i := 0; i < count; {
			entries, err := n.Entries(c.ctx, 0, after+uint64(i), through, 5*size)
			c.must(err)
			for _, entry := range entries {
				if !bytes.Equal(entry, padded(fmt.Sprint("kept", i), size)) {
					t.Fatalf("entry %d is %.10q", i, entry)
				}
				i++
			}
		}
		if !n.KeepsMuch() {
			t.Error("the reader is not told to hurry")
		}
		for range 4 * retain / size {
			c.put(0, "more", size)
			synctest.Wait() // compaction runs beside the writes, and a busy machine may put it off
			if held := n.Status().LogBytes; held > 3*retain {
				t.Fatalf("a reader that stands still keeps %d bytes", held)
			}
		}
		if _, err := n.Entries(c.ctx, 0, after, through, size); !errors.Is(err, ErrCompacted) {
			t.Errorf("entries that were dropped: %v", err)
		}
	})
}
