package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

const (
	// authorTimeout is how long an edit waits for Config.Token to say who is signed in. It is then saved, and gets its author later.
	authorTimeout = 250 * time.Millisecond
	// lateAuthorTimeout ends that call.
	lateAuthorTimeout = 2 * time.Minute
)

// users knows who is signed in.
type users struct {
	named   atomic.Pointer[string] // by the app
	overdue atomic.Int32           // calls of Config.Token that an edit has stopped waiting for, and that have yet to return
	saving  sync.RWMutex           // read-locked by each edit, so that a late answer comes after those that have gone without it
}

// UserOf returns the user that a token names, which is its subject.
func UserOf(token string) string { return device.UserOf(token) }

// SetUser says who has signed in, as UserOf gives it for their token. Later edits are theirs. See Config.User.
func (c *Client) SetUser(user string) {
	c.users.named.Store(&user)
	c.current.Load().device.Edited() // so that Live asks for their token
}

// asAuthor calls save with the signed-in user: "" for whoever was known last, or sqlstore.Undecided if the app is slow to say.
func (c *Client) asAuthor(save func(author string) error) error {
	if named := *c.users.named.Load(); named != "" || c.config.Token == nil {
		return save(named)
	}
	c.users.saving.RLock()
	defer c.users.saving.RUnlock()
	if c.users.overdue.Load() > 0 {
		return save(sqlstore.Undecided)
	}
	answer := make(chan string, 1)
	go func() {
		ctx, cancel := context.WithTimeout(c.open, lateAuthorTimeout)
		defer cancel()
		token, _ := c.config.Token(ctx, false) // no token names no user
		answer <- UserOf(token)
	}()
	select {
	case user := <-answer:
		return save(user)
	case <-time.After(authorTimeout):
		c.users.overdue.Add(1)
		go func() { c.attribute(<-answer) }()
		return save(sqlstore.Undecided)
	}
}

// attribute gives a late answer's user the edits and files that have gone without an author.
func (c *Client) attribute(user string) {
	c.users.saving.Lock()
	defer c.users.saving.Unlock()
	c.users.overdue.Add(-1)
	if c.open.Err() != nil {
		return // the call was cut short, and says nothing
	}
	_ = c.use(func(o *opening) error { return o.attribute(user) }) // after a failure, the next user to edit or sync gets them
}

func (o *opening) attribute(user string) error {
	author, err := o.store.Attribute(user)
	o.device.Edited()
	return errors.Join(err, o.attributeFiles(author))
}

// checkUser fails a sync whose token was not that of the user whom the app has named, if that has kept edits back.
func (c *Client) checkUser(o *opening) error {
	named := *c.users.named.Load()
	if named == "" {
		return nil
	}
	summary, err := o.store.Summary()
	if err == nil && summary.Unsaved[named] > 0 && o.device.User() != named {
		return fmt.Errorf("%w: the user is %q, and the token names %q", ErrEditsWait, named, o.device.User())
	}
	return err
}
