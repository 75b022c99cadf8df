package client_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// command has the operator erase or reinstate a device.
func command(t *testing.T, site *devicetest.Site, verb, device string) {
	t.Helper()
	if err := site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/"+verb, []string{device}, nil); err != nil {
		t.Error(err)
	}
}

// through opens the store again behind a proxy, which calls before with the number of each request, from 1.
func (a *app) through(proxy *devicetest.Proxy, config client.Config, before func(request int32)) *app {
	var requests atomic.Int32
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		before(requests.Add(1))
		_, _ = w.Write(forward())
	})
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	return a.as(config)
}

// reinstatedAt orders a device erased, and withdraws that just before one of its requests. The first hears the order.
func (a *app) reinstatedAt(t *testing.T, site *devicetest.Site, proxy *devicetest.Proxy, config client.Config, device string, at int32) *app {
	command(t, site, "erase", device)
	return a.through(proxy, config, func(request int32) {
		if request == at {
			command(t, site, "reinstate", device)
		}
	})
}

// withoutSurrender hides a request's own flag, which a 0.3.0 node does not read unless it has an order.
func withoutSurrender(body []byte) []byte {
	size, n := binary.Uvarint(body[1:])
	end, request := 1+n+int(size), new(pb.SyncRequest)
	if err := proto.Unmarshal(body[1+n:end], request); err != nil {
		panic(err)
	}
	request.Surrender = false
	first, err := wire.AppendFrame(nil, wire.SyncRequest, request)
	if err != nil {
		panic(err)
	}
	return append(first, body[end:]...)
}

func TestATabletThatIsReinstatedAsItHandsInKeepsItsStoreAndAppliesNoFailedCall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		at       int32
		rewrite  func([]byte) []byte
		problems []string
		other    string
		listed   int
	}{
		"before its edits arrive": {2, nil, []string{`rejected precondition_failed {"note":"failed"} null`}, `synced  {"note":"other"}`, 0},
		"after they have":         {3, nil, []string{`parked device_erased {"note":"failed"} null`, `parked device_erased {"note":"other"} null`}, "none", 1},
		"on a 0.3.0 node":         {2, withoutSurrender, []string{`rejected precondition_failed {"note":"failed"} null`, `rejected forbidden {"note":"other"} null`}, "none", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, ana, ben := pair(t, north)
			ana.apply(client.Patch(seventeen, client.Fields{"note": "failed"}).If(client.Fields{"status": "open"}))
			ben.apply(client.Patch(seventeen, client.Fields{"status": "held"})).sync()
			ana.sync().apply(client.Put(order("north", 18), client.Fields{"note": "other"}))
			ben.apply(client.Patch(seventeen, client.Fields{"status": "open"})).sync()

			proxy := site.NewProxy()
			proxy.Rewrite = c.rewrite
			ana.reinstatedAt(t, site, proxy, configFor(site, "ana"), "ana", c.at).sync().wantProblems(c.problems...)
			ben.sync().want(seventeen, `synced p {"status":"open"}`)
			ben.want(order("north", 18), c.other)
			if got := strings.Count(site.Office("/v1/refused"), `"other"`); got != c.listed {
				t.Errorf("the office's list has the other edit %d times, want %d", got, c.listed)
			}
		})
	}
}

func TestALargeFailedCallIsHandedInOverALinkThatNeverCarriesItWhole(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	ana.apply(client.Patch(seventeen, client.Fields{"sketch": noise(400_000)}).If(client.Fields{"status": "open"}))
	ben.apply(client.Patch(seventeen, client.Fields{"status": "held"})).sync()
	ana.sync()
	command(t, site, "erase", "ana")
	proxy, config := site.NewFilter(func(r *http.Request) *wire.Refusal {
		if r.URL.Path == wire.SyncPath && r.ContentLength > 100_000 {
			t.Errorf("a request of %d bytes would start afresh after every drop", r.ContentLength)
		}
		return nil
	}), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	if err := ana.as(config).Sync(t.Context()); !errors.Is(err, client.ErrErased) {
		t.Fatal(err)
	}
	wantListed(t, site, map[string]int{"sketch": 1})
}

func TestAnotherUsersFileIsNotHandedInWithoutAnOrder(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	as := func(user string) client.Config {
		token, err := site.IssueToken(auth.Claims{Device: "van", User: user, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
		must(t, err)
		return client.Config{Servers: site.Addrs(), TLS: site.TLS(), Token: client.FixedToken(token)}
	}
	van := newApp(t, as("ana"), north)
	_, err := van.AddFile("", bytes.NewReader(noise(1000)))
	must(t, err)
	van = van.reinstatedAt(t, site, site.NewProxy(), as("ben"), "van", 3).sync()
	if unsent, err := van.as(offline(as("ana"))).UnsentFiles(); len(unsent) != 1 {
		t.Errorf("the file no longer waits for its author: %v, %v", unsent, err)
	}
}

func TestAnEditSavedBeforeAWithdrawnOrderIsOfferedAfterARestore(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	restore := site.BackUp()
	ana = ana.apply(client.Add(seventeen, client.Fields{"hours": 8})).loseReceipts(site, "ana")
	ana = ana.reinstatedAt(t, site, site.NewProxy(), configFor(site, "ana"), "ana", 3).sync()
	ana = ana.as(only(restore(), "ana")).sync()
	ana.wantProblems()
	ana.want(seventeen, `synced p {"hours":8,"status":"open"}`)
}

func TestFilesStayForAsLongAsTheStoreDoes(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	file, err := ana.AddFile("", bytes.NewReader(noise(1000)))
	must(t, err)
	must(t, ana.Sync(t.Context()))
	command(t, site, "erase", "ana")
	// An edit during every request leaves each round of handing in with something unsent.
	var busy atomic.Pointer[app]
	ana = ana.through(site.NewProxy(), configFor(site, "ana"), func(request int32) {
		if err := busy.Load().Apply(client.Put(order("north", 100+request), client.Fields{})); err != nil {
			t.Error(err)
		}
	})
	busy.Store(ana)
	if err := ana.Sync(t.Context()); client.Code(err) != wire.CodeEraseOrdered {
		t.Fatal(err)
	}
	content, err := ana.OpenFile(file)
	must(t, err)
	must(t, content.Close())
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestAFileWhoseCopyAnErasureCutsShortSaysSo(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north)
	command(t, site, "erase", "ana")
	erasing := readerFunc(func([]byte) (int, error) {
		if err := ana.Sync(t.Context()); !errors.Is(err, client.ErrErased) {
			t.Error(err)
		}
		return 0, io.EOF
	})
	if _, err := ana.AddFile("", io.MultiReader(erasing, strings.NewReader("photo"))); !errors.Is(err, client.ErrErased) || errors.Is(err, client.ErrClosed) {
		t.Errorf("AddFile returned %v", err)
	}
}
