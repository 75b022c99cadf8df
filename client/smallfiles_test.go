package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// The second request for a file gets no answer until a later one has arrived, so one file at a time would never end.
func TestSmallFilesShareRoundTrips(t *testing.T) {
	t.Parallel()
	for name, refused := range map[string]int64{"sound link": 0, "a fault in one lane": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const count = 30
			site := devicetest.NewSite(t, 1)
			start := func(user string) (*camera, *atomic.Int64) {
				requests, overtaken := new(atomic.Int64), make(chan struct{})
				proxy := site.NewFilter(func(r *http.Request) *wire.Refusal {
					if !strings.Contains(r.URL.Path, "/files/") {
						return nil
					}
					switch requests.Add(1) {
					case 2:
						select {
						case <-overtaken:
						case <-r.Context().Done():
							t.Errorf("%s's files travel one at a time", user)
						case <-site.Ctx.Done():
						}
					case 3:
						close(overtaken)
					case refused:
						return wire.Refuse(wire.CodeUnavailable, "not now")
					}
					return nil
				})
				config := configFor(site, user)
				config.Dial, config.TLS = proxy.Dial, proxy.TLS()
				return newCamera(t, config), requests
			}
			ana, uploads := start("ana")
			ben, downloads := start("ben")
			var files []client.File
			for i := range count {
				files = append(files, ana.take(fmt.Sprint(i), fmt.Append(nil, "thumbnail ", i)))
			}
			must(t, ben.SetPrefetch(client.Prefetch{Need: photoNeed}))
			for _, c := range []*camera{ana, ben} {
				must(t, c.Sync(site.Ctx))
				c.wantStates(files, slices.Repeat([]client.FileState{client.FileCached}, count)...)
			}
			if refused == 0 && (uploads.Load() != count || downloads.Load() != count) {
				t.Errorf("%d files took %d uploads and %d downloads", count, uploads.Load(), downloads.Load())
			}
		})
	}
}
