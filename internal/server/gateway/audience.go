package gateway

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A subscription is one table of a live reply. While it is in no audience, the reply knows its standpoint.
type subscription struct {
	reply  *liveReply
	feed   *feed
	number uint32
	size   int32  // of its request
	table  uint32 // its tableSum

	// The feed's mutex guards these.
	place    int32 // among the members
	audience *audience
}

// An audience is the subscriptions that will be at one standpoint once their replies have sent what is queued.
type audience struct {
	table   *followedTable
	place   int32 // among the table's
	due     bool  // it may lack a change
	at      standpoint
	members []*subscription
	first   [1]*subscription // their memory, while there is only one
}

// A followedTable is one that has audiences.
type followedTable struct {
	record.Table
	changed   bool // all its audiences may lack a change
	audiences []*audience
}

// audiences are those of one shard. None is empty, but the lists may name some that have gone.
type audiences struct {
	byTable map[record.Table]*followedTable
	// Most updates change only the versions that an audience holds, so it is found by the rest of its standpoint, and no map is touched.
	// Twins are those whose key another has, until they stand where that one does.
	byInterest map[standpoint]*audience
	twins      []*audience

	changed []*followedTable
	due     []*audience

	lastNeeds string // of the newest audience
}

func newAudiences() audiences {
	return audiences{byTable: map[record.Table]*followedTable{}, byInterest: map[standpoint]*audience{}}
}

func (a *audience) add(s *subscription) {
	s.audience, s.place, a.members = a, int32(len(a.members)), append(a.members, s)
	if cap(a.members) > 1 {
		a.first[0] = nil // or it would keep a reply that has left
	}
}

func (a *audience) gone() bool { return len(a.members) == 0 }

func (all *audiences) join(s *subscription, table record.Table, at standpoint) {
	alike := all.byInterest[at.interest()]
	if alike != nil && alike.at == at {
		alike.add(s)
		return
	}
	if alike != nil {
		all.twins = append(all.twins, alike) // those who come next will stand where the newcomer does
	}
	t := all.byTable[table]
	if t == nil {
		t = &followedTable{Table: table}
		all.byTable[table] = t
	}
	// Equal text is kept once: a device mostly needs the same of a region's tables, and a table's readers have the same models.
	all.lastNeeds = sameAs(all.lastNeeds, at.needs)
	at.needs = all.lastNeeds
	if len(t.audiences) > 0 {
		at.rest = sameAs(t.audiences[0].at.rest, at.rest)
	}
	a := &audience{table: t, place: int32(len(t.audiences)), at: at}
	a.members = a.first[:0]
	t.audiences, all.byInterest[at.interest()] = append(t.audiences, a), a
	a.add(s)
	all.markAudience(a) // the table may have changed since the device's round
}

// sameAs returns text, in the memory of other if that is equal.
func sameAs(other, text string) string {
	if text == other {
		return other
	}
	return text
}

func (all *audiences) leave(s *subscription) {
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

func (all *audiences) remove(a *audience) {
	all.unindex(a)
	t, last := a.table, len(a.table.audiences)-1
	moved := t.audiences[last]
	t.audiences[a.place], moved.place = moved, a.place
	t.audiences[last] = nil
	t.audiences, a.members = t.audiences[:last], nil
	if last == 0 {
		delete(all.byTable, t.Table)
	}
}

// unindex reports whether the audience was in byInterest, and so is no twin.
func (all *audiences) unindex(a *audience) bool {
	key := a.at.interest()
	indexed := all.byInterest[key] == a
	if indexed {
		delete(all.byInterest, key)
	}
	return indexed
}

func (all *audiences) markAudience(a *audience) {
	if !a.due {
		a.due, all.due = true, append(all.due, a)
	}
}

func (all *audiences) markDue(table record.Table) {
	if t := all.byTable[table]; t != nil && !t.changed {
		t.changed, all.changed = true, append(all.changed, t)
	}
}

// takeDue returns those that may lack a change, but for the regions that are to wait.
func (all *audiences) takeDue(waits func(region string) bool) (due []*audience) {
	all.due = slices.DeleteFunc(all.due, func(a *audience) bool {
		a.due = !a.gone() && !a.table.changed && waits(a.table.Region)
		if !a.due && !a.gone() && !a.table.changed {
			due = append(due, a)
		}
		return !a.due
	})
	all.changed = slices.DeleteFunc(all.changed, func(t *followedTable) bool {
		t.changed = waits(t.Region)
		if !t.changed {
			due = append(due, t.audiences...)
		}
		return !t.changed
	})
	return due
}

// dismiss leaves an audience's members to catch up by themselves.
func (all *audiences) dismiss(a *audience) {
	for _, s := range a.members {
		s.audience = nil
		s.reply.fallBehind(lag{s, a.at})
	}
	all.remove(a)
}

// advance queues an update for an audience. It adds the replies that have yet to be woken to unwoken.
func (all *audiences) advance(a *audience, u *update, unwoken []*liveReply) []*liveReply {
	wide := len(a.members) >= wideAudience
	for i := len(a.members) - 1; i >= 0 && len(u.payload) > 0; i-- {
		if s := a.members[i]; s.reply.enqueue(delivery{u, s.number}, wide) {
			unwoken = append(unwoken, s.reply)
		} else {
			all.leave(s)
			s.reply.fallBehind(lag{s, a.at})
		}
	}
	if u.next.interest() != a.at.interest() && all.unindex(a) {
		all.twins = append(all.twins, a)
	}
	a.at = u.next
	return unwoken
}

// mergeTwins joins the audiences that have come to one standpoint. No plan may be under way.
func (all *audiences) mergeTwins() {
	all.twins = slices.DeleteFunc(all.twins, func(twin *audience) bool {
		if twin.gone() {
			return true
		}
		key := twin.at.interest()
		switch other := all.byInterest[key]; {
		case other == nil:
			all.byInterest[key] = twin
		case other.at != twin.at:
			return false
		case len(other.members) < len(twin.members):
			all.byInterest[key] = twin
			all.merge(other, twin)
		default:
			all.merge(twin, other)
		}
		return true
	})
}

// merge need not pass on a mark: if either audience lacks no change, neither does.
func (all *audiences) merge(a, into *audience) {
	for _, s := range a.members {
		into.add(s)
	}
	all.remove(a)
}
