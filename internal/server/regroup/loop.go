package regroup

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	roundEvery = time.Second
	// A node examines at most this many tables in a round. Every replica compacts each table that changes, so the
	// second number is what keeps a fresh cluster from regrouping at the expense of its syncs.
	limitLooksPerRound = 256
	needLooksPerRound  = 8
	// While an import writes this much to a table, its groups may grow to bulkGrowth times their limit. Splitting each
	// as it passes the limit would have every replica compact the same records again and again.
	bulkBytesPerRound = 1 << 20
	bulkGrowth        = 8
	lookTimeout       = 5 * time.Minute
)

// keepLimits is one round of following the writes: it splits groups that are too large or hot, and merges what has cooled.
func (s *Service) keepLimits(ctx context.Context) {
	policy, err := s.policy()
	if err != nil {
		slog.Error("regrouping has stopped", "cause", err)
		return
	}
	var due []record.Table
	for shard, state := range s.states {
		written, err := s.shards.TakeWritten(shard)
		if err != nil {
			slog.Error("cannot follow a shard's writes", "shard", shard, "cause", err)
		}
		if !s.shards.Leading(shard) {
			state.activity.follow(written)
			continue
		}
		s.mendBoundaries(ctx, state)
		for name, written := range state.activity.take(written, s.now()) {
			if urgent, err := s.track(name, written, policy); urgent || err != nil {
				due = append(due, name)
			}
		}
		if !policy.Frozen {
			due = append(due, state.activity.sweep(s.now(), min(policy.Settle/4, rateWindow))...)
		}
	}
	now := min(len(due), limitLooksPerRound)
	if policy.Frozen {
		now = 0
	}
	for _, name := range due[now:] {
		s.stateOf(name).activity.postpone(name)
	}
	s.look(ctx, due[:now], limitsOnly)
}

// track notes a write to a table, and reports whether a group is past a limit.
func (s *Service) track(name record.Table, written uint64, policy Policy) (urgent bool, err error) {
	groups, err := s.shards.Groups(name)
	if err != nil {
		return false, err
	}
	state := s.stateOf(name)
	if state.activity.note(name, groups, float64(written), s.now()) {
		state.evidence.reopen(name)
	}
	v, err := s.viewOf(name, groups)
	if err != nil {
		return false, err
	}
	spare, waits := false, false
	for i := range groups {
		if v.pastLimit(i, policy) {
			filling := written >= bulkBytesPerRound && v.filling(i)
			urgent, waits = urgent || !filling, waits || filling
		}
		spare = spare || v.spare(i)
	}
	if waits {
		state.activity.postpone(name)
	}
	if spare {
		state.activity.reviewBy(name, v.at.Add(policy.Settle))
	}
	return urgent, nil
}

// filling reports whether a group's writes mostly add to it, and it has room to go on.
func (v *tableView) filling(group int) bool {
	return v.rates[group].rewritten <= v.rates[group].written/4 && v.table[group].RawBytes < bulkGrowth*v.model.RawBytes
}

// followNeeds is one round of following the syncs: it examines a few of the tables that may be serving them badly.
func (s *Service) followNeeds(ctx context.Context) {
	if policy, err := s.policy(); err != nil || policy.Frozen {
		return
	}
	var due []record.Table
	for found := true; found && len(due) < needLooksPerRound; {
		found = false
		for shard, state := range s.states {
			if len(due) < needLooksPerRound && s.shards.Leading(shard) {
				if name, ok := state.evidence.nextDue(); ok {
					due, found = append(due, name), true
				}
			}
		}
	}
	s.look(ctx, due, needsToo)
}

// look examines tables and changes those that are worth it. One that fails, or is frozen, is tried again later.
func (s *Service) look(ctx context.Context, names []record.Table, how depth) {
	if len(names) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	// A pin or a freeze that has been acknowledged must hold here too.
	stale := s.settings.Refresh(ctx)
	var looking errgroup.Group
	looking.SetLimit(32)
	for _, name := range names {
		looking.Go(func() error {
			done, err := false, stale
			if err == nil {
				done, err = s.examine(ctx, name, how)
			}
			switch state := s.stateOf(name); {
			case done:
			case how == limitsOnly:
				state.activity.postpone(name)
			default:
				state.evidence.reopen(name)
			}
			return err
		})
	}
	err := looking.Wait()
	if err != nil && ctx.Err() != context.Canceled {
		slog.Warn("regrouping failed, and will be tried again", "cause", err)
	}
}

func (s *Service) examine(ctx context.Context, name record.Table, how depth) (done bool, err error) {
	policy, err := s.policy()
	if err != nil || policy.Frozen {
		return false, err
	}
	v, err := s.tableView(name)
	if err != nil {
		return false, err
	}
	advice, sample, err := v.advise(ctx, policy, how)
	if err != nil {
		return false, err
	}
	if advice.Worthwhile() {
		if err := s.apply(ctx, Change{Table: name, Cuts: advice.Cuts, Joins: advice.Joins}); err != nil {
			return false, err
		}
	}
	if how != limitsOnly {
		v.state.evidence.conclude(name, sample, v.at)
	}
	// New groups that are too young to merge, or whose write rate is still high, are examined again, even if nothing more is written.
	for i := range v.table {
		if v.spare(i) && (v.table[i].KeepLow || v.table[i-1].Rate+v.table[i].Rate > s.model.HotRate/4) {
			v.state.activity.reviewBy(name, v.at.Add(policy.Settle))
		}
	}
	return true, nil
}
