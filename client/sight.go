package client

import (
	"context"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

// Reads show what the signed-in user's token covers: see sqlstore/sight.go. This file keeps the store told of that user and token.

// sight is what an opening's store has been told, and has answered.
type sight struct {
	mu            sync.Mutex
	told          bool
	user, token   string
	shared, known bool
}

// question is the latest call of Config.Token for a read.
type question struct {
	user     *string         // whom the app had named
	awaited  context.Context // ends when reads stop waiting for it
	outdated context.Context // ends when the next read is to ask again
}

// noting returns a Config.Token whose answers count for reads, whoever has asked.
func (c *Client) noting(ask func(context.Context, bool) (string, error)) func(context.Context, bool) (string, error) {
	return func(ctx context.Context, expired bool) (string, error) {
		token, err := ask(ctx, expired)
		if err == nil {
			c.users.token.Store(&token)
		}
		return token, err
	}
}

// followUser tells the store who reads, if that is news, or again. Its results are those of Store.ReadAs.
func (c *Client) followUser(o *opening, again bool) (shared, known bool, err error) {
	s := &o.sight
	s.mu.Lock()
	defer s.mu.Unlock()
	if user, token := *c.users.named.Load(), *c.users.token.Load(); again || !s.told || user != s.user || token != s.token {
		s.shared, s.known, err = o.store.ReadAs(user, token)
		s.told, s.user, s.token = err == nil, user, token
	}
	return s.shared, s.known, err
}

// read is use for work that shows the app what the store holds.
func (c *Client) read(work func(*opening) error) error {
	c.askWhoReads()
	return c.use(work)
}

// askWhoReads asks for the token, unless the app has named the store's only user.
func (c *Client) askWhoReads() {
	named := c.users.named.Load()
	shared, known, err := c.followUser(c.current.Load(), false)
	if c.config.Token == nil || *named != "" && !shared && err == nil {
		return
	}
	c.users.questioning.Lock()
	q := c.users.question
	if first := q.user != named; first || q.outdated.Err() != nil {
		ctx, patience := c.open, authorTimeout
		if *named != "" && known {
			ctx = device.OnlyHeld(ctx)
		} else if *named == "" || first && shared && !known {
			patience = strangerTimeout
		}
		q = c.ask(ctx, named, patience)
		c.users.question = q
	}
	c.users.questioning.Unlock()
	<-q.awaited.Done()
}

func (c *Client) ask(ctx context.Context, named *string, patience time.Duration) question {
	awaited, answer := context.WithTimeout(ctx, patience)
	outdated, outdate := context.WithCancel(ctx)
	go func() {
		defer answer()
		began := time.Now()
		// An app that takes long to find that it is offline must not slow every read.
		if user, took := c.askForUser(ctx), time.Since(began); user == "" && took > quickFailure {
			time.AfterFunc(min(10*took, lateAuthorTimeout/4), outdate)
		} else {
			outdate()
		}
	}()
	return question{named, awaited, outdated}
}

const (
	// strangerTimeout is how long a read waits for the token if nothing else says who reads, or what they may.
	strangerTimeout = 2 * time.Second
	quickFailure    = 5 * time.Millisecond
)
