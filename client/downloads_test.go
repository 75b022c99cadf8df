package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestOwnLargeValueCostsNoRepairWithoutRetention(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	config, link := configFor(site, "ana"), new(devicetest.Link)
	config.Dial, config.Retain = link.Dial, -1
	ana := newApp(t, config, north).apply(client.Put(seventeen, client.Fields{})).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"image": noise(200_000)})).sync()
	if down := link.Down.Load(); down > 100_000 {
		t.Errorf("the writer received %d bytes", down)
	}
}

func TestSyncFinishesOverALinkThatNeverCarriesItsModels(t *testing.T) {
	t.Parallel()
	site, random := devicetest.NewSite(t, 1), rand.New(rand.NewPCG(1, 1))
	texts := make([]strings.Builder, 50)
	for i := range texts {
		for range 350 {
			for range 3 + random.IntN(7) {
				texts[i].WriteByte(byte('a' + random.IntN(26)))
			}
			texts[i].WriteByte(' ')
		}
	}
	var puts []client.Edit
	for i := range 600 {
		puts = append(puts, client.Put(order("north", i), client.Fields{"procedure": texts[i%len(texts)].String()}))
	}
	newApp(t, configFor(site, "office")).apply(puts...).sync()

	ctx, giveUp := context.WithCancelCause(t.Context())
	defer giveUp(nil)
	config, link := configFor(site, "ana"), new(devicetest.Link)
	config.Dial = link.Dial
	ana, kept, fruitless := newApp(t, config, north), int64(0), 0
	link.Allow = func(string) (int, int, error) {
		status, err := ana.Status()
		fruitless++
		if status.Downloaded > kept {
			kept, fruitless = status.Downloaded, 0
		}
		if fruitless > 5 {
			giveUp(errors.New("five connections in a row have brought nothing"))
		}
		return 48_000, 0, err
	}
	must(t, ana.Sync(ctx))
	if n := ana.count("SELECT count(*) FROM records"); n != len(puts) {
		t.Errorf("%d records", n)
	}
}

func TestSyncFirstRefusesPlacesThatAreNotNeeded(t *testing.T) {
	t.Parallel()
	under := func(place string) client.Need { return client.Need{Region: "north", Type: "order", Under: place} }
	ana := newApp(t, configFor(devicetest.NewSite(t, 1), "ana"), under("a"))
	for need, needed := range map[client.Need]bool{under("b"): false, under("ab"): true, north: true} {
		rest, err := ana.SyncFirst(t.Context(), need)
		if err == nil {
			must(t, <-rest)
		}
		if (err == nil) != needed {
			t.Error(need, err)
		}
	}
}
