package conformance

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"
)

// BenchmarkBrowser times a new browser's first sync of 50,000 records, and gives the peak memory of its tab.
func BenchmarkBrowser(b *testing.B) {
	p := newPlay(b, driverOf(bindings(b)[0]))
	p.serveWeb()
	p.operator(workOrders(50_000), "import", "-", "--region", "north", "--type", "order", "--place-column", "pole")
	for i := 'a'; b.Loop(); i++ {
		do := func(step object) (any, time.Duration) {
			step["app"] = string(i)
			began, answer := time.Now(), p.perform(step)
			if answer["error"] != nil {
				b.Fatal(answer)
			}
			return answer["ok"], time.Since(began).Round(10 * time.Millisecond)
		}
		blank, _ := do(object{"do": "peakMiB"})
		_, open := do(object{"do": "open"})
		do(object{"do": "setNeeds", "needs": json.RawMessage(`[{"region": "north", "type": "order"}]`)})
		_, sync := do(object{"do": "sync"})
		peak, _ := do(object{"do": "peakMiB"})
		do(object{"do": "kill"})
		b.Logf("open %v, sync %v, %v MiB at the peak, %v MiB before opening", open, sync, peak, blank)
	}
}

// BenchmarkUrgentOrder times new orders while their table downloads on 400 kbit/s: in the group that has come, and in the last.
func BenchmarkUrgentOrder(b *testing.B) {
	p := newPlay(b, driverOf(bindings(b)[0]))
	p.serveWeb()
	load := func(rows []byte) {
		p.operator(rows, "import", "-", "--region", "north", "--type", "order", "--place-column", "pole")
	}
	load(workOrders(60_000))
	for _, place := range []string{"feeder-000", "feeder-499"} {
		for range 2 {
			p.operator(nil, "groups", "split", "north", "order", place)
		}
	}
	p.link.rate.Store(50_000)
	for i := 'a'; b.Loop(); i++ {
		do := func(step object) any {
			step["app"] = string(i)
			return p.perform(step)["ok"]
		}
		await := func(id string) {
			for do(object{"do": "get", "ref": "north/order/" + id}) == nil {
				time.Sleep(50 * time.Millisecond)
			}
		}
		send := func(place string) time.Duration {
			id := string(i) + place
			load(fmt.Appendf(nil, `{"id": %q, "pole": %q}`, id, place))
			began := time.Now()
			await(id)
			return time.Since(began).Round(100 * time.Millisecond)
		}
		load([]byte(`{"id": "first", "pole": "a"}`))
		do(object{"do": "open"})
		do(object{"do": "setNeeds", "needs": json.RawMessage(`[{"region": "north", "type": "order"}]`)})
		do(object{"do": "live", "as": "live"})
		await("first")
		time.Sleep(2 * time.Second)
		come, last := send("a"), send("z")
		b.Logf("%v in a group that has come, %v in the last, and %v again, with %v bytes so far", come, last, send("zz"), p.link.state()["carried"])
		b.Logf("%s", p.operator(nil, "groups", "--sort", "key"))
		do(object{"do": "kill"})
	}
}
