package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

const (
	// authorTimeout is how long an edit waits for Config.Token to say who is signed in. It is then saved, and gets its author later.
	authorTimeout = 250 * time.Millisecond
	// lateAuthorTimeout ends that call.
	lateAuthorTimeout = 2 * time.Minute
	// partingTimeout is how long Close, Suspend and the end of a sync wait for it. A phone gives an app about five seconds to leave the screen.
	partingTimeout = 2 * time.Second
)

// users knows who is signed in.
type users struct {
	named   atomic.Pointer[string]     // by the app
	overdue atomic.Int32               // calls of Config.Token that an edit has stopped waiting for, and that have yet to return
	calling atomic.Int32               // calls of Config.Token for a user's name that are running
	answers atomic.Int64               // how many of those have returned, and have been stored
	next    atomic.Pointer[lateAnswer] // to be stored, if an edit has asked to hear of it
	joined  atomic.Bool                // a later edit has gone without an author too
	asking  atomic.Bool                // keepAsking is at work
	saving  sync.RWMutex               // read-locked by each edit, so that a late answer comes after those that have gone without it

	token       atomic.Pointer[string] // the last that Config.Token gave
	reader      atomic.Pointer[string] // whom the last read was for
	questioning sync.Mutex
	question    question
}

// UserOf returns the lasting id of the user that a token names. That is its subject, but for Okta, whose subject is a login that can change.
func UserOf(token string) string { return device.UserOf(token).ID }

// SetUser says who has signed in, as UserOf gives it for their token. Later edits are theirs. See Config.User.
func (c *Client) SetUser(user string) {
	o := c.current.Load()
	before, reader := *c.users.named.Swap(&user), c.users.reader.Load()
	if before != user && (before != "" || reader != nil && *reader != "" && *reader != user) {
		for _, n := range o.device.Needs() { // they may read other tables
			c.watchers.changed(n.Table)
		}
	}
	o.device.Edited() // so that Live asks for their token
}

// asAuthor calls save with the signed-in user: "" for a store's only one, or sqlstore.Undecided if the app is slow or unable to say.
func (c *Client) asAuthor(save func(author string) error) error {
	if named := *c.users.named.Load(); named != "" || c.config.Token == nil {
		// An edit has seen only what reads show.
		if reading := c.askWhoReads(); named == "" && reading.Shared {
			named = sqlstore.Undecided
		}
		return save(named)
	}
	c.users.saving.RLock()
	defer c.users.saving.RUnlock()
	if c.users.overdue.Load() > 0 {
		c.users.joined.Store(true)
		return c.saveAwaited(save)
	}
	answer := make(chan string, 1)
	go func() { answer <- c.askForUser(c.open) }()
	select {
	case user := <-answer:
		if user == "" {
			defer c.keepAsking()
		}
		return save(cmp.Or(user, sqlstore.Undecided))
	case <-time.After(authorTimeout):
		c.users.overdue.Add(1)
		go func() { c.attribute(<-answer) }()
		return c.saveAwaited(save)
	}
}

// saveAwaited saves an edit that gets its author with the next answer.
func (c *Client) saveAwaited(save func(author string) error) error {
	_ = c.use(func(o *opening) error { return o.store.AwaitAuthor() }) // saving reports it
	return save(sqlstore.Undecided)
}

// lateAnswer is what attribute has stored. users.saving guards it.
type lateAnswer struct {
	stored bool
	user   string // "" if the app could not say
}

// dueAnswer is for asAuthor's save, if that queues its edit only later. It returns nil unless the author is still to be named.
func (c *Client) dueAnswer(author string) *lateAnswer {
	if author != sqlstore.Undecided || c.users.overdue.Load() == 0 {
		return nil
	}
	c.users.next.CompareAndSwap(nil, new(lateAnswer))
	return c.users.next.Load()
}

// asAnswered is asAuthor for that edit.
func (c *Client) asAnswered(author string, answer *lateAnswer, save func(author string) error) error {
	if author != sqlstore.Undecided {
		return save(author)
	}
	c.users.saving.RLock()
	defer c.users.saving.RUnlock()
	switch {
	case answer != nil && !answer.stored:
		return c.saveAwaited(save)
	case answer != nil && answer.user != "":
		return save(answer.user)
	}
	for open := true; open && c.users.overdue.Load() > 0; { // that answer is about later edits, and must not find this one
		c.users.saving.RUnlock()
		open = loops.Sleep(c.open, 10*time.Millisecond)
		c.users.saving.RLock()
	}
	defer c.keepAsking()
	return save(author)
}

