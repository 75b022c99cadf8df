package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

var inTheEast = order("east", 17)

func step(ref client.Ref, name string) client.Edit {
	return client.Append(ref, client.Fields{"steps": name})
}

func TestSecondUserWaitsOnARecordThatHasMoved(t *testing.T) {
	t.Parallel()
	site, ana, office := pair(t, north, south)
	ana.apply(step(seventeen, "first"))
	office.apply(client.Move(seventeen, "south")).sync()
	ben := ana.as(configFor(site, "ben"))
	must(t, ben.Sync(t.Context()))
	if err := ben.apply(step(inTheSouth, "second")).Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) {
		t.Errorf("the sync ended with %v", err)
	}
	ana = ben.as(configFor(site, "ana"))
	must(t, ana.Sync(t.Context()))
	ana.as(configFor(site, "ben")).sync().want(inTheSouth, `synced p {"status":"open","steps":["first","second"]}`)
}

func TestSecondUserDoesNotWaitForAnotherRecordWithTheSameID(t *testing.T) {
	t.Parallel()
	for _, live := range []bool{false, true} {
		site, ana, office := pair(t, north, south)
		site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "n", "1"), devicetest.Edit(pb.Edit_PUT, "order", "18", "p", "n", "1"))
		ana.sync().apply(step(seventeen, "ana")).apply(client.Move(seventeen, "east")).apply(step(inTheEast, "ana"))
		ana.apply(client.Put(order("north", 18), client.Fields{})).apply(step(order("north", 18), "ana"))
		ben := ana.as(configFor(site, "ben"))
		if live {
			defer ben.live()() //nolint:errcheck // it is cancelled
		}
		ben.apply(step(inTheSouth, "ben"), step(order("south", 18), "ben"))
		if live {
			site.Eventually("the call is saved", func() bool { return ben.status().Unsaved == 5 })
		} else {
			must(t, ben.Sync(t.Context()))
		}
		office.sync().want(inTheSouth, `synced p {"n":1,"steps":["ben"]}`)
	}
}

func TestCallsKeepTheirOrderWhenTheRecordMovesBack(t *testing.T) {
	t.Parallel()
	site, ana, office := pair(t, north, south)
	office.apply(client.Move(seventeen, "south")).sync()
	ana = ana.apply(step(seventeen, "first")).loseReceipts(site, "ana").apply(step(seventeen, "second"))
	office.apply(client.Move(inTheSouth, "north")).sync()
	ana.sync().want(seventeen, `synced p {"status":"open","steps":["first","second"]}`)
}

func TestOwnMoveWaitsForACallThatFollowsTheRecord(t *testing.T) {
	t.Parallel()
	site, ana, office := pair(t, north, south, east)
	ana.apply(step(seventeen, "first")).apply(client.Move(seventeen, "east")).apply(step(inTheEast, "second"))
	office.apply(client.Move(seventeen, "south")).sync()
	// The first call learns of the south. The link drops on its way there, and the record returns to the north.
	proxy, config := site.NewProxy(), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var requests atomic.Int32
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		if requests.Add(1) != 2 {
			_, _ = w.Write(forward())
			return
		}
		if err := errors.Join(office.Apply(client.Move(inTheSouth, "north")), office.Sync(t.Context())); err != nil {
			t.Error(err)
		}
		devicetest.Cut(w, nil)
	})
	ana = ana.as(config)
	ana.sync().wantProblems()
	ana.want(inTheEast, `synced p {"status":"open","steps":["first","second"]}`)
}

func TestMoveDoesNotFollowARivalOnFromItsTarget(t *testing.T) {
	t.Parallel()
	_, ana, office := pair(t, north, south, east)
	must(t, ana.Move(seventeen, "east", "q"))
	ana.apply(step(inTheEast, "after"))
	office.apply(client.Move(seventeen, "east")).apply(client.Move(inTheEast, "south")).sync()
	lost := ana.sync().wantProblems("conflict moved null null", `rejected aborted {"steps":"after"} null`)[0]
	if lost.MovedTo != "south" || lost.Edit.Ref != seventeen || lost.Edit.To != "east" {
		t.Errorf("%+v", lost)
	}
	ana.want(inTheSouth, `synced p {"status":"open"}`)
}

func TestCallsOnBothRowsOfAMovedRecordKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for _, resumed := range []bool{false, true} {
		t.Run(fmt.Sprint("resumed ", resumed), func(t *testing.T) {
			t.Parallel()
			ana := showingBothRows(t, resumed).apply(step(seventeen, "first")).apply(step(inTheSouth, "second"))
			ana.sync().want(inTheSouth, `synced p {"status":"open","steps":["first","second"]}`)
		})
	}
}

