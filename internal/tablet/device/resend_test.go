package device_test

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// receiptLast moves a reply's first receipt behind its tables, where a node puts that of a shard which is slow to commit.
func receiptLast(reply []byte) []byte {
	rest, end := bytes.NewReader(reply), len(reply)-2
	in := bufio.NewReader(rest)
	read := func() int { return len(reply) - rest.Len() - in.Buffered() }
	for {
		from := read()
		switch kind, _, err := wire.ReadFrame(in); {
		case err == nil && kind == wire.Receipt && read() <= end:
			return slices.Concat(reply[:from], reply[read():end], reply[from:read()], reply[end:])
		case err != nil || kind != wire.Hello && kind != wire.Heartbeat:
			return reply
		}
	}
}

func TestAnUploadWhoseReceiptIsBehindTheBulkIsSentAgainOnlyWithANewEdit(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	(&slowTablet{site: site}).load(1, assets)
	for name, edits := range map[string]int{"ana": 1, "ben": 2} {
		s, proxy, config := &slowTablet{site: site, link: new(devicetest.Link)}, site.NewProxy(), site.Config(name)
		proxy.Handle(func(w http.ResponseWriter, forward func() []byte) { _, _ = w.Write(receiptLast(forward())) })
		config.TLS = proxy.TLS()
		config.Dial = func(ctx context.Context, _ string) (net.Conn, error) { return s.link.Dial(ctx, proxy.Addr()) }
		sentApart, receipts := 0, 0
		config.Observer.Request = func(_ string, request *pb.SyncRequest, uploads []*device.Upload) {
			if len(request.Tables) == 0 {
				sentApart += len(uploads)
			}
		}
		config.Observer.Receipt = func(u *device.Upload, receipt *pb.Receipt) {
			if receipt.Error == nil {
				receipts += len(u.Edits)
			}
		}
		s.link.Rate.Store(slowRate)
		s.tablet = newTablet(t, config, assets)
		s.save("south", edit(pb.Edit_PUT, "order", name+"1", "p"))
		s.startSync()
		s.awaitBulk()
		if edits > 1 {
			s.save("south", edit(pb.Edit_PUT, "order", name+"2", "p"))
			site.Eventually("both edits are saved", func() bool { return s.Status().Uploads == 2 })
		}
		s.link.Rate.Store(0)
		must(t, <-s.synced)
		if receipts != edits || edits == 1 && sentApart > 0 {
			t.Errorf("%d edits got %d receipts, and %d uploads went beside the download", edits, receipts, sentApart)
		}
	}
}
