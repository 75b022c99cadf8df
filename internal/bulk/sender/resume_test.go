package sender_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestUploadsOfAnySizeRepeatLittleOnALinkThatDropsEachMegabyte(t *testing.T) {
	longtest.Only(t)
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := devicetest.NewSite(t, 3)
	for _, c := range []struct{ uploads, records, size, inFlight int }{{1, 2, 3 << 20, 8}, {25, 1, 600_000, 2}, {1500, 1, 5000, 1}} {
		t.Run(fmt.Sprint(c.uploads, " uploads"), func(t *testing.T) {
			t.Parallel()
			link := &devicetest.Link{Allow: func(string) (int, int, error) { return 1 << 20, 1 << 20, nil }}
			options := direct(site)
			options.InFlight, options.Ordered = c.inFlight, c.inFlight == 1
			options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return link.Dial(ctx, address) }
			s, content := sender.New(site.Ctx, options), 0
			var changed atomic.Int64
			for i := range c.uploads {
				var edits []*pb.Edit
				for n := range c.records {
					edits = append(edits, devicetest.Noise("order", fmt.Sprint(c.size, i, n), "", c.size))
				}
				upload, _, err := wire.SealUpload(fmt.Sprint("r", c.uploads), 0, edits)
				must(t, err)
				content += len(upload.Content)
				must(t, s.SendUpload(upload, func(r *pb.Receipt) error { changed.Add(int64(r.Changed)); return nil }))
			}
			must(t, s.Close())
			if sent := link.Up.Load(); changed.Load() != int64(c.uploads*c.records) || sent > int64(content)*11/10 {
				t.Errorf("%d records were saved, and %d bytes took %d", changed.Load(), content, sent)
			}
		})
	}
}
