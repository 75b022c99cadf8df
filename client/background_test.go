package client_test

import (
	"crypto/rand"
	"strconv"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestSyncForSendsEveryEditBeforeItDownloads(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Noise("order", "large", "", 500_000))
	config, sentFirst := configFor(site, "ana"), int64(0)
	config.Progress = func(p client.Progress) {
		if p.Downloaded == 0 {
			sentFirst = max(sentFirst, p.Uploaded)
		}
	}
	ana := newApp(t, config, north)
	const edits, size = 40, 30_000 // several requests' worth
	for i := range edits {
		sketch := make([]byte, size)
		_, _ = rand.Read(sketch)
		must(t, ana.Apply(client.Put(client.Ref{Region: "north", Type: "order", ID: strconv.Itoa(i)}, client.Fields{"sketch": sketch})))
	}
	finished, err := ana.SyncFor(t.Context(), time.Hour)
	if !finished || err != nil || !ana.Ready(north) || sentFirst < edits*size {
		t.Errorf("finished: %v, %v, with %d bytes sent before the download", finished, err, sentFirst)
	}
}
