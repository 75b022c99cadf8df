package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	tablesPerCall = 16
	// lanesAhead bounds the streams from peers that one reply keeps waiting.
	lanesAhead = 4
	// smallAnswer fits the socket's own buffer, so that sending it holds nothing.
	smallAnswer = 8 << 10
)

// A runAhead is consecutive tables of one lane, which are being planned before their turn.
type runAhead struct {
	tables  []wantedTable
	planned chan planned
	cancel  context.CancelFunc
}

type planned struct {
	answer route.Answer
	memory *admission.Reservation
	err    error
	cancel context.CancelFunc // if it was planned ahead
}

func (p planned) close() {
	if p.err == nil {
		_ = p.answer.Close() // it has only been read
	}
	p.memory.Release()
	if p.cancel != nil {
		p.cancel()
	}
}

// firstRun returns those of the first tables that are planned together.
func firstRun(tables []wantedTable) []wantedTable {
	n := 1
	for n < min(len(tables), tablesPerCall) && tables[n].lane == tables[0].lane {
		n++
	}
	return tables[:n]
}

// sendTables sends tables whose lanes are prepared, in order.
func (s *session) sendTables(ctx context.Context, tables []wantedTable, onlyChanges bool) error {
	s.planAhead(ctx, tables, onlyChanges, func(l *lane) bool { return !l.current && l != tables[0].lane })
	for len(tables) > 0 {
		var p planned
		run, l := firstRun(tables), tables[0].lane
		if at := s.aheadFor(l); at >= 0 {
			run, p = s.ahead[at].tables, <-s.ahead[at].planned
			s.ahead = slices.Delete(s.ahead, at, at+1)
		} else {
			p = l.plan(ctx, run, onlyChanges)
		}
		if err := l.send(ctx, run, p); err != nil {
			return err
		}
		tables = tables[len(run):]
	}
	return nil
}

func (s *session) aheadFor(l *lane) int {
	return slices.IndexFunc(s.ahead, func(run runAhead) bool { return run.tables[0].lane == l })
}

// planAhead asks peers for some lanes' tables at once, since each must first pass a barrier of its own. It takes only a lane's first
// run, so that a shard's tables are still read in order.
func (s *session) planAhead(ctx context.Context, tables []wantedTable, onlyChanges bool, wanted func(*lane) bool) {
	for i, t := range tables {
		if len(s.ahead) < lanesAhead && wanted(t.lane) && s.aheadFor(t.lane) < 0 {
			ctx, cancel := context.WithCancel(ctx)
			run := runAhead{firstRun(tables[i:]), make(chan planned, 1), cancel}
			s.ahead = append(s.ahead, run)
			s.workers.Go(func() {
				p := t.lane.plan(ctx, run.tables, onlyChanges)
				p.cancel = cancel
				run.planned <- p
			})
		}
	}
}

// dropAhead closes the answers that a round has not taken.
func (s *session) dropAhead() {
	for _, run := range s.ahead {
		run.cancel()
		(<-run.planned).close()
	}
	s.ahead = nil
}

