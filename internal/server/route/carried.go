package route

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/proto/pb"
)

// smallRecord is what a request's own share of memory covers.
const smallRecord = 32 << 10

// holdReading is how long a record that waits for room keeps others from being read. Without it, their garbage outruns the collector.
const holdReading = 500 * time.Millisecond

// carriedRecords bounds the large records that are on their way to other regions. A move's request is tiny, so nothing else does.
type carriedRecords struct {
	begun, reading, bytes *semaphore.Weighted
	size                  int64
}

func newCarriedRecords(memory int64) carriedRecords {
	size := max(memory/64, 1)
	return carriedRecords{semaphore.NewWeighted(size), semaphore.NewWeighted(2 + memory>>28), semaphore.NewWeighted(size), size}
}

// admit keeps a move of a large record from beginning until there is room to carry it. A move that has begun must end, even in
// the disk's reserve, so only a few may have begun when the disk gets there. Any other upload passes at once.
func (c carriedRecords) admit(ctx context.Context, source *Local, u *decide.Upload) (ended func(), _ error) {
	table, id, moves := u.MovedRecord()
	if !moves {
		return func() {}, nil
	}
	if err := c.reading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	found, _, err := source.Get(table, id)
	size := min(int64(len(found.Body)), c.size)
	c.reading.Release(1)
	if err != nil || size <= smallRecord {
		return func() {}, err
	}
	if err := c.begun.Acquire(ctx, size); err != nil {
		return nil, err
	}
	return func() { c.begun.Release(size) }, nil
}

// read is lockedRecord. The size is known only afterwards, so a record for which there is no room is let go, and read again once there is.
func (c carriedRecords) read(ctx context.Context, source *Local, m *pb.Move) (_ *pb.Arrival, release func(), _ error) {
	if err := c.reading.Acquire(ctx, 1); err != nil {
		return nil, func() {}, err
	}
	arrival, err := lockedRecord(source, m)
	size := min(int64(len(arrival.GetBody())), c.size)
	if err != nil || size <= smallRecord {
		c.reading.Release(1)
		return arrival, func() {}, err
	}
	brief, cancel := context.WithTimeout(ctx, holdReading)
	defer cancel()
	full := c.bytes.Acquire(brief, size)
	c.reading.Release(1)
	if full != nil {
		if err := c.bytes.Acquire(ctx, size); err != nil {
			return nil, func() {}, err
		}
		arrival, err = lockedRecord(source, m)
	}
	return arrival, func() { c.bytes.Release(size) }, err
}
