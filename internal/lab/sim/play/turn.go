package play

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// A tablet has failed after Timeout plus timeoutFloors times its region floor.
const (
	Timeout       = 120 * time.Second
	timeoutFloors = 10
)

// Turn is all that is needed to play one tablet. It can be encoded and played in another process.
type Turn struct {
	Tablet  *workload.Tablet
	Profile link.Profile
	Floor   workload.Floor
	Photos  []workload.Photo
	UpAt    time.Time
}

// Play waits for the link-up, calls reconnect and measures it. reconnect uploads the tablet's edits and brings it up to
// date, over the visit's link alone, and retries until that is done or its context ends. An error fails the tablet.
func (t Turn) Play(ctx context.Context, reconnect func(context.Context, *Visit) error) report.Tablet {
	link.SleepUntil(ctx, t.UpAt)
	result := report.Tablet{Index: t.Tablet.Index, LinkUp: t.Tablet.LinkUp, Floor: t.Floor, Late: time.Since(t.UpAt)}
	for _, photo := range t.Photos {
		result.Photos.Count, result.Photos.Bytes = result.Photos.Count+1, result.Photos.Bytes+photo.Size
	}
	floor := t.Floor.Region + t.Profile.TransferTime(result.Photos.Bytes, 0)
	ctx, cancel := context.WithDeadline(ctx, t.UpAt.Add(Timeout+timeoutFloors*floor))
	defer cancel()
	v := &Visit{Tablet: t.Tablet, Link: link.New(t.Profile, t.UpAt), upAt: t.UpAt}
	defer v.Link.Close()
	if err := reconnect(ctx, v); err != nil {
		result.Failure = err.Error()
	}
	v.Done()
	result.Time, result.Ack, result.Link = time.Duration(v.done.Load()), time.Duration(v.acked.Load()), v.whenDone
	result.ReceiptWait = time.Duration(v.receiptWait.Load())
	if photos, last := &result.Photos, v.Link.Stats(); photos.Count > 0 {
		photos.Time, photos.SentBytes = time.Since(t.UpAt)-result.Time, last.UpBytes-result.Link.UpBytes
		photos.Floor = workload.PhotosFloor(t.Profile, photos.Bytes, last.Drops-result.Link.Drops)
	}
	result.FirstNeed = time.Duration(cmp.Or(v.firstNeed.Load(), v.done.Load()))
	return result
}

// Fail returns the result of a tablet that could not be played.
func (t Turn) Fail(err error) report.Tablet {
	return report.Tablet{Index: t.Tablet.Index, LinkUp: t.Tablet.LinkUp, Floor: t.Floor, Failure: err.Error()}
}

// Visit is a tablet whose link is up.
type Visit struct {
	*workload.Tablet
	Link *link.Link

	whenDone                            link.Stats
	upAt                                time.Time
	acked, firstNeed, done, receiptWait atomic.Int64
}

// Now is the present moment, counted from time 0.
func (v *Visit) Now() time.Duration { return v.LinkUp + time.Since(v.upAt) }

// Acknowledged notes that an acknowledgement has just been read from the link.
func (v *Visit) Acknowledged() {
	v.acked.Store(int64(time.Since(v.upAt)))
	v.receiptWait.Store(max(v.receiptWait.Load(), int64(v.Link.Turnaround())))
}

// FirstNeedMet notes that the table which the tablet asked for first is current.
func (v *Visit) FirstNeedMet() { v.firstNeed.CompareAndSwap(0, int64(time.Since(v.upAt))) }

// Done stops the tablet's clock early, so that its photos, checking and cleaning up are not timed with its records.
func (v *Visit) Done() {
	if v.done.CompareAndSwap(0, int64(time.Since(v.upAt))) {
		v.whenDone = v.Link.Stats()
	}
}