func (l *lane) send(ctx context.Context, tables []wantedTable, p planned) error {
	defer p.close()
	answer, err := p.answer, p.err
	if errors.Is(err, auth.ErrExpired) {
		return err
	}
	if err != nil {
		for _, t := range tables {
			if err := l.refuseTable(t.number, err); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	for _, end := range answer.Refused() {
		l.noteRefusal(end)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if l.request.Live {
		gained := 0
		for i, next := range answer.Next() {
			gained += max(len(next.Cursors)-len(l.request.Tables[tables[i].number].Cursors), 0) * cursorBytes
			l.request.Tables[tables[i].number] = next
		}
		if gained > 0 {
			l.nextBytes.Add(int64(gained))
			if err := l.ticket.Add(gained); err != nil {
				return err
			}
		}
	}
	return l.reply.send(false, answer.Write)
}

// plan plans tables, with the memory to send them. A live round waits for that, since nothing has shed it and one write wakes a whole crowd.
func (l *lane) plan(ctx context.Context, tables []wantedTable, onlyChanges bool) planned {
	p := planned{memory: l.ticket.Reservation()}
	for waiting := ctx; ; {
		p.answer, p.err = l.planOnce(ctx, tables, onlyChanges, p.memory)
		if !onlyChanges || !p.memory.Refused() || p.err == nil && len(p.answer.Refused()) == 0 || waiting.Err() != nil {
			p.memory.Trim()
			return p
		}
		p.close()
		p.answer = nil
		if waiting == ctx {
			limited, cancel := context.WithTimeout(ctx, liveWait)
			defer cancel()
			waiting = limited
			_ = l.reply.push() // the error stays in the reply
			l.releaseBuffers()
		}
		p.memory.Await(waiting)
	}
}

func (l *lane) planOnce(ctx context.Context, tables []wantedTable, onlyChanges bool, memory *admission.Reservation) (route.Answer, error) {
	if err := l.checkToken(ctx); err != nil {
		return nil, err
	}
	if l.err != nil {
		return nil, l.err
	}
	call := &pb.TablesCall{
		Shard: uint32(l.shard), HeadsOnly: l.request.HeadsOnly, OnlyChanges: onlyChanges, Live: l.request.Live, Encoding: l.dialect.encoding(),
		Applied: l.applied, WaitedMs: l.waitedMs(onlyChanges),
		Tables: make([]*pb.TableRequest, len(tables)), Numbers: make([]uint32, len(tables)),
	}
	for i, t := range tables {
		call.Tables[i], call.Numbers[i] = l.request.Tables[t.number], uint32(t.number)
	}
	memory.For(call.Tables[0].Region, call.Tables[0].Type)
	answer, err := l.router.Tables(ctx, call, l.current, memory)
	if err != nil {
		return nil, err
	}
	if route.IsBulk(answer) {
		err = memory.GoBulk()
	}
	if err == nil {
		err = l.reserveBuffers(answer, memory)
	}
	if err != nil {
		_ = answer.Close() // it has only been read
		return nil, err
	}
	return answer, nil
}

// waitedMs is what orders a bulk download, which a live round never is.
func (s *session) waitedMs(onlyChanges bool) uint32 {
	if onlyChanges {
		return 0
	}
	return uint32(max(s.waited+clock.Since(s.attempt.Time), 0).Milliseconds())
}

// reserveBuffers sets aside the reply's own buffers, once a round has more to send than the socket takes at once.
func (s *session) reserveBuffers(answer route.Answer, memory *admission.Reservation) error {
	snapshots, log := answer.Size()
	size := snapshots + log
	if size > 0 && s.roundBytes.Load()+size > smallAnswer && s.buffers.Load() == nil {
		buffers, err := memory.TakeApart(s.reply.encoding.memory())
		if err != nil {
			return err
		}
		if !s.buffers.CompareAndSwap(nil, buffers) {
			buffers.Release()
		}
	}
	s.roundBytes.Add(size)
	return nil
}

// releaseBuffers is called when the reply has been flushed.
func (s *session) releaseBuffers() {
	s.roundBytes.Store(0)
	if buffers := s.buffers.Swap(nil); buffers != nil {
		buffers.Release()
	}
}

func (s *session) refuseTable(n int, err error) error {
	end := &pb.TableEnd{Table: uint32(n), Error: wire.RefusalFor(err).Proto(), Follows: errors.Is(err, errShardDown)}
	if secret := s.cluster.EscrowSecret(); end.Error.Code == wire.CodeForbidden && secret != nil {
		end.Error.EscrowKey, err = wire.EscrowKey(secret)
		if err != nil {
			return err
		}
	}
	s.noteRefusal(end)
	return s.reply.frame(wire.TableEnd, end)
}

func (s *session) noteRefusal(end *pb.TableEnd) {
	table := s.request.Tables[end.Table]
	s.tablesRefused.add(int(end.Table))
	s.refusals.Add("table "+table.Region+"/"+table.Type, wire.ErrorOf(end.Error))
	s.tableRefusal.Store(new(end.Error.GetCode()))
	overloaded := end.Error.GetCode() == wire.CodeOverloaded
	if overloaded || end.Follows {
		s.postponed.Store(true)
	}
	if overloaded && s.budgets.Crowded() {
		s.reply.closeConnection()
	}
}
