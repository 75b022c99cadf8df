package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/synclog"
	"github.com/grouplog/grouplog/proto/pb"
)

// An amendment is a further request on a live reply's connection. The device asks for a turn, and plans the amendment once it has that.
// Nothing else is sent until the answer's End, so both sides know exactly what the device holds, and the receipts precede any update.

// amendSilence is how long a device may send nothing while it has the turn.
const amendSilence = 30 * time.Second

// amendable reports whether a request's connection leads straight to a library that may send amendments.
func (s *session) amendable() bool {
	return s.request.Live && s.request.Capability > 0 && socketOf(s.http).hinted.Load()
}

// takeTurn serves one amendment, of which early has been read already.
func (l *liveReply) takeTurn(early []byte) {
	// TLS may write while it reads, so this comes first, or a sender could get stuck behind it.
	l.writing.Lock()
	defer l.doneWriting()
	if l.ctx.Err() != nil {
		return
	}
	l.ticket.Watch(l.socket)
	numbers, err := l.amend(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(early), turnReader{l}), 16))
	if err != nil {
		l.end(err)
		return
	}
	l.note(synclog.Live)
	l.closeReply()
	l.endRound(numbers)
}

// A turnReader reads from a device that has the turn.
type turnReader struct{ *liveReply }

func (r turnReader) Read(p []byte) (n int, err error) {
	r.socket.reading.Add(1)
	defer r.socket.reading.Add(-1)
	r.setReadDeadline(clock.Now().Add(amendSilence))
	defer r.setReadDeadline(time.Time{})
	n, err = r.out.conn.Read(p)
	if err != nil {
		r.end(nil)
	}
	return n, err
}

// setReadDeadline never undoes an interrupt.
func (l *liveReply) setReadDeadline(t time.Time) {
	_ = l.socket.SetReadDeadline(t) // it fails only once closed
	if l.ctx.Err() != nil {
		l.interrupt()
	}
}

// amend returns the numbers of the tables that it has answered.
func (l *liveReply) amend(in *bufio.Reader) ([]int, error) {
	if _, err := readAmendHeader(in, 0); err != nil {
		return nil, err
	}
	if err := l.sitOutPause(0, wire.WaitingHeartbeat); err != nil {
		return nil, err
	}
	if err := l.sendQueued(); err != nil {
		return nil, err
	}
	l.note(synclog.Done) // the amendment is an attempt of its own, and only that is live now
	l.observation = observation{refusals: synclog.Refusals{Counts: l.metrics.refusals}, attempt: synclog.Attempt{Time: clock.Now(), From: l.attempt.From}}
	l.received.Store(false)
	l.openReply(wire.WaitingHeartbeat)
	if err := l.reply.flush(wire.Amend, nil); err != nil {
		return nil, err
	}
	if err := l.readAmendment(in); err != nil {
		return nil, err
	}
	numbers, err := l.changeTables()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(l.ctx)
	defer l.workers.Wait()
	defer cancel()
	numbers, err = l.answer(ctx, numbers)
	if err != nil {
		return nil, err
	}
	return numbers, l.ticket.Keep(l.keptBytes())
}

func readAmendHeader(in *bufio.Reader, limit uint64) (size int64, _ error) {
	kind, err := in.ReadByte()
	if err != nil || wire.Kind(kind) != wire.Amend {
		return 0, cmp.Or[error](err, wire.Refuse(wire.CodeMalformed, "expected a frame of kind %d, not %d", wire.Amend, kind))
	}
	claimed, err := binary.ReadUvarint(in)
	if err != nil || claimed > limit {
		return 0, wire.Refuse(wire.CodeMalformed, "expected an amendment of at most %d bytes", limit)
	}
	return int64(claimed), nil
}

// readAmendment does for an amendment what accept does for a request, but sheds none: the device would only come back as a reconnect.
func (l *liveReply) readAmendment(in *bufio.Reader) error {
	size, err := readAmendHeader(in, wire.MaxRequestSize)
	if err != nil {
		return err
	}
	l.http = &http.Request{Body: io.NopCloser(io.LimitReader(in, size)), ContentLength: size}
	if err := l.takeRequest(); err != nil {
		return err
	}
	l.request.Live, l.request.HeadsOnly = true, l.dialect.headsOnly
	return nil
}

// changeTables takes the amendment's tables from their audiences, and puts those that stay at their numbers in the request.
func (l *liveReply) changeTables() (numbers []int, _ error) {
	tables, named := make([]*pb.TableRequest, len(l.subscriptions)), tableSet{}
	for _, t := range l.request.Tables {
		n, change := int(t.Number), t.Change
		if n > min(len(tables), wire.MaxTables-1) || named[n] {
			return nil, wire.Refuse(wire.CodeMalformed, "an amendment names each table once, and a new one by the next number below %d", wire.MaxTables)
		}
		if n == len(tables) {
			tables, l.subscriptions = append(tables, nil), append(l.subscriptions, nil)
		}
		before := l.withdraw(n)
		delete(l.unserved, n)
		named[n], t.Number, t.Change = true, 0, 0 // or they would set its standpoint apart
		if change == pb.TableRequest_CONTINUE {
			t.Cursors, t.Needs = before.Cursors, wire.ToggleRanges(before.Needs, t.Needs)
			if before.Region != t.Region || before.Type != t.Type || len(t.Needs) > wire.MaxNeeds {
				return nil, wire.Refuse(wire.CodeMalformed, "table %d cannot be continued: it is another, or would have over %d needs", n, wire.MaxNeeds)
			}
		}
		if change != pb.TableRequest_DROP {
			tables[n], numbers = t, append(numbers, n)
		}
	}
	l.request.Tables = tables
	for _, n := range numbers {
		l.subscriptions[n] = l.newSubscription(n)
	}
	return numbers, nil
}

// withdraw ends a subscription, and returns what the device needs and holds of its table.
func (l *liveReply) withdraw(n int) *pb.TableRequest {
	s := l.subscriptions[n]
	if s == nil {
		return new(pb.TableRequest)
	}
	l.subscriptions[n] = nil
	at := s.feed.unsubscribe(s)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lags := range []*[]lag{&l.behind, &l.refused} {
		if i := slices.IndexFunc(*lags, func(g lag) bool { return g.number == s.number }); i >= 0 {
			at = (*lags)[i].at
			*lags = slices.Delete(*lags, i, i+1)
		}
	}
	unsent := func(d delivery) bool { return d.number == s.number }
	if i := slices.IndexFunc(l.queue.deliveries, unsent); i >= 0 {
		at = l.queue.deliveries[i].from
		l.queue.deliveries = slices.DeleteFunc(l.queue.deliveries, unsent)
	}
	return at.request()
}
