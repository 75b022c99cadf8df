package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// follower reads the change feed. A consumer leaves its cursor with the cluster, and its token alone filters the feed.
// Any other follows one region, and keeps its own cursor.
type follower struct {
	*Workload
	who       identity
	random    *rand.Rand
	consumer  bool
	revisions *revisionWatch

	cursor      string
	uncommitted bool
	stretches   []*stretch // the last is open, unless it has expired
}

// stretch is the feed from a cursor that was taken as "now". It must have no gap.
type stretch struct {
	began   time.Time
	last    map[string]uint64 // by region, the position that it has passed
	through map[string]uint64 // by region, the position that the server said it had reached
	uploads map[feedPlace][]feedChange
	expired time.Time
}

type feedPlace struct {
	region   string
	position uint64
}

type feedChange struct {
	jsonUpdate
	Region, Type, Writer, Author string
	Position, Revision           uint64
	AppendedAt                   map[string]int `json:"appended_at"`
	Made                         time.Time
	MovedTo                      string `json:"moved_to"`
	MovedFrom                    string `json:"moved_from"`
}

type feedPage struct {
	Changes []feedChange
	Cursor  string
	More    bool
}

var errMoreFeed = errors.New("the feed has more")

func (f *follower) call(ctx context.Context, call officeCall) error {
	call.who = f.who
	return f.office(ctx, f.pagingAddress(f.random), call)
}

// readPage also returns the positions that had been acknowledged before it asked.
func (f *follower) readPage(ctx context.Context, query url.Values) (page feedPage, minPositions map[string]uint64, err error) {
	minPositions = map[string]uint64{}
	if f.consumer {
		query.Set("consumer", f.who.device)
	} else {
		query.Set("region", f.who.regions[0])
	}
	for _, region := range f.who.regions {
		minPositions[region] = f.history.lastAcked(region)
	}
	err = f.call(ctx, officeCall{method: http.MethodGet, path: "feed?" + query.Encode(), out: &page, final: "cursor_expired"})
	if err == nil {
		f.revisions.note(page.Changes)
	}
	return page, minPositions, err
}

// step reads a page, or does what must come first. It returns nil once it has caught up.
func (f *follower) step(ctx context.Context) error {
	if f.uncommitted {
		if err := f.call(ctx, officeCall{method: http.MethodPost, path: "consumers/" + f.who.device + "/commit", in: map[string]string{"cursor": f.cursor}}); err != nil {
			return err
		}
		f.uncommitted = false
	}
	if f.cursor == "" {
		page, minPositions, err := f.readPage(ctx, url.Values{"cursor": {"now"}})
		if err != nil {
			return err
		}
		f.stretches = append(f.stretches, &stretch{began: time.Now(), last: minPositions, through: maps.Clone(minPositions), uploads: map[feedPlace][]feedChange{}})
		f.take(page, nil)
		return errMoreFeed
	}
	query := url.Values{"limit": {fmt.Sprint(1 << f.random.IntN(11))}, "wait": {fmt.Sprint(f.random.IntN(10) / 9)}}
	if !f.consumer {
		query.Set("cursor", f.cursor)
	}
	page, minPositions, err := f.readPage(ctx, query)
	if refusedWith(err, "cursor_expired") {
		f.history.count("feed cursors expired", 1)
		f.cursor, f.stretches[len(f.stretches)-1].expired = "", time.Now()
	}
	if err != nil {
		return err
	}
	if f.random.IntN(8) == 0 {
		return errMoreFeed // the program has crashed before it dealt with the page, so that must come again
	}
	f.take(page, minPositions)
	if page.More {
		return errMoreFeed
	}
	return nil
}

func (f *follower) take(page feedPage, minPositions map[string]uint64) {
	s := f.stretches[len(f.stretches)-1]
	before := maps.Clone(s.last)
	for _, c := range page.Changes {
		if !slices.Contains(f.who.regions, c.Region) {
			if c.Region != "_fleet" {
				f.Violate(NeedToKnow, "the feed gave %s a change in %s, which its token does not cover", f.who.device, c.Region)
			}
			continue
		}
		if c.Position <= before[c.Region] || c.Position < s.last[c.Region] {
			f.Violate(Feed, "%s got position %d of %s after it had passed %d", f.who.device, c.Position, c.Region, s.last[c.Region])
			continue
		}
		at := feedPlace{c.Region, c.Position}
		s.last[c.Region], s.uploads[at] = c.Position, append(s.uploads[at], c)
	}
	if !page.More {
		maps.Copy(s.through, minPositions)
	}
	f.cursor, f.uncommitted = page.Cursor, f.consumer
}

