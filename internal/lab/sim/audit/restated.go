package audit

import (
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// No edit conflicts with its own tablet's failed one (docs/client.md). So once a patch has found no record, the next one, which has
// seen that patch, has seen what that patch had. It matters if another writer brings the record back between the two.
// Only a full copy's store restates patches so. A light one sends them as they were made.

type ownRecord struct {
	tablet int
	key    workload.Key
}

// failedPatches is a tablet's latest run of patches that found no record.
type failedPatches struct {
	position      uint64          // of the upload with the last one
	made, beneath records.Version // by the last one, and the first
}

// restated returns the write that is about to be played, as its tablet has sent it.
func (m *model) restated(u *upload, write workload.Write) workload.Write {
	own := ownRecord{u.tablet, write.Key}
	failed, found := m.failed[own]
	delete(m.failed, own)
	if write.Op != workload.PatchFields {
		return write
	}
	if found && (write.Seen == failed.made || failed.position == u.Position) {
		write.Seen = failed.beneath
	}
	if m.stateOf(write.Key).hash == 0 {
		if m.failed == nil {
			m.failed = map[ownRecord]failedPatches{}
		}
		m.failed[own] = failedPatches{u.Position, write.Version, write.Seen}
	}
	return write
}
