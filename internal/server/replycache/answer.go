package replycache

import (
	"bufio"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Answer is cached replies, under one device's numbers and at the positions that were checked.
type Answer struct {
	call      *pb.TablesCall
	replies   []*cachedReply
	positions []record.Position
	pinned    *pinnedBytes
}

// Next returns the requests that the device would make afterwards.
func (a *Answer) Next() (next []*pb.TableRequest) {
	for _, reply := range a.replies {
		next = append(next, reply.header.Next...)
	}
	return next
}

// Size returns the bytes of snapshots and of log to send.
func (a *Answer) Size() (snapshots, log uint64) {
	for _, reply := range a.replies {
		snapshots, log = snapshots+reply.header.SnapshotBytes, log+reply.header.LogBytes
	}
	return snapshots, log
}

// Refused returns nothing, since refusals are not cached.
func (a *Answer) Refused() []*pb.TableEnd { return nil }

// Write sends the tables.
func (a *Answer) Write(w *bufio.Writer) error {
	for i, reply := range a.replies {
		if reply.start == nil {
			continue
		}
		start := proto.CloneOf(reply.start)
		start.Table, start.Position = a.call.Numbers[i], uint64(a.positions[i])
		if err := wire.WriteFrame(w, wire.TableStart, start); err != nil {
			return err
		}
		if _, err := w.Write(reply.parts); err != nil {
			return err
		}
		if err := wire.WriteFrame(w, wire.TableEnd, &pb.TableEnd{Table: start.Table}); err != nil {
			return err
		}
	}
	return nil
}

// Close unpins the replies.
func (a *Answer) Close() error {
	a.pinned.unpin(a.replies)
	return nil
}

// pinnedBytes bounds the replies that are being sent. A slow link keeps one in memory long after the cache has dropped it.
type pinnedBytes struct {
	limit int64

	mu    sync.Mutex
	users map[*cachedReply]int
	bytes int64 // each reply counts once
}

// pin pins all of the replies, or none if that would pass the limit.
func (l *pinnedBytes) pin(replies []*cachedReply) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(replies, 1)
	if l.bytes > l.limit {
		l.count(replies, -1)
		return false
	}
	return true
}

func (l *pinnedBytes) unpin(replies []*cachedReply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(replies, -1)
}

func (l *pinnedBytes) count(replies []*cachedReply, change int) {
	if l.users == nil {
		l.users = map[*cachedReply]int{}
	}
	for _, reply := range replies {
		if l.users[reply] == 0 {
			l.bytes += int64(cap(reply.parts))
		}
		l.users[reply] += change
		if l.users[reply] == 0 {
			delete(l.users, reply)
			l.bytes -= int64(cap(reply.parts))
		}
	}
}
