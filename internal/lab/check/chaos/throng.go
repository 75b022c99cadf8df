package chaos

import (
	"context"
	"slices"
)

// A node has room for liveRoom live replies in a run with the fault throng. So its throng overfills one node, and fits in two.
const liveRoom, throngSize = 24, 30

// throng has many watchers dial one node at once. It is played only if it is named.
var throng = fault{name: "throng", inject: func(ctx context.Context, r *run, in injection) error {
	addresses := r.addresses()
	r.work.Gather(addresses[in.random.IntN(len(addresses))])
	pause(ctx, 4*in.hold) // a crowded node takes five to ten seconds to begin handing replies over
	return nil
}}

func (r *run) hasThrong() bool { return slices.Contains(r.Faults, throng.name) }
