package rendezvous

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/memnet"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

type run struct {
	*testing.T
	network  *memnet.Network
	hub      *Hub
	failures map[string]chan error
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inRun(t *testing.T, test func(r *run)) {
	bubble.Test(t, func(t *testing.T) {
		r := &run{T: t, network: memnet.New(time.Millisecond), failures: map[string]chan error{}}
		listener, err := r.network.Host("hub").Listen("hub:1")
		must(t, err)
		r.hub, err = NewHub(listener, HubOptions{Secret: "s", Names: []string{"a", "b"}, Plan: []byte("plan"), Dir: t.TempDir(), Failed: r.noteFailure("hub")})
		must(t, err)
		defer r.hub.Close(nil)
		test(r)
	})
}

func (r *run) noteFailure(name string) func(error) {
	failed := make(chan error, 1)
	r.failures[name] = failed
	return func(err error) { failed <- err }
}

func (r *run) tryToJoin(host, name, secret string) (*Member, error) {
	from := r.network.Host(host)
	m, err := Join(r.Context(), MemberOptions{
		Address: "hub:1", Secret: secret, Name: name, Failed: r.noteFailure(host),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) { return from.Dial(ctx, address) },
	})
	if err == nil {
		r.Cleanup(func() { m.Leave(nil) })
	}
	return m, err
}

func (r *run) join(name string) *Member {
	m, err := r.tryToJoin(name, name, "s")
	must(r.T, err)
	return m
}

func (r *run) wantFailure(of, text string, within time.Duration) {
	r.Helper()
	select {
	case err := <-r.failures[of]:
		if !strings.Contains(err.Error(), text) {
			r.Errorf("%s has heard %q, and not %q", of, err, text)
		}
	case <-time.After(within):
		r.Errorf("%s has not heard %q within %v", of, text, within)
	}
}

func TestMembersMeetAndHandInFiles(t *testing.T) {
	inRun(t, func(r *run) {
		a, b, ctx := r.join("a"), r.join("b"), r.Context()
		must(r.T, errors.Join(a.Arrive(ctx, "step", "first"), a.Arrive(ctx, "step", "again")))
		last := time.Now().Add(time.Hour)
		time.AfterFunc(time.Hour, func() { _ = b.Arrive(ctx, "step", "") })
		met, err := a.Await(ctx, "step", 2)
		if must(r.T, err); met.At.Sub(last).Abs() > time.Second || met.Notes["a"] != "first" || string(a.Plan) != "plan" {
			r.Errorf("they met %v after the last had come, with %v and the plan %q", met.At.Sub(last), met.Notes, a.Plan)
		}
		path := filepath.Join(r.TempDir(), "record")
		must(r.T, errors.Join(os.WriteFile(path, []byte("text"), 0o600), b.HandIn(ctx, path)))
		if text, err := os.ReadFile(filepath.Join(r.hub.Dir, "record")); string(text) != "text" {
			r.Errorf("the hub has %q: %v", text, err)
		}
		r.hub.Close(nil)
		a.AwaitEnd()
		if len(r.failures["a"]) > 0 {
			r.Error(<-r.failures["a"])
		}
	})
}

func TestAFailureReachesAllAtOnceWithItsCause(t *testing.T) {
	inRun(t, func(r *run) {
		r.join("a")
		r.join("b").Leave(errors.New("the disk is full"))
		r.wantFailure("hub", "b: the disk is full", time.Second)
		r.wantFailure("a", "b: the disk is full", time.Second)
	})
}

func TestASilentMachineEndsTheRun(t *testing.T) {
	inRun(t, func(r *run) {
		r.join("a")
		r.join("b")
		r.network.Cut("b", "hub")
		r.wantFailure("hub", "b: it has been silent", Patience+2*time.Second)
		r.wantFailure("a", "b: it has been silent", time.Second)
		r.wantFailure("b", "call the lead", Patience)
	})
}

func TestOnlyAMachineThatMayBeAwayJoinsAgain(t *testing.T) {
	inRun(t, func(r *run) {
		a := r.join("a")
		for want, c := range map[string][2]string{"has joined its run already": {"a", "s"}, "has no c": {"c", "s"}, "other keys": {"b", "wrong"}} {
			if _, err := r.tryToJoin("stranger", c[0], c[1]); err == nil || !strings.Contains(err.Error(), want) {
				r.Errorf("joining as %v gives %v", c, err)
			}
		}
		must(r.T, a.MayBeAway(r.Context(), true))
		r.network.Cut("a", "hub")
		time.Sleep(Absence / 2)
		_, err := r.tryToJoin("rebooted", "a", "s")
		must(r.T, err)
		if len(r.failures["hub"])+len(r.failures["a"]) > 0 {
			r.Error("the run has failed")
		}
	})
}