// askForUser returns "" if the app cannot say.
func (c *Client) askForUser(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, lateAuthorTimeout)
	defer cancel()
	c.users.calling.Add(1)
	defer c.users.calling.Add(-1)
	token, err := c.config.Token(ctx, false)
	if err != nil {
		return ""
	}
	return UserOf(token)
}

// attribute gives a late answer's user the edits and files that have gone without an author.
func (c *Client) attribute(user string) {
	// An answer is about the edits from before its question. It holds for later ones if the same user is still there.
	c.users.saving.Lock()
	for c.users.joined.Swap(false) && user != "" {
		c.users.saving.Unlock()
		if c.askForUser(c.open) != user {
			user = ""
		}
		c.users.saving.Lock()
	}
	if user == "" {
		defer c.keepAsking()
	}
	defer c.users.saving.Unlock()
	defer c.users.answers.Add(1)
	defer c.users.overdue.Add(-1)
	if answer := c.users.next.Swap(nil); answer != nil {
		*answer = lateAnswer{true, user}
	}
	_ = c.use(func(o *opening) error { // after a failure, their author is unknown
		defer o.device.Edited()
		if err := o.store.Decide(user); err != nil || user == "" {
			return err
		}
		return o.attributeFiles(user)
	})
}

// awaitAuthors gives an answer that is due the time to be stored, since afterwards nobody can tell whose its edits are.
func (c *Client) awaitAuthors() {
	ctx, cancel := context.WithTimeout(c.open, partingTimeout)
	defer cancel()
	for c.users.overdue.Load() > 0 && loops.Sleep(ctx, 10*time.Millisecond) {
	}
}

// keepAsking signs the user in once the app can say who that is, which settles the edits that have no author.
// Live would not, since it may see the same token as before.
func (c *Client) keepAsking() {
	if c.users.asking.Swap(true) {
		return
	}
	go func() {
		for wait := time.Second; loops.Sleep(c.open, wait); wait = min(2*wait, lateAuthorTimeout/4) {
			if user := c.askForUser(c.open); user != "" {
				c.users.asking.Store(false)
				_ = c.use(func(o *opening) error { // after a failure, the next edit or sync signs in
					defer o.device.Edited()
					_, err := o.store.Attribute(user)
					return cmp.Or(err, o.attributeFiles(user))
				})
				return
			}
		}
	}()
}

// checkUserSince is checkUser, unless a late answer has been stored since there were that many.
// It waits briefly for one that was due as the sync began, and for as long as that takes to be stored: on a busy device even a prompt callback is late.
func (c *Client) checkUserSince(ctx context.Context, o *opening, answers int64, due bool) (late bool, err error) {
	for began := time.Now(); due && c.users.answers.Load() == answers; {
		if time.Since(began) > partingTimeout && c.users.calling.Load() > 0 || !loops.Sleep(ctx, 10*time.Millisecond) {
			break
		}
	}
	c.users.saving.RLock()
	defer c.users.saving.RUnlock()
	if due && c.users.answers.Load() != answers {
		return true, nil
	}
	return false, c.checkUser(o, due)
}

// checkUser fails a sync whose token was not that of the user whom the app has named, if that has kept edits back.
// An answer that was not due as it began is about newer edits.
func (c *Client) checkUser(o *opening, due bool) error {
	named := *c.users.named.Load()
	if named == "" && !due {
		return nil
	}
	summary, err := o.store.Summary()
	if err == nil && summary.Unsaved[sqlstore.Undecided] > 0 && (due || c.users.overdue.Load() == 0) {
		return fmt.Errorf("%w: Config.Token has yet to say who made them", ErrEditsWait)
	}
	if err == nil && named != "" && summary.Unsaved[named] > 0 && !o.device.User().Is(named) {
		return fmt.Errorf("%w: the user is %q, and the token names %q", ErrEditsWait, named, o.device.User().ID)
	}
	return err
}
