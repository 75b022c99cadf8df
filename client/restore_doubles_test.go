package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestQueuedMoveCarriesAnAddOnceWhenAnEarlierEditFailsAfterARestore(t *testing.T) {
	t.Parallel()
	for _, adder := range []string{"ana", "ben"} {
		t.Run(adder, func(t *testing.T) {
			t.Parallel()
			site := siteWithHours(t)
			site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "poles", `"unknown"`))
			restore := site.BackUp()
			site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", "", "poles", "1"))
			tablet := newApp(t, configFor(site, "ana"), north, south).sync().apply(client.Add(seventeen, client.Fields{"poles": 2})).sync()
			tablet = tablet.as(configFor(site, adder)).apply(addHours(5)).sync()
			tablet = tablet.as(configFor(site, "ben")).apply(client.Move(seventeen, "south"))

			tablet = tablet.returnsTo(restore(), "ana")
			tablet.wantParked(`{"poles":2}`)
			if hours := tablet.count("SELECT sum(field(fields, 'hours')) FROM records"); hours != 15 {
				t.Errorf("10 + 5 shows as %d", hours)
			}
		})
	}
}

func TestAddOfARecordThatHasMovedSinceTheBackupNeverShowsTwice(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	restore := site.BackUp()
	tablet := newApp(t, configFor(site, "ana"), north, south).sync().apply(addHours(5)).sync()
	officeMoves(site, "north", "south")
	tablet.sync()

	restored := officeMoves(restore(), "north", "south")
	proxy, config := restored.NewProxy(), configFor(restored, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	tablet = tablet.as(config)
	var cut atomic.Bool // the first reply with a receipt ends there
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		r, err := tablet.Get(context.Background(), inTheSouth)
		shown, parked := jsonOf(t, r.Fields), len(tablet.problems()) > 0
		if err != nil || shown != `{"hours":15}` && (!parked || shown != `{"hours":10}`) {
			t.Errorf("between requests, 10 + 5 shows as %s (%v)", shown, err)
		}
		reply := forward()
		for rest := reply; len(rest) > 0 && !cut.Load(); {
			_, size := protowire.ConsumeBytes(rest[1:])
			if size < 0 { // a refusal
				break
			}
			kind := wire.Kind(rest[0])
			rest = rest[1+size:]
			if kind == wire.Receipt {
				cut.Store(true)
				devicetest.Cut(w, reply[:len(reply)-len(rest)])
			}
		}
		_, _ = w.Write(reply)
	})
	tablet.sync().wantParked(`{"hours":5}`)
	tablet.want(inTheSouth, `synced p {"hours":10}`)
	reviewByForce(t, restored, 1)
	tablet.sync().want(inTheSouth, `synced p {"hours":15}`)
}
