package stories

import (
	"cmp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// This file is what reads show: "the needed records with pending edits applied".

// places holds some of the places p, q and r, in each region.
type places [regions]set

const (
	placeNames     = "pqr"
	everywhere set = 1<<len(placeNames) - 1
)

func (p places) cover(r region, c content) bool {
	at := strings.Index(placeNames, c[place])
	return c.exists() && (p[r] == everywhere || at >= 0 && p[r].has(at))
}

// view is all that the app knows of a store.
type view struct {
	queue
	store     int
	inherited set // the calls that another copy of the store may have sent
	needs     places
	whole     places // needed ever since a complete sync
	records   table
	states    [ids][regions]client.State

	laidIn [regions]set // while one id is judged, the calls that its record in each region can be seen to have
}

// showing is one way to show a record of the copy.
type showing struct {
	from    region
	version int
	base
	held    bool
	region  region
	content content
}

// allShowings returns the ways in which an id's records may be shown. Until both tables of a move have come, the copy has its record twice.
// "A sync takes the edit along", so the call is then on one of the two, and need not be on the other.
func (m *model) allShowings(w *world, v *view, i id) []showing {
	gather := func(v *view) (all []showing) {
		for r := range region(regions) {
			all = append(all, m.showings(w, v, ref{r, i})...)
		}
		return all
	}
	all, moved := gather(v), *v
	for _, s := range all {
		// A row that the calls have deleted has them too.
		if (s.content.exists() || s.base.content.exists()) && s.content == v.records[i][s.region] && v.shows(i, s.region) {
			moved.laidIn[s.region] |= m.movedWith(w, s, i)
		}
	}
	if moved.laidIn == v.laidIn {
		return all
	}
	return gather(&moved)
}

// movedWith returns a showing's calls that were made on its record, if that has been moved since.
func (m *model) movedWith(w *world, s showing, i id) (calls set) {
	for n := range m.touching(s.laid|s.holds, i).each() {
		madeOnIt := func(e *edit) bool { return e.id == i && slices.Contains(w.touched(e), s.who) }
		if c := m.calls[n]; w.hasLeft(c, i) && slices.ContainsFunc(c.edits, madeOnIt) {
			calls |= one(n)
		}
	}
	return calls
}

// showings returns the ways in which the copy's record in a region may be shown.
func (m *model) showings(w *world, v *view, at ref) (all []showing) {
	f := v.knownFates()
	lay := func(ways []showing, calls set) []showing {
		for n := range m.touching(calls, at.id).each() {
			ways = spread(ways, func(s showing, ch *choices) showing { return m.show(w, v, at.id, s, m.calls[n], f, ch) })
		}
		return ways
	}
	for index := range w.copies[v.store][at.id][at.region].each() {
		source := w.now[at.id].at(index)
		cell := source.cells[at.region]
		ways := []showing{{at.region, index, base{content: cell.content, who: cell.identity, holds: source.holds}, true, at.region, cell.content}}
		// Outside the places that have been downloaded, the store may hold no group, and so know nothing of what has applied there.
		if !v.whole.cover(at.region, cell.content) && v.whole[at.region] != everywhere {
			ways = append(ways, showing{from: at.region, version: index, region: at.region})
		}
		// The receipt of a call that has been withdrawn since may have said that the record has left.
		if m.touching(v.withdrawn, at.id) != 0 && w.now[at.id].leadsTo(at.region) != at.region {
			ways = append(ways, showing{from: at.region, version: index, region: at.region})
		}
		all = append(all, lay(ways, v.live())...)
	}
	// A move leaves room for another record.
	for n := range v.live().each() {
		if e := m.calls[n].edits[0]; e.op == client.OpMove && e.ref == at {
			all = append(all, lay([]showing{{from: anywhere, region: at.region}}, v.live()&^(one(n+1)-1))...)
		}
	}
	return all
}

// show lays a call over a record, if reads do.
func (m *model) show(w *world, v *view, i id, s showing, c *call, f fates, ch *choices) showing {
	n, o := c.number, w.outcomes[c.number]
	// A call shows where it was made, and where the tablet knows that it has followed its record. It may show wherever else that record is.
	must := v.listedIn[n] == s.region
	if v.saved.has(n) && (o != nil || w.hasLeft(c, i)) { // it may have followed its record since it was listed
		must = o != nil && o.region == s.region
	}
	may := must || c.region == s.region || slices.Contains(m.startsIn(&w.server, c), s.region) || m.mayConcern(w, c, i, s)
	must = must || c.region == s.region && s.content.exists() && !v.shows(i, s.region)
	// A move that a rival has made too has no more to do.
	needless := c.edits[0].op == client.OpMove && v.listedIn[n] == c.edits[0].to && s.region != c.edits[0].to
	if o.failed() || needless || c.retries&s.holds != 0 || !s.content.exists() && (v.saved.has(n) && !s.held || w.now[i].leadsTo(s.region) != s.region || v.shows(i, s.region) && (w.hasLeft(c, i) || len(m.startsIn(&w.server, c)) > 1)) {
		must = false
	}
	// "A sync takes the edit along to wherever others have moved the record."
	first := c.edits[slices.IndexFunc(c.edits, func(e *edit) bool { return e.id == i })]
	stranger := s.base.content.exists() && first.seen.exists() && !slices.Contains(w.touched(first), s.who)
	unmoved := (m.restored & v.unsaved).has(n) && v.listedIn[n] == s.region && s.version > c.since[i] && w.now[i].at(s.version).leadsTo(c.region) == c.region
	if c.region != s.region && s.from == s.region && !s.holds.has(n) && (stranger || unmoved) {
		// So not to "another record that has taken the id", nor to where a restore has undone that move.
		may, must = may && !v.synced.has(n) || slices.Contains(m.startsIn(&w.server, c), s.region), false
	}
	saw := first.seen.exists() && !slices.ContainsFunc(first.bases, func(b base) bool { return b.who != s.who || !b.content.exists() })
	// The record that a call makes behind a delete is another, wherever the deleted one has gone.
	if saw && c.region != s.region && s.from == s.region && v.listedIn[n] == c.region && o == nil {
		remade := func(b base) bool { return m.remade(first, b, s.laid) }
		if ch.allowed(slices.ContainsFunc(first.bases, remade), slices.ContainsFunc(first.bases, func(b base) bool { return !remade(b) })) {
			return s
		}
	}
	found := s.base.content.exists() && saw && s.who == w.now[i].at(s.version).owner(c.region) && !v.shows(i, s.region) && !m.awaitsArrival(w.now[i], first)
	must = must || found && (v.unsaved&v.synced).has(n) && o == nil && c.edits[0].op != client.OpMove && c.retries&s.holds == 0 && s.content.exists()
	for r, calls := range v.laidIn {
		must = must && (region(r) == s.region || !calls.has(n))
	}
	// A call that another copy of the store has saved is still unsaved in this one.
	unaware := (v.inherited & v.unsaved).has(n)
	if !ch.allowed(may && (!s.holds.has(n) || unaware), !must || s.holds.has(n)) {
		return s
	}
	before := s
	for _, e := range c.edits {
		beneath := s.content
		switch {
		case e.id != i:
		case e.grows() && m.counts(w, s, e, v, ch):
			if s.content.exists() && ch.either() {
				s.content[place] = cmp.Or(e.values[place], s.content[place])
			}
		case e.op != client.OpMove:
			s.content = m.layOne(e, s.content, f, ch)
		case s.content.exists() && s.region == e.region && m.staysInView(w, v, e, ch):
		case s.content.exists() && (s.region == e.region || s.region == e.to):
			s.content, s.region = m.layOne(e, s.content, f, ch), e.to
		case s.region == e.region && ch.either():
			// Its record has gone, and until the server has refused it, it shows that as it was, with or without the edits before it.
			saw := m.lastKnown(w, v, e, f)
			last := saw[ch.among(len(saw))]
			s.base, s.content, s.region = last.base, e.alone(last.content), e.to
		}
		s.content = withoutLost(s.content, beneath, v.lostBy(e))
	}
	// A call that may or may not be laid, and changes nothing, would only double the ways.
	if changed := s != before; !s.holds.has(n) && (changed || must && (s.content.exists() || s.base.content.exists())) {
		s.laid |= one(n)
	}
	return s
}

// staysInView reports whether a pending move leaves its record in its source, since it "would hide unsaved edits" on the target's own row.
// The only choice is the version that the copy of the target is at.
func (m *model) staysInView(w *world, v *view, move *edit, ch *choices) bool {
	edited := false
	for n := range m.touching(move.call.after&v.unsaved&^v.everSaved, move.id).each() {
		for _, e := range m.calls[n].edits {
			if e.ref == (ref{move.to, move.id}) {
				edited = e.op != client.OpMove && e.op != client.OpDelete
			}
		}
	}
	hasRow, lacksRow := false, false
	for index := range w.copies[v.store][move.id][move.to].each() {
		row := w.now[move.id].at(index).cells[move.to].content
		hasRow, lacksRow = hasRow || row.exists(), lacksRow || !v.whole.cover(move.to, row)
	}
	return edited && v.unsaved.has(move.call.number) && ch.allowed(hasRow, lacksRow)
}

// remade reports whether an edit on this base is of a record that a call has created after one of these had deleted the last.
func (m *model) remade(e *edit, b base, laid set) bool {
	deleted := false
	for n := range m.touching(e.call.after, e.id).each() {
		has := func(is func(*edit) bool) bool {
			return b.laid.has(n) && slices.ContainsFunc(m.calls[n].edits, func(o *edit) bool { return o.ref == e.ref && is(o) })
		}
		if deleted && !laid.has(n) && has((*edit).creates) {
			return true
		}
		deleted = deleted || laid.has(n) && has(func(o *edit) bool { return o.op == client.OpDelete })
	}
	return false
}

// withoutLost takes back the values that an edit has laid on a record, in the slots where a problem says that they did not apply.
func withoutLost(record, beneath content, lost set) content {
	for s := range lost.each() {
		if record.exists() {
			record[s] = beneath[s]
		}
	}
	return record
}

// counts reports whether a record has an add or an append in it already. An unsaved call that is laid over the copy may have replaced the sum.
func (m *model) counts(w *world, s showing, e *edit, v *view, ch *choices) bool {
	c := e.call
	field := number
	if e.op == client.OpAppend {
		field = list
	}
	replaced := !s.base.content.exists() || s.content[field] != s.base.content[field]
	laid := (c.after|one(c.number))&v.unsaved | s.laid
	for n := range laid.each() { // "A put gives the record its fields even if an earlier edit fails"
		onThisRow := s.laid.has(n) || s.holds.has(n) && w.outcomes[n].applied() && w.outcomes[n].identities[e.id] == s.who
		if onThisRow && slices.ContainsFunc(m.calls[n].edits, func(o *edit) bool { return o.id == e.id && o.op == client.OpPut }) {
			laid |= m.calls[n].after & v.dropped()
		}
	}
	for n := range laid.each() {
		replaced = replaced || slices.ContainsFunc(m.calls[n].edits, func(o *edit) bool {
			return o.id == e.id && o.sets().has(int(field))
		})
	}
	first := s.holds&(c.retries|one(c.number)) != 0
	beneath := s.laid
	for n := range s.holds.each() {
		if !m.isNamesakes(w, m.calls[n], e.id, s) {
			beneath |= one(n)
		}
		// The call may have failed on another copy of the store, which has then made it again, or set its sum by a put.
		first = first || m.calls[n].retries.has(c.number) || m.carries(m.calls[n], e, one(c.number)).must
	}
	return m.hasCounted(e, beneath) || ch.allowed(first, replaced || s.holds&(c.retries|one(c.number)) == 0)
}

// isNamesakes reports whether a call has applied to another record with the id. Once a restore has undone it, that is the one which its author saw.
func (m *model) isNamesakes(w *world, c *call, i id, s showing) bool {
	if o := w.outcomes[c.number]; o.applied() {
		return o.identities[i] != s.who && identity(c.number+1) != s.who && o.region != s.from
	}
	return c.region != s.from && identity(c.number+1) != s.who && !slices.ContainsFunc(c.edits, func(e *edit) bool { return e.id == i && slices.Contains(w.touched(e), s.who) })
}

// shows reports whether an id is shown in a region other than this one.
func (v *view) shows(i id, except region) bool {
	for r, c := range v.records[i] {
		if region(r) != except && c.exists() {
			return true
		}
	}
	return false
}

// mayConcern reports whether a record has ever had the id in a call's region, or the one that had has come to where none is shown.
func (m *model) mayConcern(w *world, c *call, i id, s showing) bool {
	for v := w.now[i]; v != nil; v = v.previous {
		if s.who != 0 && v.cells[c.region].identity == s.who || (s.who == 0 || s.holds.has(c.number)) && v.leadsTo(c.region) == s.region {
			return true
		}
	}
	return false
}

// judgeView checks what reads show, and narrows down the versions that the copy may be at.
func (m *model) judgeView(w *world, v *view) *Failure {
	for i := range id(ids) {
		all := m.allShowings(w, v, i)
		for r := range region(regions) {
			if f := m.judgeRecord(w, v, ref{r, i}, all); f != nil {
				return f
			}
		}
		var sources [regions][]showing // of what is shown in each region
		for _, s := range all {
			if s.content.exists() && s.content == v.records[i][s.region] {
				sources[s.region] = append(sources[s.region], s)
			}
		}
		for r := range region(regions) {
			var versions set
			for _, s := range all {
				if s.from == r && v.fits(i, s, sources[s.region]) {
					versions |= one(s.version)
				}
			}
			if versions == 0 {
				return failf("view-missing", "%v is not shown, and should be %s", ref{r, i}, describe(all, func(s showing) bool { return s.from == r }))
			}
			w.copies[v.store][i][r] = versions
		}
	}
	return nil
}

// fits reports whether a showing agrees with the reads. "A pending move shows its record in the target", and so hides another there.
// It leaves the target's own row in view only if that is the same record.
func (v *view) fits(i id, s showing, rivals []showing) bool {
	shown := v.records[i][s.region]
	if shown == s.content || !shown.exists() && !v.needs.cover(s.region, s.content) {
		return true
	}
	return slices.ContainsFunc(rivals, func(o showing) bool {
		return o.from != s.from && (o.from != o.region || o.who == s.who || !s.content.exists())
	})
}

// judgeRecord checks a record that is shown, and its state.
func (m *model) judgeRecord(w *world, v *view, at ref, all []showing) *Failure {
	shown, state := v.records[at.id][at.region], v.states[at.id][at.region]
	if !shown.exists() {
		return nil
	}
	// "A record with an unsaved edit is shown even outside the needs", and stays until the download with that edit.
	if !v.needs.cover(at.region, shown) && m.touching(v.live()&^v.settled, at.id) == 0 {
		return failf("view-unneeded", "%v is shown as %s, outside the needs", at, shown.show())
	}
	explained := false
	for _, s := range all {
		if s.region == at.region && s.content == shown {
			explained = true
			if m.mayBe(state, w, v, at, s) {
				return nil
			}
		}
	}
	if explained {
		return failf("state-"+string(state), "%v is shown as %s, which is right, but it cannot be %s", at, shown.show(), state)
	}
	return failf("view-"+string(state), "%v is shown as %s, %s, and should be %s", at, shown.show(), state, describe(all, func(s showing) bool { return s.region == at.region }))
}

// mayBe reports whether a record can have a state.
func (m *model) mayBe(state client.State, w *world, v *view, at ref, s showing) bool {
	var here set
	concerned := m.touching(v.live(), at.id)
	for n := range concerned.each() {
		// A call that has followed its record "never reaches another record that has taken the id".
		c := m.calls[n]
		reaches := func(e *edit) bool { return e.id == at.id && slices.Contains(w.touched(e), s.who) }
		stranger := c.region != at.region && s.who != 0 && !s.laid.has(n) && !slices.ContainsFunc(c.edits, reaches)
		if v.listedIn[n] == at.region && c.edits[0].op != client.OpMove && !stranger {
			here |= one(n)
		}
	}
	changed := s.content != s.base.content || s.region != s.from
	pending := here&v.unsaved&(s.laid|s.holds) != 0 || changed && s.laid&v.unsaved != 0
	problemHere, problemAnywhere := false, false
	for _, p := range v.problems {
		problemHere = problemHere || !p.resolved && p.edit.ref == at
		problemAnywhere = problemAnywhere || !p.resolved && p.edit.id == at.id
	}
	switch state {
	case client.Pending:
		return concerned&v.unsaved != 0
	case client.HasProblem:
		return problemAnywhere && !pending
	case client.Saved:
		return concerned&v.saved&^v.settled != 0 && !pending && !problemHere
	}
	return state == client.Synced && !changed && !pending && !problemHere
}

func describe(all []showing, wanted func(showing) bool) string {
	var texts []string
	for _, s := range all {
		if wanted(s) {
			text := s.content.show()
			if s.region != s.from {
				text += " in " + s.region.String()
			}
			texts = addNew(texts, text)
		}
	}
	if len(texts) == 0 {
		return "nothing"
	}
	return strings.Join(texts, " or ")
}

// bases returns the ways in which reads may have come to show what they do of a record.
func (m *model) bases(v *view, at ref) (bases []base) {
	shown := v.records[at.id][at.region]
	for i := range m.worlds {
		for _, s := range m.allShowings(&m.worlds[i], v, at.id) {
			switch {
			case s.region != at.region:
			case s.content == shown && (shown.exists() || s.laid != 0 || s.holds&v.live() != 0):
				bases = addNew(bases, s.base)
				if !shown.exists() && !v.needs.cover(s.region, s.base.content) {
					bases = addNew(bases, base{})
				}
			case !shown.exists() && !v.needs.cover(s.region, s.content):
				bases = addNew(bases, base{}) // "An edit has seen only what Get returns"
			}
		}
	}
	if len(bases) == 0 {
		return []base{{}}
	}
	return bases
}

// lastKnown returns what a store may last have known of the record of a move: any version since the one that its author saw.
// It is asked once for each of its own answers, so it keeps them.
func (m *model) lastKnown(w *world, v *view, e *edit, f fates) []showing {
	key := ghostKey{e, w.now[e.id], v.live(), f}
	if m.ghosts[key] == nil {
		m.ghosts[key] = m.findLastKnown(w, v, e, f)
	}
	return m.ghosts[key]
}

type ghostKey struct {
	move *edit
	now  *version
	live set
	fates
}

// maxGhosts turns a story that would take the model hours into a failure.
const maxGhosts = 5_000

func (m *model) findLastKnown(w *world, v *view, e *edit, f fates) (all []showing) {
	for _, b := range e.bases {
		for _, seen := range append([]content{e.seen}, m.expects(e, f).records...) {
			all = append(all, showing{base: b, content: seen})
		}
	}
	records := w.touched(e)
	for past, oldest := w.now[e.id], m.oldestSeen(e, w); past != nil && past.index >= oldest; past = past.previous {
		for _, cell := range past.cells {
			if !cell.content.exists() || !slices.Contains(records, cell.identity) {
				continue
			}
			ways := []showing{{base: base{content: cell.content, who: cell.identity, holds: past.holds}, content: cell.content}}
			for n := range m.touching(e.call.after&^past.holds, e.id).each() {
				ways = spread(ways, func(s showing, ch *choices) showing {
					if ch.allowed(!v.dropped().has(n), !v.live().has(n)) {
						s.content, s.laid = m.lay(m.calls[n].edits, e.id, s.content, f, ch), s.laid|one(n)
					}
					return s
				})
				if len(all)+len(ways) > maxGhosts {
					m.overrun = true
					return distinct(all)
				}
			}
			all = append(all, ways...)
		}
	}
	return distinct(all)
}

// oldestSeen returns the first version that can have lain beneath an edit as it was made.
func (m *model) oldestSeen(e *edit, w *world) (index int) {
	for v := w.now[e.id]; v != nil; v = v.previous {
		if slices.ContainsFunc(e.bases, func(b base) bool { return b.content == v.cells[e.region].content }) {
			index = v.index
		}
	}
	return index
}
