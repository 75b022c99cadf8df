package check

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// cutter drops a reply just before a frame of one kind, once onCut has returned.
type cutter struct {
	http.ResponseWriter
	kind  byte
	skip  int // frames of that kind to let through
	onCut func()
}

func (c *cutter) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c *cutter) Write(frame []byte) (int, error) {
	if frame[0] == c.kind {
		c.skip--
		if c.skip < 0 {
			c.onCut()
			panic(http.ErrAbortHandler)
		}
	}
	return c.ResponseWriter.Write(frame)
}

// An upload applies, but its receipt is lost and its store is then restored. The restored store uses the number again, is
// refused, and sends its next upload with that number as stored_through. The checker must still learn of the first upload.
func TestLostReceiptIsSettledUnderARestoredStoresMark(t *testing.T) {
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	w, err := Start(ctx, Options{Admin: c.Admin(), TLS: c.TLS(), Addresses: c.Addrs, Regions: 1, Probes: 1})
	must(err)
	link, err := w.newTap(w.auditor, rand.New(rand.NewPCG(0, 0)))
	must(err)
	defer link.close()
	cuts := make(chan *cutter, 1) // for the next request
	link.server.Handler = http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		select {
		case cut := <-cuts:
			cut.ResponseWriter, reply = reply, cut
		default:
		}
		link.ServeHTTP(reply, r)
	})
	// edit opens a store, puts a record, and calls then before it closes the store.
	edit := func(dir, id string, then func(*client.Client)) {
		step := link.begin(false)
		setup := appSetup{filepath.Join(dir, "store.db"), c.Addrs(), link.address, link.certificate, nil}
		app, err := openApp(setup, DialTCP, func(context.Context, bool) (string, error) { return step, nil })
		must(err)
		must(app.Apply(client.Put(client.Ref{Region: w.allRegions[0], Type: types[0], ID: id}, client.Fields{statusField: id})))
		then(app)
		must(app.Close())
	}
	offline := func(*client.Client) {}

	original, restored := t.TempDir(), t.TempDir()
	edit(original, "in the backup", offline)
	must(os.CopyFS(restored, os.DirFS(original)))
	edit(original, "after the backup", offline)
	edit(original, "last", func(app *client.Client) {
		syncing, giveUp := context.WithCancel(ctx)
		defer giveUp()
		cuts <- &cutter{kind: kindHello, onCut: func() {
			reader := w.newProbe(w.auditor, rand.New(rand.NewPCG(0, 1)))
			for reader.finish(ctx, "") == nil && reader.copies[0].rows[keyOf("", "last")].key == "" {
				sleep(ctx, retryPause)
			}
			giveUp()
		}}
		if app.Sync(syncing) == nil {
			t.Fatal("a sync was complete without its receipts")
		}
	})
	// The link drops between the refusals of numbers 1 and 2, so number 2 is sent again as the oldest.
	cuts <- &cutter{kind: kindReceipt, skip: 1, onCut: func() {}}
	edit(restored, "fresh", func(app *client.Client) { must(app.Sync(ctx)) })

	hidden := false
	w.history.locked(func() {
		for _, u := range w.history.uploads {
			hidden = hidden || len(u.edits) == 2 && u.edits[1].Id == "after the backup" && u.receipt == nil && u.sequence <= w.history.marks[u.stream]
		}
	})
	if !hidden {
		t.Error("no applied upload lacks its receipt and lies under a mark, so the test shows nothing")
	}
	report, err := w.Finish(ctx, c.Addrs())
	must(err)
	if !report.Passed() {
		t.Error(report)
	}
}
