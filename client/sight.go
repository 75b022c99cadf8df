package client

import (
	"context"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// Reads show what the signed-in user's token covers: see sqlstore/sight.go. This file keeps the store told of that user and token.

// sight is what an opening's store has been told, and has answered.
type sight struct {
	mu          sync.Mutex
	told        bool
	user, token string
	sqlstore.Reading
}

// question is the latest call of Config.Token for a read.
type question struct {
	user     *string         // whom the app had named
	token    *string         // the last that it had given
	awaited  context.Context // ends when reads stop waiting for it
	ended    context.Context // ends when it has returned
	outdated context.Context // ends when the next read is to ask again, and wait as usual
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
func (c *Client) followUser(o *opening, again bool) (_ sqlstore.Reading, err error) {
	s := &o.sight
	s.mu.Lock()
	defer s.mu.Unlock()
	if user, token := *c.users.named.Load(), *c.users.token.Load(); again || !s.told || user != s.user || token != s.token {
		s.Reading, err = o.store.ReadAs(user, token)
		s.told, s.user, s.token = err == nil, user, token
		c.users.reader.Store(new(s.User))
	}
	return s.Reading, err
}

// read is use for work that shows the app what the store holds.
func (c *Client) read(work func(*opening) error) error {
	c.askWhoReads()
	return c.use(work)
}

// askWhoReads asks for the token, unless the app has named the store's only user. It returns who has read so far.
func (c *Client) askWhoReads() sqlstore.Reading {
	named := c.users.named.Load()
	reading, err := c.followUser(c.current.Load(), false)
	if c.config.Token == nil || *named != "" && !reading.Shared && err == nil {
		return reading
	}
	c.users.questioning.Lock()
	q := c.users.question
	if first := q.user != named; first || q.outdated.Err() != nil || *named == "" && q.ended.Err() != nil {
		ctx, patience := c.open, authorTimeout
		switch {
		case *named != "" && reading.Known:
			ctx = device.OnlyHeld(ctx)
		case !first && q.outdated.Err() == nil: // the app is slow to fail, but the next user may have come
			patience = hurriedTimeout
		case *named == "" || first && reading.Shared && !reading.Known:
			patience = strangerTimeout
		}
		q = c.ask(ctx, named, patience)
		c.users.question = q
	}
	c.users.questioning.Unlock()
	<-q.awaited.Done()
	if *named == "" { // a token from before a question that has got none may be the last user's
		c.users.token.CompareAndSwap(q.token, new(""))
	}
	return reading
}

func (c *Client) ask(ctx context.Context, named *string, patience time.Duration) question {
	token := c.users.token.Load()
	awaited, answer := context.WithTimeout(ctx, patience)
	ended, end := context.WithCancel(ctx)
	outdated, outdate := context.WithCancel(ctx)
	go func() {
		defer answer()
		defer end()
		began := time.Now()
		// An app that takes long to find that it is offline must not slow every read.
		user := c.askForUser(ctx)
		if took := time.Since(began); user == "" && took > quickFailure {
			time.AfterFunc(min(10*took, lateAuthorTimeout/4), outdate)
		} else {
			outdate()
		}
		if user != "" && awaited.Err() != nil { // the reads have gone without it, so their watches must hear of it
			_, _ = c.followUser(c.current.Load(), false) // or else the next read does
		}
	}()
	return question{named, token, awaited, ended, outdated}
}

const (
	// strangerTimeout is how long a read waits for the token if nothing else says who reads, or what they may.
	strangerTimeout = 2 * time.Second
	// hurriedTimeout takes its place while the app has lately been slow to fail.
	hurriedTimeout = 50 * time.Millisecond
	quickFailure   = 5 * time.Millisecond
)
