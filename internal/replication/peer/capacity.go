package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// A link that is late and carries little may be faulty, or may be a full link of a thin network. Nothing that arrives on it
// tells the two apart, so the other links of both its ends are timed, and it is blamed only if they are several times faster.

const (
	methodFill       = "peer.fill"
	methodOtherLinks = "peer.otherLinks"

	// outpaceFactor is how many times faster the other links must be.
	outpaceFactor = 4
	// ample is a capacity, in bytes a pulse, beside which a link is judged by the fixed limits alone. It also stands for
	// one that could not be measured, so that a failed measurement excuses no fault.
	ample = outpaceFactor * fullBytes

	// A link's capacity is what a stream brings in fillPulses. It is measured at most once in capacityLife.
	fillPulses, capacityLife = 5, 10 * time.Second
	// comparePulses of lateness start a comparison, which a peer that has only gone silent never reaches.
	comparePulses, compareTimeout = 4, 1500 * time.Millisecond
	comparedLinks                 = 3
)

// A measurement is a capacity in bytes a pulse, and when it was taken.
type measurement struct {
	capacity int64
	at       time.Time
}

func (m *measurement) fresh() bool { return m != nil && clock.Since(m.at) < capacityLife }

// leastThroughput returns the bytes a pulse under which this late link is to blame. That is none until the others are known.
func (l *link) leastThroughput() int64 {
	others := l.others.Load()
	if !others.fresh() && !l.comparing.Swap(true) {
		l.t.wg.Go(func() {
			defer l.comparing.Store(false)
			capacity := l.compare()
			l.others.Store(&measurement{capacity, clock.Now()})
		})
	}
	// A link that stays late keeps its last comparison while the next is under way.
	if others == nil || clock.Since(others.at) > capacityLife+2*compareTimeout {
		return 0
	}
	return others.capacity / outpaceFactor
}

// compare returns the capacity of the other links at the better end.
func (l *link) compare() int64 {
	ctx, cancel := context.WithTimeout(l.t.ctx, compareTimeout)
	defer cancel()
	far := make(chan int64, 1)
	l.t.wg.Go(func() { far <- l.askOtherLinks(ctx) })
	near := l.t.otherLinks(l.node)
	if near == ample {
		return ample
	}
	return max(near, <-far)
}

// askOtherLinks uses a stream, since an answer to a call would queue behind all that makes the link late.
func (l *link) askOtherLinks(ctx context.Context) int64 {
	stream, err := l.t.Stream(ctx, l.node, methodOtherLinks, nil)
	if err != nil {
		return ample
	}
	defer stream.Close()
	var capacity int64
	if binary.Read(stream, binary.LittleEndian, &capacity) != nil {
		return ample
	}
	return capacity
}

func (t *Transport) serveOtherLinks(_ context.Context, from NodeID, _ []byte, w io.Writer) error {
	return binary.Write(w, binary.LittleEndian, t.otherLinks(from))
}

// otherLinks returns the median capacity of a few of this node's links, other than the one to except.
func (t *Transport) otherLinks(except NodeID) int64 {
	sessions := slices.DeleteFunc(t.sessions(), func(s *session) bool { return s.link.node == except })
	if len(sessions) == 0 {
		return ample
	}
	// Each comparison takes the same few, so that they share measurements. Those of a node are its successors by id.
	slices.SortFunc(sessions, func(a, b *session) int { return cmp.Compare(a.link.node-t.cfg.Self, b.link.node-t.cfg.Self) })
	capacities := make([]int64, min(len(sessions), comparedLinks))
	var measuring sync.WaitGroup
	for i := range capacities {
		measuring.Go(func() { capacities[i] = sessions[i].link.capacity() })
	}
	measuring.Wait()
	slices.Sort(capacities)
	return capacities[len(capacities)/2]
}

func (l *link) capacity() int64 {
	l.measuring <- struct{}{}
	defer func() { <-l.measuring }()
	if !l.measured.fresh() {
		capacity := l.measure()
		l.measured = &measurement{capacity, clock.Now()}
	}
	return l.measured.capacity
}

func (l *link) measure() int64 {
	ctx, cancel := context.WithTimeout(l.t.ctx, compareTimeout)
	defer cancel()
	stream, err := l.t.Stream(ctx, l.node, methodFill, nil)
	if err != nil {
		return ample
	}
	defer stream.Close()
	defer time.AfterFunc(fillPulses*pulse, cancel).Stop()
	received, _ := io.Copy(io.Discard, stream) // it is meant to be cut short
	if ctx.Err() == nil {
		return ample
	}
	return received / fillPulses
}

func serveFill(_ context.Context, _ NodeID, _ []byte, w io.Writer) (err error) {
	zeros := make([]byte, 16<<10)
	for sent := 0; sent < ample*fillPulses && err == nil; sent += len(zeros) {
		_, err = w.Write(zeros)
	}
	return err
}
