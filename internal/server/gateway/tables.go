package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	tablesPerCall = 16
	// lanesAhead bounds the streams from peers that one reply keeps waiting.
	lanesAhead = 4
	// smallAnswer fits the socket's own buffer, so that sending it holds nothing.
	smallAnswer = 8 << 10
	// More than this of snapshots or of log is a bulk download, which takes a slow link seconds.
	bulkSnapshots, bulkLog = 64 << 10, 1 << 20
)

// A tableRun is consecutive tables of one lane, which are planned together.
type tableRun struct {
	tables []wantedTable
	ahead  chan planned // nil unless it is being planned before its turn, and has not been taken
}

type planned struct {
	answer route.Answer
	err    error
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
			p.answer, p.err = l.plan(ctx, run.tables, onlyChanges)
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
		s.workers.Go(func() {
			answer, err := l.plan(ctx, tables, onlyChanges)
			ahead <- planned{answer, err}
		})
	}
	return ctx, func() {
		cancel()
		for _, run := range runs {
			if run.ahead == nil {
				continue
			}
			p := <-run.ahead
			if p.err == nil {
				_ = p.answer.Close() // it has only been read
			}
		}
	}
}

func (l *lane) send(ctx context.Context, tables []wantedTable, p planned) error {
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
	defer answer.Close() //nolint:errcheck // it has only been read
	for _, end := range answer.Refused() {
		l.noteRefusal(end)
	}
	if snapshots, log := answer.Size(); snapshots+log > smallAnswer {
		defer l.ticket.Hold(l.reply.encoding.memory() + int64(min(snapshots, maxWrite)+min(log, bulkLog)))()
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

func (l *lane) plan(ctx context.Context, tables []wantedTable, onlyChanges bool) (route.Answer, error) {
	if err := l.grant.CheckExpiry(); err != nil {
		return nil, err
	}
	if l.err != nil {
		return nil, l.err
	}
	call := &pb.TablesCall{
		Shard: uint32(l.shard), HeadsOnly: l.request.HeadsOnly, OnlyChanges: onlyChanges, Live: l.request.Live, Encoding: l.encoding,
		Applied: l.applied,
		Tables:  make([]*pb.TableRequest, len(tables)), Numbers: make([]uint32, len(tables)),
	}
	for i, t := range tables {
		call.Tables[i], call.Numbers[i] = l.request.Tables[t.number], uint32(t.number)
	}
	answer, err := l.router.Tables(ctx, call, l.current)
	if err != nil {
		return nil, err
	}
	if snapshots, log := answer.Size(); snapshots > bulkSnapshots || log > bulkLog {
		if err := l.ticket.GoBulk(); err != nil {
			_ = answer.Close() // it has only been read
			return nil, err
		}
	}
	return answer, nil
}

func (s *session) refuseTable(n int, err error) error {
	end := &pb.TableEnd{Table: uint32(n), Error: wire.RefusalFor(err).Proto()}
	s.noteRefusal(end)
	return s.reply.frame(wire.TableEnd, end)
}

func (s *session) noteRefusal(end *pb.TableEnd) {
	table := s.request.Tables[end.Table]
	s.refusals.Add("table "+table.Region+"/"+table.Type, wire.ErrorOf(end.Error))
	if end.Error.GetCode() == wire.CodeOverloaded && s.budgets.Crowded() {
		s.reply.closeConnection()
	}
}
