package device_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// withOutage ends a region's tables with "unavailable" while down is set.
func withOutage(t *testing.T, site *devicetest.Site, config device.Config, region string, down *atomic.Bool) device.Config {
	var asked atomic.Pointer[pb.SyncRequest]
	config.Observer.Request = func(_ string, request *pb.SyncRequest, _ []*device.Upload) { asked.Store(request) }
	upstream := &http.Transport{TLSClientConfig: site.TLS()}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		out := r.Clone(r.Context())
		out.RequestURI, out.URL.Scheme, out.URL.Host, out.Host = "", "https", site.Addrs()[0], ""
		_ = http.NewResponseController(w).EnableFullDuplex()
		response, err := upstream.RoundTrip(out)
		if err != nil {
			return
		}
		defer response.Body.Close()
		for in := bufio.NewReader(response.Body); ; _ = http.NewResponseController(w).Flush() {
			kind, payload, err := wire.ReadFrame(in)
			if err != nil {
				return
			}
			end, part := new(pb.TableEnd), new(pb.Part)
			if kind == wire.TableEnd && down.Load() && proto.Unmarshal(payload, end) == nil {
				if tables := asked.Load().GetTables(); int(end.Table) < len(tables) && tables[end.Table].Region == region {
					end.Error = wire.Refuse(wire.CodeUnavailable, "no quorum").Proto()
					payload, _ = proto.Marshal(end)
				}
			} else if kind == wire.Part {
				_ = proto.Unmarshal(payload, part)
			}
			_, _ = w.Write(slices.Concat([]byte{byte(kind)}, record.AppendBytes(nil, payload)))
			_, _ = io.CopyN(w, in, int64(part.Snapshot.GetSize()-part.Snapshot.GetOffset()+part.LogSize))
		}
	}))
	t.Cleanup(upstream.CloseIdleConnections)
	t.Cleanup(server.Close)
	config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}
	return config
}

func TestLiveGoesOnWhileOneRegionIsUnavailable(t *testing.T) {
	t.Parallel()
	site, south := siteWithTally(t, 1), record.Table{Region: "south", Type: orders.Type}
	var down atomic.Bool
	down.Store(true)
	tab := newTablet(t, withOutage(t, site, site.Config("ana"), south.Region, &down), orders, south)
	ctx, stop := context.WithCancel(site.Ctx)
	var live sync.WaitGroup
	defer live.Wait()
	defer stop()
	live.Go(func() { _ = tab.Live(ctx) })
	site.Eventually("the tally has arrived", func() bool { return tab.field(orders, tally, "n") == "0" })
	for _, want := range []string{"11", "22"} {
		tab.add(orders, 1)
		tab.Edited()
		site.Write(orders.Region, edit(pb.Edit_ADD, orders.Type, tally, "", "n", "10"))
		site.Eventually("both edits are saved and shown", func() bool {
			summary, err := tab.store.Summary()
			return err == nil && len(summary.Unsaved) == 0 && tab.field(orders, tally, "n") == want
		})
	}
	if tab.Status().Phase == device.UpToDate {
		t.Error("it is up to date without one of its tables")
	}
	down.Store(false)
	site.Eventually("the other table is back", func() bool { return tab.Status().Phase == device.UpToDate })
}

// withOwnNeed is a store that needs a table for itself, as one with requests does.
type withOwnNeed struct {
	device.Store
	table record.Table
}

func (s withOwnNeed) BeginSync(time.Time) ([]device.Need, error) { return s.OwnNeeds() }
func (s withOwnNeed) OwnNeeds() ([]device.Need, error) {
	return []device.Need{{Table: s.table}}, nil
}

func TestSyncEndsWhileOnlyItsVerdictsAreUnavailable(t *testing.T) {
	t.Parallel()
	site, verdicts := siteWithTally(t, 1), record.Table{Region: "south", Type: "_verdict"}
	var down atomic.Bool
	down.Store(true)
	config := withOutage(t, site, site.Config("ana"), verdicts.Region, &down)
	tab := newTablet(t, config, orders)
	var err error
	tab.Device, err = device.New(withOwnNeed{tab.store, verdicts}, config)
	must(t, err)
	tab.sync(site.Ctx)
	if tab.field(orders, tally, "n") != "0" {
		t.Error("the app's table has not arrived")
	}
}
