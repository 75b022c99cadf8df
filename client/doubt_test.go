package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func siteWithHours(t *testing.T) *devicetest.Site {
	site := devicetest.NewSite(t, 1)
	newApp(t, configFor(site, "office"), north).apply(client.Put(seventeen, client.Fields{"hours": 10}).At("p")).sync()
	return site
}

func addHours(n int64) client.Edit { return client.Add(seventeen, client.Fields{"hours": n}) }

func TestAnotherUsersAddInDoubtHidesNoRecord(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ben := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).loseReceipts(site, "ana").as(configFor(site, "ben"))
	for _, need := range []client.Need{south, north} {
		must(t, ben.SetNeeds(need))
		must(t, ben.Sync(t.Context()))
	}
	ben.want(seventeen, `synced p {"hours":15}`)
	newApp(t, configFor(site, "office"), north).sync().apply(addHours(100)).sync()
	must(t, ben.Sync(t.Context()))
	ben.want(seventeen, `synced p {"hours":115}`)
	ben.as(configFor(site, "ana")).sync().want(seventeen, `synced p {"hours":115}`)
}

func TestWithdrawalShowsAnAddInDoubtOnce(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ben := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).loseReceipts(site, "ana").as(configFor(site, "ben"))
	ben.apply(addHours(100)).want(seventeen, `pending p {"hours":115}`)
	calls, err := ben.Unsaved()
	must(t, err)
	must(t, ben.Withdraw(calls[1].ID))
	ben.want(seventeen, `pending p {"hours":15}`)
	ben.sync().apply(addHours(100)).want(seventeen, `pending p {"hours":115}`)
	ben.withdrawFirst().want(seventeen, `synced p {"hours":15}`)
}

func TestAnAddMadeWhileASyncWaitedShowsOnceOnWhatThatBrings(t *testing.T) {
	t.Parallel()
	for _, cloned := range []bool{false, true} {
		site := siteWithHours(t)
		config, waiting, linkUp := configFor(site, "ana"), make(chan struct{}, 100), make(chan struct{})
		ana := newApp(t, config, north).sync()
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			waiting <- struct{}{}
			<-linkUp
			return site.Dial(ctx, address)
		}
		ana = ana.as(config)
		site.Write("north", devicetest.Edit(pb.Edit_ADD, "order", "17", "", "hours", "100"))
		if !cloned {
			ana.apply(client.Put(order("north", 18), client.Fields{}).At("p"))
		}
		ended := make(chan error)
		go func() { ended <- ana.Sync(t.Context()) }()
		<-waiting
		ana.apply(addHours(5))
		if cloned {
			dir := filepath.Join(t.TempDir(), "clone")
			must(t, os.CopyFS(dir, os.DirFS(filepath.Dir(ana.path))))
			reopen(t, filepath.Join(dir, filepath.Base(ana.path)), configFor(site, "ana")).sync()
		}
		close(linkUp)
		must(t, <-ended)
		ana.want(seventeen, `pending p {"hours":115}`)
		ana.sync().want(seventeen, `synced p {"hours":115}`)
	}
}

// syncOneReply lets a sync have its first reply, and ends it when its second request has left.
func (a *app) syncOneReply(site *devicetest.Site, name string) *app {
	a.t.Helper()
	ctx, cancel := context.WithCancel(a.t.Context())
	defer cancel()
	proxy, config := site.NewProxy(), configFor(site, name)
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var requests atomic.Int32
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		if requests.Add(1) == 1 {
			_, _ = w.Write(forward())
			return
		}
		cancel()
		devicetest.Cut(w, nil)
	})
	a = a.as(config)
	if a.Sync(ctx) == nil {
		a.t.Fatal("it synced with one reply")
	}
	return a.as(configFor(site, name))
}

func TestAddThatFollowsItsRecordDoesNotHideIt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	ana := newApp(t, configFor(site, "ana"), north, south).sync().apply(addHours(5))
	newApp(t, configFor(site, "office"), north).sync().apply(client.Move(seventeen, "south")).sync()
	ana = ana.syncOneReply(site, "ana")
	ana.want(inTheSouth, `pending p {"hours":15}`)
	ana.sync().want(inTheSouth, `synced p {"hours":15}`)
}

// rewriteRequest returns a Proxy.Rewrite that changes a request's first frame.
func rewriteRequest(change func(*pb.SyncRequest)) func([]byte) []byte {
	return func(body []byte) []byte {
		payload, size := protowire.ConsumeBytes(body[1:])
		request := new(pb.SyncRequest)
		_ = proto.Unmarshal(payload, request)
		change(request)
		frame, _ := wire.AppendFrame(nil, wire.SyncRequest, request)
		return append(frame, body[1+size:]...)
	}
}

// A node of release 0.4.0 does not know the question.
func TestATableThatMayHoldAnAddIsNotTakenFromANodeThatDoesNotSay(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).loseReceipts(site, "ana")
	proxy, config := site.NewProxy(), configFor(site, "ben")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	config.Progress = func(p client.Progress) {
		if p.Err != nil && strings.Contains(p.Err.Error(), "upgraded") {
			cancel()
		}
	}
	proxy.Rewrite = rewriteRequest(func(request *pb.SyncRequest) {
		for _, table := range request.Tables {
			table.Writers = nil
		}
	})
	tablet = tablet.as(config)
	if err := tablet.Sync(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("the sync ended with %v", err)
	}
	tablet.want(seventeen, `pending p {"hours":15}`)
}

func TestATableIsTakenThoughTheClusterRefusesTheProbeForAReceipt(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	tablet := newApp(t, configFor(site, "ana"), north).sync().apply(addHours(5)).loseReceipts(site, "ana")
	officeAdds(site, "100")
	proxy, config := site.NewProxy(), configFor(site, "ben")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		_, hello := protowire.ConsumeBytes(reply[1:])
		if rest := reply[1+hello:]; wire.Kind(rest[0]) == wire.Receipt {
			_, size := protowire.ConsumeBytes(rest[1:])
			refused, _ := wire.AppendFrame(nil, wire.Receipt, &pb.Receipt{Error: &pb.Error{Code: wire.CodeUnavailable}})
			reply = slices.Concat(reply[:1+hello], refused, rest[1+size:])
		}
		_, _ = w.Write(reply)
	})
	tablet = tablet.as(config)
	must(t, tablet.Sync(t.Context()))
	tablet.want(seventeen, `pending p {"hours":115}`)
}
