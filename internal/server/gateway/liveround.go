package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// liveWait is how long a round waits for memory before it refuses its tables, and liveRetry when it then tries them again.
	liveWait, liveRetry = 30 * time.Second, 2 * time.Second
	// claimsFactor is the memory of a token's claims and scopes, decoded, for each byte.
	claimsFactor = 8
	// subscriptionBytes is that of a table with an audience of its own, besides its standpoint.
	subscriptionBytes = 320
)

// A lag is a table that is in no audience, and where it will stand once the reply has sent what is queued.
type lag struct {
	*subscription
	at standpoint
}

// keptBytes is what a live reply keeps of its request, if it shares nothing.
func (l *liveReply) keptBytes() int64 {
	bytes := int64(len(l.subscriptions)*subscriptionBytes + len(l.grant.ClaimsJSON)*claimsFactor)
	for _, s := range l.subscriptions {
		if s != nil {
			bytes += int64(s.size)
		}
	}
	return bytes
}

// mayStopShort reports whether the reply to a request may leave some group short of the table's head.
func mayStopShort(request *pb.TableRequest) bool {
	return len(request.Staged) > 0 || slices.ContainsFunc(request.Cursors, (*pb.Cursor).GetSettled)
}

// fallBehind has tables catch up in an ordinary round, with a barrier and at the link's pace.
func (l *liveReply) fallBehind(lags ...lag) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fallBehindLocked(lags)
}

func (l *liveReply) fallBehindLocked(lags []lag) {
	if len(l.behind) == 0 && len(lags) > 0 {
		go l.catchUp() // it does nothing once the reply has ended
	}
	l.behind = append(l.behind, lags...)
}

func (l *liveReply) catchUp() {
	release, err := l.budgets.LiveTurns.Take(l.ctx, 1)
	if err != nil {
		return
	}
	defer release()
	defer time.AfterFunc(overtakeAfter, release).Stop() // by then it waits for a link, a shard or memory, and not for a core
	l.writing.Lock()
	defer l.doneWriting()
	l.mu.Lock()
	lags := l.behind
	l.behind = nil
	l.mu.Unlock()
	if l.ctx.Err() != nil || len(lags) == 0 { // an amendment may have taken them
		return
	}
	l.ticket.Watch(l.socket)
	l.metrics.liveRounds.Inc()
	numbers := make([]int, len(lags))
	l.request.Tables = make([]*pb.TableRequest, len(l.subscriptions))
	for i, lag := range lags {
		numbers[i], l.request.Tables[lag.number] = int(lag.number), lag.at.request()
	}
	slices.Sort(numbers)
	if err := l.ownRound(numbers); err != nil {
		l.end(err) // the reply stays, since it knows whether it has stopped inside a frame
		return
	}
	l.closeReply()
	l.endRound(numbers)
}

func (l *liveReply) sendQueued() error {
	q := l.takeQueue()
	defer q.release()
	return l.write(q, nil)
}

func (l *liveReply) ownRound(numbers []int) error {
	if err := l.sitOutPause(clock.Until(l.heartbeatAt), l.period); err != nil {
		return err
	}
	if err := l.sendQueued(); err != nil {
		return err
	}
	l.openReply(l.period)
	l.reply.heartbeat.Reset(clock.Until(l.heartbeatAt)) // the device has been waiting since the last round
	ctx, cancel := context.WithCancel(l.ctx)
	defer l.workers.Wait()
	defer cancel()
	return l.round(ctx, numbers, true)
}

func (l *liveReply) openReply(period time.Duration) {
	l.reply = &reply{ctx: l.ctx, ticket: l.ticket, out: l.out, control: http.NewResponseController(l.out), socket: l.socket, gather: l.gatherCharged, period: period, allowed: l.allowed}
	l.reply.sent.Store(l.attempt.BytesOut)
	l.startReply(l.end)
}

func (l *liveReply) closeReply() {
	l.reply.close()
	l.attempt.BytesOut = l.reply.sent.Load()
}

// endRound lets go of all that a round has used, and hands its tables to their feeds.
func (l *liveReply) endRound(numbers []int) {
	var refused, short []lag
	for _, n := range numbers {
		s, request := l.subscriptions[n], l.request.Tables[n]
		switch at := l.dialect.at(request); {
		case l.tablesRefused[n] || len(request.Summaries) > 0: // with those, the device has been told to ask again
			refused = append(refused, lag{s, at})
		case l.tablesShort[n]:
			short = append(short, lag{s, at})
		default:
			s.feed.subscribe(s, record.Table{Region: request.Region, Type: request.Type}, at)
		}
	}
	l.recount(numbers)
	l.reply, l.lanes, l.tablesRefused, l.tablesShort = nil, nil, nil, nil
	l.http, l.body, l.request = nil, nil, &pb.SyncRequest{Live: true, HeadsOnly: l.dialect.headsOnly}
	l.ticket.Unwatch()
	l.fallBehind(short...)
	if len(refused) > 0 {
		l.retryLater(refused)
	}
}

func (l *liveReply) retryLater(refused []lag) {
	wait := l.period
	if l.postponed.Swap(false) {
		wait = min(wait, liveRetry)
	}
	l.stopRetrying()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused = append(l.refused, refused...)
	l.retrying = time.AfterFunc(wait, l.retry)
}

// retry starts a round for the refused tables, but lets those whose shards are down wait without a word to the device.
func (l *liveReply) retry() {
	l.mu.Lock()
	defer l.mu.Unlock()
	var due, waiting []lag
	for _, g := range l.refused {
		if l.shardIsDown(g.feed.shard) {
			waiting = append(waiting, g)
		} else {
			due = append(due, g)
		}
	}
	l.fallBehindLocked(due)
	l.refused = waiting
	if len(waiting) > 0 && l.ctx.Err() == nil {
		l.retrying.Reset(liveRetry)
	}
}

func (l *liveReply) stopRetrying() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retrying != nil {
		l.retrying.Stop()
	}
}
