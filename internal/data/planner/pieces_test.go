package planner_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
)

// movingLink has the store rewrite its files before each write.
type movingLink struct {
	bytes.Buffer
	move    func()
	largest int
}

func (l *movingLink) Write(p []byte) (int, error) {
	l.move()
	l.largest = max(l.largest, len(p))
	return l.Buffer.Write(p)
}

func TestLargeRecordsAreSentInPiecesWhileTheirFilesAreRewritten(t *testing.T) {
	for _, from := range []string{"the log", "a snapshot"} {
		s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
		replica := s.Replicas[0]
		fill(s, rng, 4000)
		trimAll(s)
		d := synced(t, s, 0)
		for i := range 2 {
			s.Edit(table.Region, note(fmt.Sprint("small", i), text(rng, 10)))
			s.Edit(table.Region, note(fmt.Sprint("large", i), text(rng, 400_000)))
		}
		s.Check(replica.Flush())
		if from == "a snapshot" {
			trimAll(s)
		}
		plan, err := planner.New(t.Context(), replica.Shard, d.request(), planner.Options{
			Encoding: d.encoding, Build: func(_ context.Context, compact func() error) error { return compact() },
		})
		s.Check(err)
		link := &movingLink{move: func() { s.Check(replica.Store.Erase(t.Context())) }}
		w := bufio.NewWriter(link)
		s.Check(plan.Write(w, 0))
		s.Check(w.Flush())
		// The device checks the digest.
		if !d.read(link.Bytes()) || len(d.records) != 4004 || link.largest > 64<<10 {
			t.Errorf("from %s, the device has %d records, and the largest piece was %d bytes", from, len(d.records), link.largest)
		}
	}
}
