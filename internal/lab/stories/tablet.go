package stories

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/grouplog/grouplog/client"
)

// tablet is one store, and the app that has it open.
type tablet struct {
	*client.Client
	view
	path     string
	user     string
	numbers  map[int64]int // the model's numbers of the library's calls
	changes  <-chan []client.Table
	watched  bool        // Watch has been listening since the last reading, with the same needs
	unlisted set         // retries that have needed no sending, so that the app has not learned their numbers
	lastIn   [ids]region // where each id was last shown
	words    []string    // in the records of the last reading

	forms    [ids]*form
	changed  set  // the ids whose records a download may have changed
	warned   set  // those of which the app has dismissed a conflict that was on the tablet alone
	narrowed bool // it has not always needed everything, so any record may have come and gone

	restoresHeard int // how many there had been by its last complete sync
}

func (p *player) open(t *tablet) (err error) {
	if p.copied {
		t.inherited = t.all()
	}
	t.Client, err = client.Open(t.path, client.Config{
		Servers: []string{linkAddress}, TLS: p.stage.tabletTLS, Dial: p.link.dial, User: t.user,
		Token: func(context.Context, bool) (string, error) { return p.stage.tokens[t.user], nil },
	})
	if err == nil {
		t.changes, t.watched = t.Watch(context.Background()), false
		err = t.IndexText(recordType, searchedFields...)
	}
	return err
}

// copyTo returns a tablet with a copy of the store's files as they are, which is not open.
func (t *tablet) copyTo(path string) (*tablet, error) {
	c := *t
	c.Client, c.path, c.numbers, c.problems = nil, path, maps.Clone(t.numbers), slices.Clone(t.problems)
	for _, suffix := range []string{"", "-wal"} {
		content, err := os.ReadFile(t.path + suffix)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := os.WriteFile(path+suffix, content, 0o600); err != nil {
			return nil, err
		}
	}
	return &c, nil
}

// read brings the tablet's view up to date.
func (p *player) read(t *tablet) error {
	if err := errors.Join(p.readRecords(t), p.readProblems(t)); err != nil {
		return err
	}
	if err := p.readUnsaved(t); err != nil {
		return err
	}
	return p.readStatus(t)
}

// readStatus compares the counts, and holds the tablet to the needs that it calls ready.
func (p *player) readStatus(t *tablet) error {
	status, err := t.Status()
	if err != nil {
		return err
	}
	edits, problems := 0, 0
	for n := range t.unsaved.each() {
		edits += len(p.model.calls[n].edits)
	}
	for _, problem := range t.problems {
		if !problem.resolved {
			problems++
		}
	}
	if status.Unsaved != edits || status.Problems != problems || status.Repairs > 0 {
		return failf("status", "the status is %+v, and should have %d unsaved edits, %d problems and no repair", status, edits, problems)
	}
	for _, need := range status.Needs {
		if r := p.regionOf(need.Region); need.Ready {
			t.whole[r] |= t.needs[r]
		}
	}
	return nil
}

// announced returns the regions that Watch has named since it was last asked.
func (p *player) announced(t *tablet) (named set) {
	for {
		select {
		case tables := <-t.changes:
			for _, table := range tables {
				named |= one(int(p.regionOf(table.Region)))
			}
		case <-time.After(time.Microsecond):
			return named
		}
	}
}

// onlooker returns what the model reads records through. In a quiet story that is a copy of the store, which then knows of only the app's reads.
func (p *player) onlooker(t *tablet) (reader *client.Client, done func() error, err error) {
	if !slices.ContainsFunc(p.Story, func(s step) bool { return s.verb == "quiet" }) {
		return t.Client, func() error { return nil }, nil
	}
	dir, err := os.MkdirTemp(p.dir, "onlooker")
	if err != nil {
		return nil, nil, err
	}
	c, err := t.copyTo(filepath.Join(dir, "store"))
	if err == nil {
		err = p.open(c)
	}
	if err != nil {
		return nil, nil, err
	}
	return c.Client, func() error { return errors.Join(c.Close(), os.RemoveAll(dir)) }, nil
}

