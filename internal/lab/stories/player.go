package stories

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// player plays one story, and checks each step against the model.
type player struct {
	*Result
	stage   *stage
	dir     string
	regions [regions]string
	model   *model
	link    *link

	next      int // the step to play
	done      bool
	tablet    *tablet // the one in use
	tablets   []*tablet
	syncing   *syncing
	copied    bool // there has been more than one copy of the store
	unchecked bool // the server has changed since it was read
	notes     []string

	officeEdited set // the ids, after the opening
}

// opening comes before every story.
var opening, _ = Parse(`
	office create A/x a=0 b=0 n=10 log=0
	office create A/y a=0 b=0 n=10 log=0
	needs A B C
	sync
`)

func newPlayer(s *stage, number int, result *Result) *player {
	result.Counts = map[string]int{}
	return &player{Result: result, stage: s, dir: filepath.Join(s.dir, fmt.Sprint(number)), regions: regionNames(number), model: newModel(), next: -len(opening)}
}

func (p *player) note(format string, args ...any) {
	p.notes = append(p.notes, fmt.Sprintf(format, args...))
}

// skipped counts the steps that have come to nothing. A random story has many, and a script with one has lost its point.
const skipped = "steps skipped"

func (p *player) skip() {
	p.note("skipped")
	p.count(skipped)
}

func (p *player) count(what string) {
	if p.next >= 0 && p.next < len(p.Story) {
		p.Counts[what]++
	}
}

// playAct plays up to the next shared step, which the stage then makes, or else to the end.
func (p *player) playAct() {
	if p.done {
		return
	}
	paused, err := p.playSteps()
	if paused && err == nil {
		return
	}
	p.done, p.steps = true, max(0, p.next)
	err = errors.Join(err, p.close())
	if err != nil {
		p.Failure, _ = errors.AsType[*Failure](err)
		if p.Failure == nil {
			p.Failure = failf("error", "%v", err)
		}
		p.Transcript += "# FAILS " + strings.ReplaceAll(p.Failure.Error(), "\n", "\n#   ") + "\n"
	}
}

func (p *player) playSteps() (paused bool, err error) {
	if p.link == nil {
		if err := p.begin(); err != nil {
			return false, err
		}
	}
	for p.next < len(p.Story) {
		var s step
		if p.next < 0 {
			s = opening[len(opening)+p.next]
		} else {
			s = p.Story[p.next]
		}
		err := p.play(s, "")
		p.next++
		if err != nil || s.shared() {
			return true, err
		}
	}
	return false, p.finish()
}

func (p *player) begin() (err error) {
	p.link, err = newLink(p.stage)
	if err != nil {
		return err
	}
	if err := os.Mkdir(p.dir, 0o700); err != nil {
		return err
	}
	p.tablet = &tablet{path: filepath.Join(p.dir, "store"), user: users[0], numbers: map[int64]int{}}
	p.tablets = []*tablet{p.tablet}
	return p.open(p.tablet)
}

func (p *player) close() (err error) {
	if p.syncing != nil {
		p.syncing.cancel()
	}
	for _, t := range p.tablets {
		if t.Client != nil {
			err = errors.Join(err, t.Close())
		}
	}
	if p.link != nil {
		p.link.close()
	}
	p.model, p.tablet, p.tablets = nil, nil, nil
	return errors.Join(err, os.RemoveAll(p.dir))
}

// play plays a step, checks what it has led to, and adds it to the transcript.
func (p *player) play(s step, prefix string) error {
	p.notes = nil
	err := p.do(s)
	// Nothing is read before the first download, which thus changes no record that the app knows.
	if err == nil && p.next >= 0 && (p.syncing != nil || !slices.Contains([]string{"sync", "cut", "office", "split", "merge"}, s.verb) && !s.shared()) {
		err = p.check(nil)
	}
	if p.next >= 0 || err != nil {
		line := prefix + s.String()
		if len(p.notes) > 0 {
			line = fmt.Sprintf("%-44s # %s", line, strings.Join(p.notes, "\n"+strings.Repeat(" ", 45)+"# "))
		}
		p.Transcript += line + "\n"
	}
	return err
}

