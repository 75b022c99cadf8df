package core

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// tokens holds the app's token, so that the engine's frequent calls for it never leave Go. Only a refresh reaches the app.
type tokens struct {
	refreshes bool
	requests  chan int64 // holds the pending refresh's number until the app takes it

	mu      sync.Mutex
	current string
	named   string   // the user, if the app has said who that is
	pending *refresh // shared by all who find the token expired meanwhile
	asked   int64
}

type refresh struct {
	answered chan struct{}
	token    string
	err      error
}

func noToken(reason string) error { return coded{"no_token", errors.New(reason)} }

func (k *tokens) get(ctx context.Context, expired bool) (string, error) {
	k.mu.Lock()
	token := k.current
	if token != "" && !(expired && k.refreshes) {
		k.mu.Unlock()
		return token, nil
	}
	if !k.refreshes || device.WantsOnlyHeld(ctx) {
		k.mu.Unlock()
		return "", noToken("no token has been set")
	}
	if k.pending == nil {
		k.pending = &refresh{answered: make(chan struct{})}
		k.askLocked()
	}
	pending := k.pending
	k.mu.Unlock()
	select {
	case <-pending.answered:
		return pending.token, pending.err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// missing reports whether the app has yet to give the user's token.
func (k *tokens) missing() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.current == ""
}

// askLocked asks the app for a token. Answers to earlier requests no longer count.
func (k *tokens) askLocked() {
	k.dropRequestLocked()
	k.asked++
	k.requests <- k.asked
}

func (k *tokens) dropRequestLocked() {
	select {
	case <-k.requests:
	default:
	}
}

// settleLocked ends the pending refresh, if there is one.
func (k *tokens) settleLocked(token string, err error) {
	if k.pending == nil {
		return
	}
	k.dropRequestLocked()
	k.pending.token, k.pending.err = token, err
	close(k.pending.answered)
	k.pending = nil
}

func (t *tablet) setToken(token string) error {
	if token == "" {
		return invalid("the token is empty")
	}
	t.tokens.mu.Lock()
	defer t.tokens.mu.Unlock()
	t.tokens.named = client.UserOf(token)
	t.takeTokenLocked(token)
	return nil
}

func (t *tablet) takeTokenLocked(token string) {
	t.tokens.current = token
	t.tokens.settleLocked(token, nil)
	t.SetUser(client.UserOf(token))
}

// setUser drops another user's token, so that the next sync asks for this one's.
func (t *tablet) setUser(user string) error {
	if user == "" {
		return invalid("the user's name is empty")
	}
	k := &t.tokens
	k.mu.Lock()
	defer k.mu.Unlock()
	k.named = user
	if !device.UserOf(k.current).Is(user) {
		k.current = ""
		k.settleLocked("", noToken("the user changed while the token was being refreshed"))
	}
	t.SetUser(user)
	return nil
}

func (t *tablet) tokenRequests(context.Context, none) Reply {
	s := t.newStream()
	s.next = func() Reply {
		select {
		case request := <-t.tokens.requests:
			return result(request, nil)
		case <-s.life.Done():
			return t.ended()
		}
	}
	return created(t.adopt(s.life, s), nil)
}

type tokenAnswer struct {
	Request int64  `json:"request"`
	Token   string `json:"token"`
	Error   string `json:"error"`
}

// answerToken ignores an answer that comes after setToken or setUser, since it may be the last user's.
// For the same reason a refresh cannot change a user whom the app has named.
func (t *tablet) answerToken(_ context.Context, answer tokenAnswer) Reply {
	k := &t.tokens
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.pending == nil || answer.Request != k.asked:
	case answer.Error != "":
		k.settleLocked("", noToken(answer.Error))
	case answer.Token == "":
		k.settleLocked("", noToken("the refresh gave no token"))
	case k.named != "" && !device.UserOf(answer.Token).Is(k.named):
		k.settleLocked("", noToken(fmt.Sprintf("the user is %q, and the refreshed token names %q", k.named, client.UserOf(answer.Token))))
	default:
		t.takeTokenLocked(answer.Token)
	}
	return done(nil)
}
