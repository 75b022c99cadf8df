package stories

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/grouplog/grouplog/client"
)

// tablet is one store, and the app that has it open.
type tablet struct {
	*client.Client
	view
	path    string
	user    string
	numbers map[int64]int // the model's numbers of the library's calls
	lastIn  [ids]region   // where each id was last shown
}

func (p *player) open(t *tablet) (err error) {
	if p.copied {
		t.inherited = t.all()
	}
	t.Client, err = client.Open(t.path, client.Config{
		Servers: []string{linkAddress}, TLS: p.stage.tabletTLS, Dial: p.link.dial, User: t.user,
		Token: func(context.Context, bool) (string, error) { return p.stage.tokens[t.user], nil },
	})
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
	return p.readUnsaved(t)
}

func (p *player) readRecords(t *tablet) error {
	records, states := t.records, t.states
	t.records, t.states = table{}, [ids][regions]client.State{}
	for record, err := range t.Select(context.Background(), "true") {
		if err != nil {
			return err
		}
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
			if p.syncing != nil && (t.records[i][r] != records[i][r] || t.states[i][r] != states[i][r]) {
				p.note("%v shows %s %s", ref{r, i}, t.records[i][r].show(), t.states[i][r])
			}
		}
		if r := t.shownIn(i); r != anywhere {
			t.lastIn[i] = r
		}
	}
	return nil
}

// shownIn returns the region in which an id is shown. Of two it prefers the one that has been edited, as a user would.
func (t *tablet) shownIn(i id) region {
	if t.records[i][t.lastIn[i]].exists() {
		return t.lastIn[i]
	}
	return region(slices.IndexFunc(t.records[i][:], content.exists))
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
		n, known := t.numbers[found.Call]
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
		if next.applies() {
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
		n, known := t.numbers[c.ID]
		if !known || !live.has(n) || (t.failed | t.parked | t.withdrawn).has(n) {
			return failf("unsaved-unknown", "Unsaved lists a call that was not made, or has ended: %+v", c)
		}
		made := p.model.calls[n]
		same := c.Author == made.author && slices.EqualFunc(made.edits, c.Edits, func(e *edit, listed client.Edit) bool {
			got, err := p.modelEdit(listed)
			return err == nil && e.holds(&got, t.lost(e), p.model.restored.has(n))
		})
		if !same {
			return failf("unsaved-content", "Unsaved lists %v as %+v", made, c)
		}
		t.unsaved |= one(n)
		t.listedIn[n] = p.regionOf(c.Edits[0].Region)
		if !c.Sent {
			t.unsent |= one(n)
		}
	}
	t.saved = live &^ t.unsaved &^ t.dropped() &^ t.parked
	t.settled &= t.saved
	return nil
}
