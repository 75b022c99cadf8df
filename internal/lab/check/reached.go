package check

import (
	"sort"

	"github.com/grouplog/grouplog/proto/pb"
)

// reachedAt is how far a table's reply said that one of its device's writers had got.
type reachedAt struct {
	stream
	*pb.Reached
	position uint64
}

// noteReached keeps what a table says of the writers asked about. A node of 0.4.0 says nothing.
func (c *call) noteReached(start *pb.TableStart) {
	writers := c.request.Tables[start.Table].Writers
	for i := range min(len(writers), len(start.Reached)) {
		told := reachedAt{stream{c.who.device, writers[i], c.open.region}, start.Reached[i], start.Position}
		c.history.locked(func() { c.history.reached = append(c.history.reached, told) })
	}
}

// verifyReached checks that each names the writer's last upload up to the table's position. The uploads are in order of position.
func (h *history) verifyReached(acked []*upload) {
	byStream := map[stream][]*upload{}
	for _, u := range acked {
		byStream[u.stream] = append(byStream[u.stream], u)
	}
	for _, told := range h.reached {
		var last uploadID
		uploads := byStream[told.stream]
		if held := sort.Search(len(uploads), func(i int) bool { return uploads[i].receipt.Position > told.position }); held > 0 {
			last = uploads[held-1].uploadID
		}
		if told.Sequence != last.sequence || told.Sum != uint32(last.sum) {
			h.violate(Reached, "at position %d of %s, %s was told of its upload %d, and not %d", told.position, told.region, told.device, told.Sequence, last.sequence)
		}
		h.count("watermarks compared", 1)
	}
}