func (f *follower) work(ctx context.Context) {
	for sleep(ctx, between(f.random, 0, 2*f.Pause)) {
		_ = f.step(ctx) // the next is the retry
		// It is away while the log is trimmed. A consumer is seldom away, since it holds every trim back.
		if roll := f.random.IntN(100); roll == 0 || roll < 3 && !f.consumer {
			sleep(ctx, between(f.random, time.Second, 6*time.Second))
		}
	}
}

func (f *follower) finish(ctx context.Context) error {
	return failed(f.who.device, retry(ctx, func() error { return f.step(ctx) }))
}

// uploadCommit is a commit, with the upload that made it.
type uploadCommit struct {
	commit
	*upload
}

func (f *follower) verify(_ model, acked []*upload) {
	var commits []uploadCommit
	for _, u := range acked {
		for _, c := range u.commits {
			commits = append(commits, uploadCommit{c, u})
		}
	}
	slices.SortFunc(commits, func(a, b uploadCommit) int { return cmp.Compare(a.position, b.position) })
	for _, s := range f.stretches {
		started := map[string]bool{}
		var reached time.Time // when the last upload up to through was sent
		for _, c := range commits {
			at := feedPlace{c.commit.region, c.position}
			changes, given := s.uploads[at]
			delete(s.uploads, at)
			if at.position <= s.through[at.region] {
				reached = c.sent
			}
			started[at.region] = started[at.region] || given || c.sent.After(s.began)
			if started[at.region] && at.position <= max(s.last[at.region], s.through[at.region]) {
				f.verifyCommit(c, changes)
			}
		}
		for at := range s.uploads {
			f.Violate(Feed, "%s got changes at position %d of %s, where no call applied", f.who.device, at.position, at.region)
		}
		// A consumer holds the log for days. Only the size limit, or a majority of clocks that jump, lets a trim pass the present.
		if f.consumer {
			reached = s.expired.Add(time.Hour)
		}
		if !s.expired.IsZero() && !f.history.mayHaveTrimmed(reached, s.expired) {
			f.Violate(Feed, "the cursor of %s expired at %s, though the changes after it had to be kept", f.who.device, s.expired.Format(time.TimeOnly))
		}
	}
}

// verifyCommit checks that the feed gave one change for each record that a commit changed, with its effect and its origin.
func (f *follower) verifyCommit(c uploadCommit, changes []feedChange) {
	f.history.count("feed changes compared", len(changes))
	if len(changes) != len(c.effects) {
		f.Violate(Feed, "%v changed %d records at position %d, and %s got %d changes", c.upload, len(c.effects), c.position, f.who.device, len(changes))
		return
	}
	for _, e := range c.effects {
		i := slices.IndexFunc(changes, func(got feedChange) bool { return recordName{got.Type, got.ID} == e.recordName })
		if i < 0 || changes[i].Writer != c.device || changes[i].apply(e.before).hash != e.after.hash {
			f.Violate(Feed, "%v changed %s at position %d, and %s got other changes", c.upload, e.id, c.position, f.who.device)
		} else if wrong := f.wrongOrigin(c, e, changes[i]); wrong != "" {
			f.Violate(Feed, "%s got the change of %s by %v at position %d with %s", f.who.device, e.id, c.upload, c.position, wrong)
		}
	}
}

// wrongOrigin says what is amiss in a change's author, time and move.
func (f *follower) wrongOrigin(c uploadCommit, e effect, got feedChange) string {
	switch {
	case got.Author != c.author:
		return fmt.Sprintf("the author %q, not %q", got.Author, c.author)
	case c.madeMS != 0 && got.Made.UnixMilli() != c.madeMS:
		return fmt.Sprintf("the time %v, not %v", got.Made, time.UnixMilli(c.madeMS))
	case got.MovedTo != e.movedTo || got.MovedFrom != e.movedFrom:
		return fmt.Sprintf("a move from %q to %q", got.MovedFrom, got.MovedTo)
	}
	return ""
}
