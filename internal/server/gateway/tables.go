package gateway

import (
	"context"
	"errors"
	"slices"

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

// A tableRun is consecutive tables of one lane, which are planned together.
type tableRun struct {
	tables []wantedTable
	ahead  chan planned // nil unless it is being planned before its turn, and has not been taken
}

type planned struct {
	answer route.Answer
	memory *admission.Reservation
	err    error
}

func (p planned) close() {
	if p.err == nil {
		_ = p.answer.Close() // it has only been read
	}
	p.memory.Release()
}

// sendTables sends tables whose lanes are prepared, in order.
func (s *session) sendTables(ctx context.Context, tables []wantedTable, onlyChanges bool) error {
	var runs []tableRun
	for len(tables) > 0 {
		n := 1
		for n < min(len(tables), tablesPerCall) && tables[n].lane == tables[0].lane {
			n++
		}
		runs, tables = append(runs, tableRun{tables: tables[:n]}), tables[n:]
	}
	ctx, stop := s.planAhead(ctx, runs, onlyChanges)
	defer stop()
	for i := range runs {
		run, l := &runs[i], runs[i].tables[0].lane
		var p planned
		if run.ahead != nil {
			p, run.ahead = <-run.ahead, nil
		} else {
			p = l.plan(ctx, run.tables, onlyChanges)
		}
		if err := l.send(ctx, run.tables, p); err != nil {
			return err
		}
	}
	return nil
}

// planAhead asks peers for their runs at once, since each must first pass a barrier of its own. It takes only a lane's first
// run, so that a shard's tables are still read in order. stop closes the answers that were not taken.
func (s *session) planAhead(ctx context.Context, runs []tableRun, onlyChanges bool) (_ context.Context, stop func()) {
	if !slices.ContainsFunc(runs, func(run tableRun) bool { return !run.tables[0].lane.current }) {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	seen := []*lane{runs[0].tables[0].lane}
	for i := 1; i < len(runs) && len(seen) <= lanesAhead; i++ {
		tables, l := runs[i].tables, runs[i].tables[0].lane
		if l.current || slices.Contains(seen, l) {
			continue
		}
		ahead := make(chan planned, 1)
		seen, runs[i].ahead = append(seen, l), ahead
		s.workers.Go(func() { ahead <- l.plan(ctx, tables, onlyChanges) })
	}
	return ctx, func() {
		cancel()
		for _, run := range runs {
			if run.ahead != nil {
				(<-run.ahead).close()
			}
		}
	}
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
		for i, next := range answer.Next() {
			l.request.Tables[tables[i].number] = next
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
	if err := l.grant.CheckExpiry(); err != nil {
		return nil, err
	}
	if l.err != nil {
		return nil, l.err
	}
	call := &pb.TablesCall{
		Shard: uint32(l.shard), HeadsOnly: l.request.HeadsOnly, OnlyChanges: onlyChanges, Live: l.request.Live, Encoding: l.dialect.encoding(),
		Applied: l.applied,
		Tables:  make([]*pb.TableRequest, len(tables)), Numbers: make([]uint32, len(tables)),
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
	end := &pb.TableEnd{Table: uint32(n), Error: wire.RefusalFor(err).Proto()}
	s.noteRefusal(end)
	return s.reply.frame(wire.TableEnd, end)
}

func (s *session) noteRefusal(end *pb.TableEnd) {
	table := s.request.Tables[end.Table]
	s.tablesRefused.add(int(end.Table))
	s.refusals.Add("table "+table.Region+"/"+table.Type, wire.ErrorOf(end.Error))
	if end.Error.GetCode() != wire.CodeOverloaded {
		return
	}
	s.postponed.Store(true)
	if s.budgets.Crowded() {
		s.reply.closeConnection()
	}
}
