package sender_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

var must = devicetest.Must

func direct(site *devicetest.Site, scopes ...string) sender.Options {
	return sender.Options{Options: exchange.Options{Addresses: site.Addrs(), TLS: site.TLS(), Token: exchange.FixedToken(site.Token("sender", scopes...))}}
}

func through(site *devicetest.Site, proxy *devicetest.Proxy) sender.Options {
	options := direct(site)
	options.TLS, options.Dial = proxy.TLS(), func(ctx context.Context, _, address string) (net.Conn, error) { return proxy.Dial(ctx, address) }
	return options
}

func edit(op pb.Edit_Op, field, value string) []*pb.Edit {
	return []*pb.Edit{devicetest.Edit(op, "order", "a", "", field, value)}
}

// stored returns the list that the uploads to a region have appended to.
func stored(t *testing.T, site *devicetest.Site, region string) (list []int) {
	t.Helper()
	tablet, err := client.Open(filepath.Join(t.TempDir(), "db"), client.Config{Servers: site.Addrs(), TLS: site.TLS(), Token: client.FixedToken(site.Token("reader"))})
	must(t, err)
	defer func() { must(t, tablet.Close()) }()
	must(t, errors.Join(tablet.SetNeeds(client.Need{Region: region, Type: "order"}), tablet.Sync(site.Ctx)))
	r, err := tablet.Get(site.Ctx, client.Ref{Region: region, Type: "order", ID: "a"})
	must(t, err)
	must(t, json.Unmarshal(r.Fields["list"].(json.RawMessage), &list))
	return list
}

var regions = []string{"north", "south", "east"}

// wantEachOnce sends numbered appends to each region, calling midway at a third of them, and checks what the cluster then holds.
func wantEachOnce(t *testing.T, site *devicetest.Site, options sender.Options, midway func()) {
	t.Helper()
	const uploads = 150
	for _, region := range regions {
		site.Write(region, edit(pb.Edit_PUT, "list", "[]")...)
	}
	s := sender.New(site.Ctx, options)
	var want []int
	var acknowledged atomic.Int64
	for i := range uploads {
		want = append(want, i)
		if i == uploads/3 {
			midway()
		}
		for _, region := range regions {
			must(t, s.Send(region, edit(pb.Edit_APPEND, "list", fmt.Sprint(i)), func(*pb.Receipt) error { acknowledged.Add(1); return nil }))
		}
		time.Sleep(time.Millisecond) // so that they take many requests
	}
	must(t, s.Close())
	if int(acknowledged.Load()) != uploads*len(regions) {
		t.Errorf("%d acknowledgements of %d uploads", acknowledged.Load(), uploads*len(regions))
	}
	for _, region := range regions {
		got := stored(t, site, region)
		if !options.Ordered {
			slices.Sort(got)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s holds %v", region, got)
		}
	}
}

func TestUploadsApplyOnceThroughFaults(t *testing.T) {
	for name, ordered := range map[string]bool{"in any order": false, "ordered": true} {
		t.Run(name+", with lost replies", func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			proxy := site.NewProxy()
			var requests atomic.Int64
			proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
				reply, n := forward(), int(requests.Add(1))
				if n%3 != 0 {
					devicetest.Cut(w, reply[:len(reply)*(n%4)/4])
				}
				_, _ = w.Write(reply)
			})
			options := through(site, proxy)
			options.Ordered = ordered
			wantEachOnce(t, site, options, func() {})
		})
		t.Run(name+", with a node killed", func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 3)
			options := direct(site)
			options.Ordered = ordered
			wantEachOnce(t, site, options, func() { must(t, site.Kill(0)) })
		})
	}
}

func TestAFailureStopsTheSender(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", edit(pb.Edit_PUT, "note", `"text"`)...)
	mine := wire.Refuse("mine", "the caller's own failure")
	cut := site.NewProxy()
	cut.Handle(func(w http.ResponseWriter, _ func() []byte) { devicetest.Cut(w, nil) })
	impatient, both := through(site, cut), direct(site)
	impatient.Patience, both.Ordered, both.Unsequenced = 200*time.Millisecond, true, true

	for name, c := range map[string]struct {
		options sender.Options
		done    func(*pb.Receipt) error
		code    string // of the refusal, if it is one
	}{
		"a rejected edit":         {options: direct(site), code: "wrong_kind"},
		"a refused upload":        {options: direct(site, "south/*"), code: wire.CodeForbidden},
		"the caller's error":      {options: direct(site), done: func(*pb.Receipt) error { return mine }, code: "mine"},
		"no answer":               {options: impatient},
		"ordered and unsequenced": {options: both},
	} {
		s := sender.New(site.Ctx, c.options)
		_ = s.Send("north", edit(pb.Edit_ADD, "note", "1"), c.done) // Close repeats any failure
		<-s.Context().Done()
		_, later := s.Do("north", edit(pb.Edit_PUT, "note", "1"))
		err := s.Close()
		if err == nil || site.Ctx.Err() != nil || !errors.Is(later, err) || c.code != "" && wire.RefusalFor(err).Code != c.code {
			t.Errorf("%s: Close returned %v, and a later upload %v", name, err, later)
		}
	}
}

func TestAClusterThatIsSlowToAnswerGetsFewerAndLargerRequests(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	proxy, answer := site.NewProxy(), make(chan struct{})
	var requests, acknowledged atomic.Int64
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		requests.Add(1)
		<-answer
		_, _ = w.Write(forward())
	})
	options := through(site, proxy)
	options.InFlight, options.Stall = 1000, time.Hour
	s, began := sender.New(site.Ctx, options), time.Now()
	const uploads = 300
	for range uploads {
		must(t, s.Send("north", edit(pb.Edit_PUT, "note", "1"), func(*pb.Receipt) error { acknowledged.Add(1); return nil }))
		time.Sleep(time.Millisecond)
	}
	site.Eventually("a request that waits holds up no later one", func() bool { return requests.Load() > 1 })
	// The k-th request comes 2k ms after the one before it.
	if n, took := requests.Load(), time.Since(began); n*(n-1) > took.Milliseconds() {
		t.Errorf("%d requests in %v", n, took)
	}
	close(answer)
	must(t, s.Close())
	if acknowledged.Load() != uploads {
		t.Errorf("%d acknowledgements of %d uploads", acknowledged.Load(), uploads)
	}
}
