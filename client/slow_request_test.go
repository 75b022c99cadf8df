package client_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// attachSlowly begins an Attach to the order, and returns the function that lets its copy end.
func (a *app) attachSlowly(name string) (finish func()) {
	source, pipe := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		_, err := a.Attach(seventeen, "photo", name, source)
		ended <- err
	}()
	_, err := io.WriteString(pipe, name)
	must(a.t, err)
	return func() {
		must(a.t, pipe.Close())
		must(a.t, <-ended)
	}
}

func TestASlowPhotoReplacesNoLaterValueOfARow(t *testing.T) {
	_, a := newJudge(t)
	want := func(name string, problems int) {
		t.Helper()
		if got := a.sees(seventeen); !strings.Contains(got, name) || len(a.problems()) != problems {
			t.Errorf("the order is %s, with the problems %s", got, jsonOf(t, a.problems()))
		}
	}
	first, second := a.attachSlowly("first"), a.attachSlowly("second")
	a.apply(client.Patch(seventeen, client.Fields{"hours": 5}))
	first()
	second()
	want("second", 0)
	third, fourth := a.attachSlowly("third"), a.attachSlowly("fourth")
	fourth()
	third()
	want("fourth", 1)
	p := a.problems()[0]
	if p.Code != "kept_server" || !strings.Contains(jsonOf(t, p.Lost), "third") {
		t.Errorf("the problem is %s", jsonOf(t, p))
	}
	must(t, a.Resolve(p.ID, client.Patch(seventeen, p.Lost)))
	want("third", 0)
}

func TestAPhotoForARowGetsTheAuthorWhoIsNamedDuringItsCopy(t *testing.T) {
	j, a := newJudge(t)
	config := j.user("ana")
	var slow atomic.Bool
	token, answer := config.Token, make(chan struct{})
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		if slow.Swap(false) {
			<-answer
		}
		return token(ctx, expired)
	}
	a = a.as(config)
	slow.Store(true)
	finish := a.attachSlowly("first")
	close(answer)
	a.sync()
	finish()
	if a.sync().wantProblems(); len(j.requests()) != 1 || a.status().UnsentFiles != 0 {
		t.Errorf("%d requests have come, and %d files have not", len(j.requests()), a.status().UnsentFiles)
	}
}

func TestAPhotoForARowDoesNotTakeTheAuthorOfALaterEdit(t *testing.T) {
	j, a := newJudge(t)
	must(t, a.Close())
	ben := j.user("ben").Token
	bubble.Test(t, func(t *testing.T) {
		var signedIn atomic.Bool
		slow := reopen(t, a.path, client.Config{Token: func(ctx context.Context, expired bool) (string, error) {
			if !signedIn.Load() {
				return "", errors.New("offline")
			}
			time.Sleep(500 * time.Millisecond)
			return ben(ctx, expired)
		}})
		finish := slow.attachSlowly("first")
		signedIn.Store(true)
		slow.apply(addHours(1))
		finish()
		time.Sleep(10 * time.Second)
		calls, err := slow.Unsaved()
		if problems := slow.problems(); err != nil || len(calls) != 1 || len(problems) != 1 || problems[0].Edit.Op != "patch" {
			t.Errorf("the calls are %s, and the problems %s (%v)", jsonOf(t, calls), jsonOf(t, problems), err)
		}
	})
}

func TestASlowPhotoMeetsNoConflictWithWhatWasThereBeforeIt(t *testing.T) {
	j, a := newJudge(t)
	want := func(name string) {
		t.Helper()
		if got := a.sees(seventeen); !strings.Contains(got, name) || len(a.problems()) > 0 {
			t.Errorf("the order is %s, with the problems %s", got, jsonOf(t, a.problems()))
		}
	}
	finish := a.attachSlowly("first")
	j.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "photo", "null"))
	a.sync()
	finish()
	want("first")

	finish = a.apply(client.Patch(seventeen, client.Fields{"photo": "none"})).attachSlowly("second")
	calls, err := a.Unsaved()
	must(t, errors.Join(err, a.Withdraw(calls[len(calls)-1].ID)))
	finish()
	want("second")
}

func TestASlowPhotoDoesNotUndoItsRemovalFromARow(t *testing.T) {
	_, a := newJudge(t)
	for i, removal := range []client.Edit{client.Patch(seventeen, client.Fields{"photo": nil}), client.Delete(seventeen)} {
		finish := a.attachSlowly("wrong")
		a.apply(removal)
		finish()
		if got := a.sees(seventeen); strings.Contains(got, "wrong") || len(a.problems()) != i+1 {
			t.Errorf("after a %s the order is %s, with the problems %s", removal.Op, got, jsonOf(t, a.problems()))
		}
	}
}
