package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
)

// dispatcher is an office program that moves the technicians' parcels through restores. A restore may undo its moves,
// and it sends none again, so the tablets' edits must apply to the right record or reach the office.
type dispatcher struct {
	*Workload
	who    identity
	random *rand.Rand
}

func (d *dispatcher) work(ctx context.Context) {
	for sleep(ctx, between(d.random, 0, 4*d.Pause)) {
		from := d.who.regions[d.random.IntN(len(d.who.regions))]
		call := officeCall{
			who: d.who, method: http.MethodPost, path: fmt.Sprint("tables/", table{from, parcelType}, "/records/", parcelName(d.random.IntN(parcels)), "/move"),
			in: map[string]string{"to": otherRegion(d.random, d.who.regions, from)}, final: "not_found",
		}
		if d.office(ctx, d.anyAddress(d.random), call) == nil {
			d.Count("office moves")
		}
	}
}
