package stories

import (
	"fmt"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// world is one account of all that the app and the office cannot see. Its pointers are interned, so equal worlds compare equal.
type world struct {
	server
	// copies says, for each store and record, which of the id's versions the store's copy may be at.
	copies  [maxStores][ids][regions]set
	backups [maxBackups]*server
	began   [ids]int // the versions as the running sync began
}

const maxStores, maxBackups = 2, 3

// server is what a backup holds.
type server struct {
	now      [ids]*version
	outcomes [maxCalls]*outcome // nil for a call that it has not decided
}

// version is one id in all regions, between two of its changes.
type version struct {
	previous *version
	index    int
	cells    [regions]cell
	holds    set // the calls that have applied to it
}

// cell is one id in one region. With a record's identity and no content, it is what that record has left behind as it moved.
type cell struct {
	content  content
	identity identity
	next     region // where it went from here
	moved    bool   // it has come here by a move that no restore has undone
}

// identity tells apart the records that have had an id. Zero is none.
type identity int

// outcome is what has become of a call on the server.
type outcome struct {
	failures   string        // the codes that its edits may fail with, apart from "aborted"; empty if it has applied
	conflicts  string        // one to a line
	region     region        // where it was decided
	identities [ids]identity // of the records that it met
}

func (o *outcome) applied() bool { return o != nil && o.failures == "" }
func (o *outcome) failed() bool  { return o != nil && o.failures != "" }

func (v *version) at(index int) *version {
	for v.index > index {
		v = v.previous
	}
	return v
}

// find returns the region of a record, or anywhere if it has been deleted.
func (v *version) find(who identity) region {
	return region(slices.IndexFunc(v.cells[:], func(c cell) bool { return c.identity == who && c.content.exists() }))
}

// leadsTo returns the region in which an edit finds its record, which is its own unless a record that has left it still exists.
func (v *version) leadsTo(r region) region {
	if to := v.find(v.cells[r].identity); to != anywhere {
		return to
	}
	return r
}

// owner returns the record that has the id in a region, also if it has moved on.
func (v *version) owner(r region) identity {
	if v.find(v.cells[r].identity) == anywhere {
		return 0
	}
	return v.cells[r].identity
}

// store gives a region's record new content. A new record gets the identity fresh.
func (v *version) store(r region, c content, fresh identity) {
	switch {
	case !c.exists():
		v.cells[r] = cell{}
	case !v.cells[r].content.exists():
		v.cells[r] = cell{content: c, identity: fresh}
	default:
		v.cells[r].content = c
	}
}

func (v *version) move(from, to region) {
	v.cells[to], v.cells[from] = v.cells[from], cell{identity: v.cells[from].identity, next: to}
	v.cells[to].moved = true
}

// advance makes next the id's latest version.
func (m *model) advance(s *server, i id, next version) {
	next.previous, next.index = s.now[i], s.now[i].index+1
	s.now[i] = intern(m.versions, next)
}

func intern[T comparable](table map[T]*T, value T) *T {
	p := table[value]
	if p == nil {
		p = new(value)
		table[value] = p
	}
	return p
}

// decide has the server decide a call.
func (m *model) decide(s server, q *queue, c *call, f fates, ch *choices) server {
	starts := m.startsIn(&s, c)
	from := starts[ch.among(len(starts))]
	o := outcome{region: s.now[c.edits[0].id].leadsTo(from)}
	var failures, conflicts []string
	for _, e := range c.edits {
		o.identities[e.id] = s.now[e.id].owner(from)
		// "If others have moved all of a call's records to one region, the library sends the call there."
		if s.now[e.id].leadsTo(from) != o.region || e.op == client.OpMove && o.region != e.to {
			o.region = from
		}
	}
	for _, start := range distinct([]region{from, q.listedIn[c.number]}) {
		if at := s.partsAt(c, start); at != anywhere && at != o.region && ch.either() {
			o.region = at
		}
	}
	if (m.mayHaveLostTrack(s, c) || o.region != from && (m.recreates(c, f) || slices.ContainsFunc(c.edits, (*edit).staysPut))) && ch.either() {
		failures = []string{"moved", "deleted"}
	}
	var next [ids]version
	for i, v := range s.now {
		next[i] = *v
	}
	repeated, onlySums, left := m.repeated(&s, c, ch)
	if repeated && !onlySums {
		failures = addNew(failures, "repeated")
	}
	for _, e := range c.edits {
		v := &next[e.id]
		rest := *e
		if part, counted := left[e]; counted && onlySums && part == (values{}) {
			continue
		} else if part != (values{}) {
			rest.values = part
			if e.startsAnew() { // a call is "impossible if that would spoil a sum"
				failures = addNew(failures, "impossible")
			}
		}
		if may, must := m.meetsStranger(&s, e); may && ch.allowed(true, !must) {
			if e.op != client.OpDelete || len(c.edits) > 1 {
				failures = addNew(failures, "deleted")
			}
			continue
		}
		if s.now[e.id].leadsTo(o.region) != o.region {
			failures = addNew(failures, "moved")
			continue
		}
		r := merge(&rest, v.cells[o.region].content, m.expects(e, f), true, ch)
		// "An add or an append that Resolve makes again counts once"
		if e.grows() && c.retries&v.holds != 0 && (r.failure == "" || ch.either()) {
			continue
		}
		if r.failure == "" && e.op == client.OpMove && o.region != e.to {
			r.failure = refusesMove(v, o.region, e.to)
		}
		if r.failure != "" {
			failures = addNew(failures, r.failure)
			continue
		}
		// The value that the office has set since a restore may hold an add or an append already.
		for s, value := range e.values.each() {
			if before := v.cells[o.region].content; e.grows() && s != place && m.setSinceRestore[e.id].has(int(s)) && before[s] != e.seen[s] && ch.either() {
				r.record[s], r.kept[s], r.removed[s] = before[s], value, ""
			}
		}
		r.omit(q.lost(e), v.cells[o.region].content, e, ch)
		was := s.now[e.id].cells[o.region]
		v.store(o.region, r.record, identity(c.number+1))
		if was.content.exists() && r.record.exists() {
			v.cells[o.region].identity = was.identity // a call counts by its net effect
		}
		if e.op == client.OpMove && o.region != e.to {
			v.move(o.region, e.to)
		}
		for code, lost := range map[string]values{"overwrote": r.overwrote, "kept_server": r.kept, "removed": r.removed} {
			if lost != (values{}) {
				conflicts = append(conflicts, conflictLine(code, e.id, lost))
			}
		}
	}
	for _, e := range c.edits {
		if record := next[e.id].cells[o.region].content; record[bad] != "" {
			failures = addNew(failures, "rule")
		}
	}
	o.failures = strings.Join(failures, " ")
	if o.failures == "" {
		slices.Sort(conflicts)
		o.conflicts = strings.Join(conflicts, "")
		for i := range id(ids) {
			if c.touches(i) {
				next[i].holds |= one(c.number)
				m.advance(&s, i, next[i])
			}
		}
	}
	s.outcomes[c.number] = intern(m.outcomes, o)
	return s
}

// meetsStranger reports whether an edit's record may have, and whether it has, been deleted and left its id to one that has moved:
// "It never reaches another record that has taken the id".
func (m *model) meetsStranger(s *server, e *edit) (may, must bool) {
	now := s.now[e.id]
	owner, moved, succeeded := now.owner(e.region), false, false
	for v := now; v != nil && owner != 0; v = v.previous {
		elsewhere := func(who identity) bool { return v.find(who) != anywhere && v.find(who) != e.region }
		moved = moved || elsewhere(owner)
		// A restore may have taken the edit's record away again, and brought back the one whose id it had taken.
		succeeded = succeeded || e.call.restoresHeard < m.restores && slices.ContainsFunc(e.bases, func(b base) bool { return b.who != owner && v.cells[e.region].identity == b.who && elsewhere(b.who) })
	}
	may = moved && e.seen.exists() && slices.ContainsFunc(e.bases, func(b base) bool { return b.who != owner })
	unsure := func(b base) bool { return b.who == owner || m.isOwn(s, e, b, owner) }
	succeeded = succeeded && e.seen.exists()
	return may || succeeded, (succeeded || may && now.cells[now.find(owner)].moved) && !slices.ContainsFunc(e.bases, unsure)
}

// isOwn reports whether one of the calls that an edit's author saw has made a record or applied to it, so that it is the edit's too.
func (m *model) isOwn(s *server, e *edit, b base, who identity) bool {
	for n := range m.touching((b.laid|b.holds)&e.call.after, e.id).each() {
		if o := s.outcomes[n]; o.applied() && (o.identities[e.id] == who || identity(n+1) == who) {
			return true
		}
	}
	return slices.ContainsFunc(e.call.edits[:slices.Index(e.call.edits, e)], func(o *edit) bool { return o.id == e.id && o.creates() }) && !b.content.exists()
}

// startsIn returns the regions in which a call may look for its records. If its own has no trace of them, since they have been deleted
// or a restore has undone their move, it may go with the earlier calls that its author saw: "a sync takes the edit along".
func (m *model) startsIn(s *server, c *call) []region {
	starts := []region{c.region}
	for _, e := range c.edits {
		if s.now[e.id].owner(c.region) != 0 {
			continue
		}
		for _, b := range e.bases {
			for n := range m.touching((b.laid|b.holds)&c.after, e.id).each() {
				if earlier := m.calls[n]; s.mayHaveFollowed(earlier) && e.seen.exists() {
					starts = addNew(starts, earlier.region)
					if o := s.outcomes[n]; o != nil {
						starts = addNew(starts, o.region)
					}
				}
			}
		}
	}
	return starts
}

func conflictLine(code string, i id, lost values) string {
	return fmt.Sprintf("%s %v {%v}\n", code, i, lost)
}

func refusesMove(v *version, from, to region) string {
	if owner := v.owner(to); owner != 0 && owner != v.cells[from].identity {
		return "id_taken"
	}
	if v.cells[from].content[pinned] != "" {
		return "rule"
	}
	return ""
}

// mayHaveLostTrack reports whether a call may have been told that its record has moved, and that record no longer is where this leads.
// Such a call fails, since "it never reaches another record that has taken the id".
func (m *model) mayHaveLostTrack(s server, c *call) bool {
	for _, e := range c.edits {
		now := s.now[e.id]
		for v := now; v != nil; v = v.previous {
			if v.index < c.since[e.id] && e.op != client.OpMove || v.leadsTo(c.region) == c.region || v.holds.has(c.number) || m.awaitsArrival(v, e) {
				continue
			}
			if now.owner(c.region) != v.owner(c.region) {
				return v.index >= c.since[e.id]
			}
			// "A move does not follow a rival's move to somewhere else", even if that leads on to its target, or back.
			if e.op == client.OpMove && (v.leadsTo(c.region) != e.to && now.leadsTo(c.region) != c.region || v.index >= c.since[e.id] && now.leadsTo(c.region) == c.region) {
				return true
			}
		}
	}
	return false
}

// partsAt returns the region as far as which a call's records have gone "by the same route" from one, or anywhere if that is all the way.
func (s *server) partsAt(c *call, at region) region {
	for range regions {
		var next []region
		for _, e := range c.edits {
			if v := s.now[e.id]; v.leadsTo(at) == at {
				next = addNew(next, at)
			} else {
				next = addNew(next, v.cells[at].next)
			}
		}
		if len(next) > 1 {
			return at
		}
		at = next[0]
	}
	return anywhere
}

// recreates reports whether a call creates a record behind a delete that has failed. It has counted on the id being free, so it need not follow.
func (m *model) recreates(c *call, f fates) bool {
	for n := range (c.after & (f.failed | f.unsure)).each() {
		if c.recreates(m.calls[n]) {
			return true
		}
	}
	return false
}

// awaitsArrival reports whether an edit waits for an earlier move of its record into its region.
func (m *model) awaitsArrival(v *version, e *edit) bool {
	for n := range (e.call.after &^ v.holds).each() {
		if move := m.calls[n].edits[0]; move.op == client.OpMove && move.id == e.id && move.to == e.region {
			return true
		}
	}
	return false
}

// sameRecord reports whether a later edit is of the record that an earlier one touches, "also if it moves".
func (s *server) sameRecord(earlier, later *edit) bool {
	if earlier.id != later.id {
		return false
	}
	if earlier.region == later.region || earlier.op == client.OpMove && earlier.to == later.region {
		return true
	}
	v := s.now[later.id]
	who := v.owner(earlier.region)
	if o := s.outcomes[earlier.call.number]; o != nil {
		who = o.identities[later.id]
	}
	return who != 0 && who == v.owner(later.region)
}

// repeats reports whether a call makes one again that has applied after all.
func (s *server) repeats(c *call) bool {
	for n := range c.retries.each() {
		if s.outcomes[n].applied() {
			return true
		}
	}
	return false
}

// hasLeft reports whether a record with an id has been away from a call's region at any time since the call was made.
func (s *server) hasLeft(c *call, i id) bool {
	for v := s.now[i]; v != nil && v.index >= c.since[i]; v = v.previous {
		if v.leadsTo(c.region) != c.region {
			return true
		}
	}
	return false
}

// mayHaveFollowed is hasLeft for any of a call's records.
func (s *server) mayHaveFollowed(c *call) bool {
	return slices.ContainsFunc(c.edits, func(e *edit) bool { return s.hasLeft(c, e.id) })
}

// touched returns the records that an edit may count as touching: the one that its author saw, and those that its name has led to since.
func (s *server) touched(e *edit) (records []identity) {
	for _, b := range e.bases {
		records = addNew(records, b.who)
	}
	for v := s.now[e.id]; v != nil && v.index >= e.call.since[e.id]; v = v.previous {
		records = addNew(records, v.owner(e.region))
	}
	return slices.DeleteFunc(records, func(who identity) bool { return who == 0 })
}

// mayFollow reports whether a call may touch a record that an earlier one guards.
func (s *server) mayFollow(earlier, later *call) bool {
	for _, guard := range earlier.edits {
		for _, e := range later.edits {
			if guard.guards() && guard.id == e.id && slices.ContainsFunc(s.touched(guard), func(who identity) bool { return slices.Contains(s.touched(e), who) }) {
				return true
			}
		}
	}
	return false
}

// follows reports whether a call touches the record of one of an earlier call's edits, of those that counts accepts.
func (s *server) follows(earlier, later *call, counts func(*edit) bool) bool {
	for _, a := range earlier.edits {
		for _, b := range later.edits {
			if counts(a) && s.sameRecord(a, b) {
				return true
			}
		}
	}
	return false
}
