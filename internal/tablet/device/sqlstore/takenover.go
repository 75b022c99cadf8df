package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// A put that is drafted again may take over a field from a failed edit. Reads need not have shown that value on a newer copy, as when
// that edit was an add to a field which others had removed. An edit that was made on such a copy must not claim to have seen it.

// takenOver has the fields that puts have just added to their drafts.
type takenOver map[*editRow][]string

func (t takenOver) note(old, e *editRow) {
	if old.asked == nil || e.asked == nil {
		return
	}
	for _, f := range e.Fields {
		if fieldOf(old.Edit.Edit, f.Name) == nil {
			t[e] = append(t[e], f.Name)
		}
	}
}

// unshown returns those of a put's that a newer record lacks, although the put expects them.
func (t takenOver) unshown(put *editRow, newer *editing) []string {
	return slices.DeleteFunc(slices.Clone(t[put]), func(name string) bool {
		return newer.exists() && (newer.fields().Get(name).Kind != pb.Field_ABSENT || fieldOf(put.Edit.Edit, name).GetSeen() == absent)
	})
}

// claimsUnseen reports whether a new draft expects another value than the old one of such a field.
func (h *history) claimsUnseen(old, e *editRow, unshown []string) bool {
	if len(unshown) == 0 {
		return false
	}
	was, is := h.changes(old), h.changes(e)
	return slices.ContainsFunc(unshown, func(name string) bool {
		before, now := was[name].Before, is[name].Before
		return now != nil && (before == nil || *before != *now)
	})
}