func (p *player) do(s step) error {
	if slices.Contains([]string{"cut", "user", "reopen", "clone", "swap"}, s.verb) || s.shared() {
		if err := p.cut(); err != nil {
			return err
		}
	}
	switch t := p.tablet; s.verb {
	case "apply":
		return p.apply(s.orders)
	case "office":
		return p.officeEdits(s.orders[0])
	case "sync":
		if len(s.words) == 0 {
			return p.sync("", 0)
		}
		return p.sync(event(s.words[1]), s.number())
	case "open":
		return p.openForm(idOf(s.words[0]), s.words[1])
	case "list":
		for _, err := range t.Select(context.Background(), "true") {
			if err != nil {
				return err
			}
		}
	case "drop":
		p.link.drop()
	case "needs":
		err := p.setNeeds(s.words)
		for r := 0; p.syncing != nil && r < regions; r++ {
			p.syncing.needs[r] &= t.needs[r]
		}
		return err
	case "user":
		if !slices.Contains(users, s.words[0]) {
			return fmt.Errorf("the users are %v", users)
		}
		t.user, t.forms = s.words[0], [ids]*form{}
		t.SetUser(t.user)
	case "withdraw":
		return p.withdraw(s.number())
	case "retry":
		return p.retry(s.number())
	case "dismiss":
		return p.dismiss(s.number())
	case "reopen":
		return errors.Join(t.Close(), p.open(t))
	case "kill":
		return p.kill()
	case "clone":
		return p.clone()
	case "swap":
		p.tablet = p.tablets[(t.store+1)%len(p.tablets)]
	case "split":
		return p.split(max(0, parseRegion(s.words[0])))
	case "merge":
		p.merge(max(0, parseRegion(s.words[0])), s.words[1])
	case "backup":
		p.model.backUp(s.number())
	case "restore":
		p.model.restore(s.number())
		for _, t := range p.tablets {
			t.settled, p.model.savedBefore = 0, p.model.savedBefore|t.everSaved
		}
		p.unchecked = true
		p.count("restores")
	}
	return nil
}

// kill goes on with the store's files as a kill of the app would leave them.
func (p *player) kill() error {
	old := p.tablet
	t, err := old.copyTo(fmt.Sprint(old.path, "-", p.next))
	if err != nil {
		return err
	}
	var result error
	if p.syncing != nil {
		result = p.interrupt()
	}
	p.tablet, p.tablets[t.store] = t, t
	p.count("kills")
	if err := errors.Join(old.Close(), p.open(t)); err != nil || p.syncing == nil {
		return err
	}
	return p.ended(result)
}

// clone closes the store, copies it and opens both.
func (p *player) clone() error {
	t := p.tablet
	if len(p.tablets) == maxStores {
		p.skip()
		return nil
	}
	if err := t.Close(); err != nil {
		return err
	}
	twin, err := t.copyTo(t.path + "-clone")
	if err != nil {
		return err
	}
	twin.store, p.tablets, p.copied = len(p.tablets), append(p.tablets, twin), true
	p.model.change(func(w *world) { w.copies[twin.store] = w.copies[t.store] })
	p.count("clones")
	return errors.Join(p.open(t), p.open(twin))
}

// finish has every user sync every store until all is saved, and then checks what the office has.
func (p *player) finish() error {
	play := func(words ...string) error { return p.play(step{verb: words[0], words: words[1:]}, "# then: ") }
	if p.syncing != nil {
		if err := play("sync"); err != nil {
			return err
		}
	}
	for turn := range 2*len(p.tablets) - 1 {
		if turn > 0 {
			if err := play("swap"); err != nil {
				return err
			}
		}
		t := p.tablet
		if t.needs != (places{everywhere, everywhere, everywhere}) {
			if err := play("needs", "A", "B", "C"); err != nil {
				return err
			}
		}
		for syncs := 0; syncs == 0 || t.unsaved != 0; syncs++ {
			if syncs > 2*len(p.model.calls) {
				return failf("stuck", "some calls are never saved")
			}
			for n := range t.unsaved.each() {
				if author := p.model.calls[n].author; author != t.user && syncs > 0 {
					if err := play("user", author); err != nil {
						return err
					}
				}
				break
			}
			before := t.unsaved
			if err := play("sync"); err != nil {
				return err
			}
			if t.unsaved != 0 && (syncs == 0 || t.unsaved != before) {
				continue
			}
			for range len(users) { // one's hand-in may wait for the other's receipt
				status, err := t.Status()
				if err != nil {
					return err
				}
				for _, author := range slices.Sorted(maps.Keys(status.Waiting)) { // who have failed calls to hand in, or that a retry waits for
					if err := cmp.Or(play("user", author), play("sync")); err != nil {
						return err
					}
				}
			}
		}
	}
	p.unchecked = true
	if err := p.check(nil); err != nil {
		return err
	}
	return p.review()
}
