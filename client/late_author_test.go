package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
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
