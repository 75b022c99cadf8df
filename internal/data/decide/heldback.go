package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A version 1 client holds a region's queue at a departure until the move's copy is saved. So the edits behind a departure come in a
// later request of their sync. Its cursors are newer than what their writer saw, and it leaves out the tables that the sync has done.

const departedBytes = 1 << 20

// NoteHeldBack marks the edits that follow a departure in their request. The uploads are in their chains' order.
func (l *Leader) NoteHeldBack(uploads []*Upload) {
	for _, u := range uploads {
		if u.Holdings == nil {
			continue
		}
		// A request may reach the leader in parts. Its uploads to one chain agree on what the device has stored.
		request := chainRequest{u.machine(), u.Upload.Region, u.Upload.Writer, u.Upload.StoredThrough}
		sequence, first := record.Sequence(u.Upload.Sequence), 0
		if departure, known := l.departed.GetIfPresent(request); !known || departure >= sequence {
			first = 1 + slices.IndexFunc(u.edits, isDeparture)
			if first == 0 {
				continue
			}
			l.departed.Set(request, sequence)
		}
		for i := first; i < len(u.prepared); i++ {
			u.prepared[i].heldBack = true
		}
	}
}

// chainRequest names the uploads that one request has for one chain.
type chainRequest struct {
	device, region        string
	writer, storedThrough uint64
}
