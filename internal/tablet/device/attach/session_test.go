package attach

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// queueOf returns a cache with so many files to upload, and the function that sends them.
func queueOf(t testing.TB, site *devicetest.Site, files int) (_ *Cache, send func()) {
	store, err := sqlstore.Open(filepath.Join(t.TempDir(), "tablet.db"))
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	config := site.Config("ana")
	engine, err := device.New(store, config)
	must(t, err)
	c := New(store.Path(), Config{Connect: engine.ConnectWith, Token: config.Token, Epoch: engine.Epoch, Uses: store.FileUses})
	t.Cleanup(func() { must(t, c.Close()) })
	for i := range files {
		_, err := c.Add(strings.NewReader(fmt.Sprint(store.Path(), i)), "")
		must(t, err)
	}
	return c, func() {
		s := c.Session()
		defer s.Close()
		must(t, s.Send(t.Context()))
	}
}

func TestEachUploadCostsTheSameInALongQueue(t *testing.T) {
	site := devicetest.NewSite(t, 1)
	cost := func(files int) int {
		c, send := queueOf(t, site, files)
		n := steps(c, send)
		if unsent, err := c.Unsent(); len(unsent) > 0 || err != nil {
			t.Errorf("%d files are unsent: %v", len(unsent), err)
		}
		return n / files
	}
	if few, many := cost(5), cost(50); many > few {
		t.Errorf("%d steps for each of 5 files, and %d for each of 50", few, many)
	}
}

func BenchmarkSendTenThousandFiles(b *testing.B) {
	site := devicetest.NewSite(b, 1)
	for b.Loop() {
		b.StopTimer()
		_, send := queueOf(b, site, 10_000)
		b.StartTimer()
		send()
	}
}