func (p *player) readRecords(t *tablet) (err error) {
	records, states, announced := t.records, t.states, p.announced(t)
	reader, done, err := p.onlooker(t)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, done()) }()
	t.records, t.states = table{}, [ids][regions]client.State{}
	var shown []client.Record
	for record, err := range reader.Select(context.Background(), "true") {
		if err != nil {
			return err
		}
		shown = append(shown, record)
		i, r := idOf(record.ID), p.regionOf(record.Region)
		if i < 0 {
			continue
		}
		if t.records[i][r].exists() {
			return failf("view-twice", "%v is shown twice", ref{r, i})
		}
		t.records[i][r], err = valuesOf(record.Fields, &record.Place)
		if err != nil {
			return err
		}
		t.states[i][r] = record.State
	}
	for i := range id(ids) {
		for r := range region(regions) {
			if t.records[i][r] == records[i][r] && t.states[i][r] == states[i][r] {
				continue
			}
			if p.syncing != nil {
				p.note("%v shows %s %s", ref{r, i}, t.records[i][r].show(), t.states[i][r])
			}
			if t.watched && !announced.has(int(r)) {
				return failf("watch", "%v has changed from %s %s, and Watch has not said so", ref{r, i}, records[i][r].show(), states[i][r])
			}
		}
		if r := t.shownIn(i); r != anywhere {
			t.lastIn[i] = r
		}
	}
	t.watched = true
	return t.search(reader, shown)
}

// shownIn returns the region in which an id is shown. Of two it prefers the one that has been edited, as a user would.
func (t *tablet) shownIn(i id) region {
	if t.records[i][t.lastIn[i]].exists() {
		return t.lastIn[i]
	}
	return region(slices.IndexFunc(t.records[i][:], content.exists))
}

// numberOf returns the model's number of a call, given the library's and one of its edits.
func (p *player) numberOf(t *tablet, call int64, e client.Edit) (int, bool) {
	for n := range p.model.touching(t.unlisted, idOf(e.ID)).each() {
		if _, known := t.numbers[call]; !known {
			t.numbers[call], t.unlisted = n, t.unlisted&^one(n)
		}
	}
	n, known := t.numbers[call]
	return n, known
}

func (p *player) readProblems(t *tablet) error {
	listed, err := t.Problems()
	if err != nil {
		return err
	}
	for _, old := range t.problems {
		i := slices.IndexFunc(listed, func(p client.Problem) bool { return p.ID == old.ID })
		switch {
		case old.resolved:
		case i < 0:
			return failf("problem-vanished", "the problem %s of %v is no longer listed", old.Code, p.model.calls[old.call])
		default:
			listed = slices.Delete(listed, i, i+1)
		}
	}
	for _, found := range listed {
		n, known := p.numberOf(t, found.Call, found.Edit)
		if !known {
			return failf("problem-unknown", "a problem names no call that was made: %+v", found)
		}
		e, err := p.modelEdit(found.Edit)
		lost, failure := valuesOf(found.Lost, found.LostPlace)
		if err != nil || failure != nil {
			return errors.Join(err, failure)
		}
		next := problem{Problem: found, call: n, edit: e, lost: lost}
		t.problems = append(t.problems, next)
		p.count("problem " + found.Code)
		for _, made := range p.model.calls[n].edits {
			made.repeated = made.repeated || found.Code == "repeated" && made.holds(&e, 0, false)
			made.lost |= t.lost(made)
			if found.Kind == client.Parked {
				made.parkedFor |= t.unsaved
			}
		}
		if next.applies() {
			p.model.forget()
			p.note("call %d meets %s %v {%v}", n+1, found.Code, e.ref, lost)
			continue
		}
		p.note("call %d is %s: %v", n+1, found.Code, &e)
		if found.Kind == client.Parked {
			t.parked |= one(n)
		} else {
			t.failed |= one(n)
		}
	}
	return nil
}

func (p *player) readUnsaved(t *tablet) error {
	calls, err := t.Unsaved()
	if err != nil {
		return err
	}
	live := t.live()
	t.unsaved, t.unsent = 0, 0
	for _, c := range calls {
		n, known := p.numberOf(t, c.ID, c.Edits[0])
		if !known || !live.has(n) || (t.failed | t.parked | t.withdrawn).has(n) {
			return failf("unsaved-unknown", "Unsaved lists a call that was not made, or has ended: %+v", c)
		}
		made := p.model.calls[n]
		var listed []*edit
		for _, e := range c.Edits {
			got, err := p.modelEdit(e)
			if err != nil {
				return err
			}
			listed = append(listed, &got)
		}
		holds := func(e, got *edit) bool { return e.holds(got, t.lost(e), p.model.restored.has(n)) }
		if c.Author != made.author || !slices.EqualFunc(made.edits, listed, holds) {
			return failf("unsaved-content", "Unsaved lists %v as %v, by %s", made, listed, c.Author)
		}
		t.unsaved |= one(n)
		t.listedIn[n] = p.regionOf(c.Edits[0].Region)
		if !c.Sent {
			t.unsent |= one(n)
		}
	}
	t.saved = live &^ t.unsaved &^ t.dropped() &^ t.parked
	t.settled &= t.saved
	t.everSaved |= t.saved
	return nil
}
