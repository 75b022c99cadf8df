package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestSyncSendsAnEditWhoseAuthorIsNamedAsItEnds(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	var ana *app
	var slow, ending atomic.Bool
	token, answer := config.Token, make(chan struct{})
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		if slow.Swap(false) {
			<-answer
		}
		return token(ctx, expired)
	}
	name := sync.OnceFunc(func() {
		close(answer)
		for calls, err := ana.Unsaved(); err == nil && len(calls) > 0 && calls[0].Author == ""; calls, err = ana.Unsaved() {
			time.Sleep(time.Millisecond)
		}
	})
	config.Progress = func(p client.Progress) {
		if ending.Load() && p.Activity == client.Idle && p.Requests > 0 {
			name()
		}
	}
	ana = newApp(t, config, north).sync()
	slow.Store(true)
	ana.apply(addHours(5))
	ending.Store(true)
	ana.sync()
	wantHours(t, site, "15")
}

func TestSyncWaitsForAnAuthorWhoIsNamedJustAfterItsRun(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	var slow, ending atomic.Bool
	token, answer := config.Token, make(chan struct{})
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		if slow.Swap(false) {
			<-answer
		}
		return token(ctx, expired)
	}
	config.Progress = func(p client.Progress) {
		if p.Activity == client.Idle && p.Requests > 0 && ending.Swap(false) {
			time.AfterFunc(100*time.Millisecond, func() { close(answer) })
		}
	}
	ana := newApp(t, config, north).sync()
	slow.Store(true)
	ana.apply(addHours(5))
	ending.Store(true)
	ana.sync()
	wantHours(t, site, "15")
}

func TestAnEditBetweenTwoLateAnswersGetsItsAuthor(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	a := newApp(t, config, north).sync()
	must(t, a.Close())
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		slow := reopen(t, a.path, client.Config{Token: func(ctx context.Context, expired bool) (string, error) {
			if n := calls.Add(1); n <= 2 {
				time.Sleep(time.Duration(n) * time.Second)
			}
			return config.Token(ctx, expired)
		}})
		for range 2 {
			go slow.apply(addHours(1))
		}
		time.Sleep(1500 * time.Millisecond)
		slow.apply(addHours(1))
		time.Sleep(time.Second)
		must(t, slow.Close())
	})
	reopen(t, a.path, config).sync().wantProblems()
	wantHours(t, site, "13")
}

func TestSyncDoesNotFailForAnEditThatIsNewerThanIt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	config := configFor(site, "ana")
	var ana *app
	var slow, ending atomic.Bool
	token, answer := config.Token, make(chan struct{})
	defer close(answer)
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		if slow.Swap(false) {
			<-answer
		}
		return token(ctx, expired)
	}
	config.Progress = func(p client.Progress) {
		if p.Activity == client.Idle && p.Requests > 0 && ending.Swap(false) {
			slow.Store(true)
			ana.apply(addHours(5))
		}
	}
	ana = newApp(t, config, north).sync()
	ending.Store(true)
	must(t, ana.Sync(t.Context()))
	if unsaved := ana.status().Unsaved; unsaved != 1 {
		t.Errorf("%d edits wait for their author", unsaved)
	}
}
