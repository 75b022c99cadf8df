package conformance

import (
	"encoding/json"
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
