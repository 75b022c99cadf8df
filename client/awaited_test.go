package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestASignInDoesNotTakeAnEditWhoseAuthorIsAwaited(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	for _, store := range []string{"new", "used"} {
		a := newApp(t, configFor(site, "ana"), north)
		if store == "used" {
			a.sync()
		}
		config, ana, ben, answer := configFor(site, "ana"), site.Token("ana"), site.Token("ben"), make(chan struct{})
		var asked atomic.Bool
		config.Token = func(context.Context, bool) (string, error) {
			if asked.Swap(true) {
				return ana, nil
			}
			<-answer
			return ben, nil
		}
		a = a.as(config).apply(client.Put(order("north", store), client.Fields{}))
		_ = a.Sync(t.Context()) // it says that an edit waits
		close(answer)
		site.Eventually("the answer has come", func() bool { return a.status().User == "ben" })
		calls, err := a.Unsaved()
		if err != nil || len(calls) != 1 || calls[0].Author != "ben" {
			t.Errorf("a %s store has %+v, %v", store, calls, err)
		}
	}
}
