package gateway

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A subscription is one table of a live reply. While it is in no audience, the reply knows its standpoint.
type subscription struct {
	reply  *liveReply
	feed   *feed
	number uint32
	size   int32 // of its request

	// The feed's mutex guards these.
	place    int32 // among the members
	audience *audience
}

// An audience is the subscriptions that will be at one standpoint once their replies have sent what is queued.
type audience struct {
	table   record.Table
	at      standpoint
	members []*subscription
}

// audiences are those of one shard. None is empty.
type audiences struct {
	byTable map[record.Table]map[standpoint]*audience
	// These may lack a change: all audiences of some tables, and some others.
	changed map[record.Table]bool
	due     map[*audience]bool
}

func newAudiences() audiences {
	return audiences{map[record.Table]map[standpoint]*audience{}, map[record.Table]bool{}, map[*audience]bool{}}
}

func (a *audience) add(s *subscription) {
	s.audience, s.place, a.members = a, int32(len(a.members)), append(a.members, s)
}

func (all audiences) join(s *subscription, table record.Table, at standpoint) {
	if all.byTable[table] == nil {
		all.byTable[table] = map[standpoint]*audience{}
	}
	a := all.byTable[table][at]
	if a == nil {
		a = &audience{table: table, at: at}
		all.byTable[table][at], all.due[a] = a, true // the table may have changed since the device's round
	}
	a.add(s)
}

func (all audiences) leave(s *subscription) {
	a := s.audience
	if a == nil {
		return
	}
	last := len(a.members) - 1
	moved := a.members[last]
	a.members[s.place], moved.place = moved, s.place
	a.members[last] = nil
	a.members, s.audience = a.members[:last], nil
	if last == 0 {
		all.remove(a)
	}
}

func (all audiences) remove(a *audience) {
	a.members = nil
	delete(all.due, a)
	delete(all.byTable[a.table], a.at)
	if len(all.byTable[a.table]) == 0 {
		delete(all.byTable, a.table)
	}
}

func (all audiences) markDue(table record.Table) {
	if all.byTable[table] != nil {
		all.changed[table] = true
	}
}

// takeDue returns those that may lack a change, but for the regions that are to wait.
func (all audiences) takeDue(waits func(region string) bool) (due []*audience) {
	for a := range all.due {
		if !waits(a.table.Region) {
			delete(all.due, a)
			if !all.changed[a.table] {
				due = append(due, a)
			}
		}
	}
	for table := range all.changed {
		if !waits(table.Region) {
			delete(all.changed, table)
			due = slices.AppendSeq(due, maps.Values(all.byTable[table]))
		}
	}
	return due
}

// dismiss leaves an audience's members to catch up by themselves.
func (all audiences) dismiss(a *audience) {
	for _, s := range a.members {
		s.audience = nil
		s.reply.fallBehind(lag{s, a.at})
	}
	all.remove(a)
}

// advance queues an update for an audience, which then joins any other that stands where it has got to. It adds the replies that
// have yet to be woken to unwoken.
func (all audiences) advance(a *audience, u *update, unwoken []*liveReply) []*liveReply {
	wide := len(a.members) >= wideAudience
	for i := len(a.members) - 1; i >= 0 && len(u.payload) > 0; i-- {
		if s := a.members[i]; s.reply.enqueue(delivery{u, s.number}, wide) {
			unwoken = append(unwoken, s.reply)
		} else {
			all.leave(s)
			s.reply.fallBehind(lag{s, a.at})
		}
	}
	others := all.byTable[a.table]
	switch ahead := others[u.next]; {
	case len(a.members) == 0 || ahead == a:
	case ahead == nil:
		delete(others, a.at)
		a.at, others[u.next] = u.next, a
	default:
		for _, s := range a.members {
			ahead.add(s)
		}
		all.remove(a)
	}
	return unwoken
}
