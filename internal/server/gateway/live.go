package gateway

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/server/synclog"
	"github.com/grouplog/grouplog/proto/pb"
)

// strayBytes is more than TLS sends to close a connection.
const strayBytes = 1 << 10

// A liveReply is a sync after its first round. Its tables are in the audiences of feeds (feed.go), which queue updates for the senders
// (livequeue.go). A table for which that fails has a round of its own, and then joins an audience again (liveround.go).
// Its one goroutine only waits for the end.
type liveReply struct {
	*session
	ctx           context.Context
	end           context.CancelCauseFunc
	unwatch       func()
	socket        *socket
	out           hijacked
	subscriptions []subscription // by the table's number
	period        time.Duration  // of its heartbeats
	heartbeat     *time.Timer
	heartbeatAt   time.Time   // when that is due; writing guards it
	renewing      atomic.Bool // it is about to end, for a new roster
	woken         bool        // it is in the senders' queue, whose mutex guards this

	// writing is held to use the connection or the session. Whoever gets it checks ctx first.
	writing longlock.Mutex

	mu       sync.Mutex
	queue    outgoing
	behind   []lag // a round is on its way for them
	refused  []lag
	retrying *time.Timer // for those
}

// goLive takes the connection from its handler, which must return unless this fails. The tables have had their first round.
func (s *session) goLive(ctx context.Context, wanted []int) error {
	if err := s.ticket.GoLiveKeeping(s.keptBytes()); err != nil {
		return err
	}
	s.note(synclog.Live)
	s.reply.close()
	if err := ctx.Err(); err != nil { // the reply may have set deadlines
		return err
	}
	out, err := hijack(s.http, s.reply.control)
	if err != nil {
		return err
	}
	l := &liveReply{session: s, socket: s.reply.socket, out: out, subscriptions: make([]subscription, len(s.request.Tables))}
	l.writing.Lock()
	_, l.period = heartbeats(s.http)
	l.ctx, l.end = context.WithCancelCause(s.crowd.life)
	l.ctx, l.unwatch = s.cluster.Verifier().Watch(l.ctx, s.grant)
	l.socket.onBreak.Store(new(context.CancelFunc(func() { l.end(nil) })))
	context.AfterFunc(l.ctx, l.interrupt)
	l.heartbeat = time.AfterFunc(l.nextHeartbeat(), l.beat)
	for _, n := range wanted {
		l.subscriptions[n] = subscription{reply: l, number: uint32(n), feed: s.crowd.feeds[s.router.ShardOf(s.request.Tables[n].Region)]}
	}
	s.http, s.body, s.request = nil, nil, &pb.SyncRequest{Live: true, HeadsOnly: s.request.HeadsOnly, Tables: s.request.Tables}
	if !s.crowd.add(l) {
		l.writing.Unlock()
		l.close()
		return nil
	}
	l.checkRoster(rosterOf(s.cluster))
	l.endRound(wanted)
	l.doneWriting()
	return nil
}

// interrupt ends any wait for the link, but leaves time to say why.
func (l *liveReply) interrupt() {
	_ = l.socket.SetReadDeadline(clock.Now()) // they fail only once it is closed
	_ = l.socket.SetWriteDeadline(clock.Now().Add(probePeriod))
}

// awaitEnd returns once the device has left or the reply has been ended. It reads beneath TLS, which would answer some
// messages by itself, and keep the senders waiting while it does.
func (l *liveReply) awaitEnd() {
	var err error
	for buffer, left := make([]byte, 64), strayBytes; err == nil && left > 0; {
		var n int
		n, err = l.socket.Read(buffer)
		left -= n
	}
	if err == io.EOF && !l.socket.hinted.Load() {
		loops.Sleep(l.ctx, halfClosedFor)
	}
}

func (l *liveReply) close() {
	l.end(nil)
	l.unwatch()
	l.writing.Lock()
	defer l.writing.Unlock()
	for i := range l.subscriptions {
		if s := &l.subscriptions[i]; s.feed != nil {
			s.feed.unsubscribe(s)
		}
	}
	l.heartbeat.Stop()
	l.takeRefused()
	l.takeQueue().release()
	l.interrupt()
	if l.reply == nil {
		l.openReply()
	}
	l.conclude(l.ctx, l.ctx.Err())
	l.reply.close()
	_ = l.out.conn.Close() // the device has been told why, if it could be
	l.ticket.Close()
}