// showingBothRows has the link drop after a reply's first table: for good after the south, or after the north while the record moves.
func showingBothRows(t *testing.T, resumed bool) *app {
	site, ana, _ := pair(t, north, south)
	if resumed {
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "p")) // so that the reply has the table
	} else {
		must(t, ana.SetNeeds(south, north))
		officeMoves(site, "north", "south")
	}
	proxy, config := site.NewProxy(), configFor(site, "ana")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	var requests atomic.Int32
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		n := requests.Add(1)
		if n > 1 && resumed {
			_, _ = w.Write(forward())
			return
		} else if n > 1 {
			cancel()
			devicetest.Cut(w, nil)
		}
		reply := forward()
		if resumed {
			officeMoves(site, "north", "south")
		}
		devicetest.Cut(w, throughFirstTable(reply))
	})
	ana = ana.as(config)
	if err := ana.Sync(ctx); (err == nil) != resumed {
		t.Fatalf("the sync ended with %v", err)
	}
	return ana.as(configFor(site, "ana"))
}

func throughFirstTable(reply []byte) []byte {
	source := bytes.NewReader(reply)
	frames := bufio.NewReader(source)
	for {
		kind, payload, err := wire.ReadFrame(frames)
		if err != nil || kind == wire.TableEnd {
			break
		}
		if part := new(pb.Part); kind == wire.Part && proto.Unmarshal(payload, part) == nil {
			_, _ = frames.Discard(int(part.Snapshot.GetSize() + part.LogSize))
		}
	}
	return reply[:len(reply)-source.Len()-frames.Buffered()]
}

// A node reads a reply's tables one after the other. The proxy stretches that moment, with the start of one reply and the end of a later one.
func TestCallsKeepTheirOrderIfTheRecordMovesWithinAShortReply(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{true, false} {
		site, ana, _ := pair(t, north, south)
		site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "18", "p")) // so that the reply has the table
		proxy, config := site.NewProxy(), configFor(site, "ana")
		config.Dial, config.TLS = proxy.Dial, proxy.TLS()
		proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
			before := throughFirstTable(forward())
			officeMoves(site, "north", "south")
			after := forward()
			_, _ = w.Write(append(before, after[len(throughFirstTable(after)):]...))
		})
		ana = ana.as(config).sync().apply(step(seventeen, "first")).apply(step(inTheSouth, "second"))
		proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
			reply := forward()
			if !answered { // as by a node of 0.3.0
				reply = withoutWhereabouts(reply)
			}
			_, _ = w.Write(reply)
		})
		ana.sync().want(inTheSouth, `synced p {"status":"open","steps":["first","second"]}`)
	}
}

func withoutWhereabouts(reply []byte) []byte {
	source := bytes.NewReader(reply)
	for frames := bufio.NewReader(source); ; {
		start := len(reply) - source.Len() - frames.Buffered()
		switch kind, _, _ := wire.ReadFrame(frames); kind {
		case wire.Hello, wire.Heartbeat:
		case wire.Whereabouts:
			return append(reply[:start], reply[len(reply)-source.Len()-frames.Buffered():]...)
		default:
			return reply
		}
	}
}

func TestOneIDInTwoRegionsCostsOneRequest(t *testing.T) {
	t.Parallel()
	site, ana, _ := pair(t, north, south)
	for _, size := range []int{10, 50_000} {
		site.Write("south", devicetest.Noise("order", "17", "p", size))
		ana.sync().apply(step(seventeen, "first")).apply(step(inTheSouth, "second"))
		if got := ana.sync().status().Requests; got != 2 {
			t.Errorf("after %d bytes the calls took %d requests", size, got)
		}
	}
}

func TestALiveSyncSavesOneIDInTwoRegionsWhileTheAppKeepsEditing(t *testing.T) {
	t.Parallel()
	site, ana, office := pair(t, north, south)
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "17", "p"))
	ana.sync().apply(step(seventeen, "first")).apply(step(inTheSouth, "second"))
	var editor atomic.Pointer[app]
	proxy, config := site.NewFilter(func(*http.Request) *wire.Refusal {
		_ = editor.Load().Apply(client.Put(order("north", 18), client.Fields{}).Overwriting()) // it fails once the app is closed
		return nil
	}), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	ana = ana.as(config)
	editor.Store(ana)
	defer ana.live()() //nolint:errcheck // it is cancelled
	site.Eventually("the later call is saved", func() bool {
		r, err := office.sync().Get(t.Context(), inTheSouth)
		return err == nil && r.Fields["steps"] != nil
	})
}
