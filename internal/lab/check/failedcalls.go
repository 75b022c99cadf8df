package check

import (
	"maps"

	"github.com/grouplog/grouplog/proto/pb"
)

// failedClaims is what an upload's failed calls said that their writer had seen. Its later calls have seen that too,
// until an edit of that field or place applies (docs/protocol.md).
type failedClaims map[claim]bool

// claim is a value of a field, or with no field a place.
type claim struct {
	recordName
	field       string
	fingerprint uint64
	place       string
}

func (f failedClaims) add(edit *pb.Edit) {
	for _, field := range edit.Fields {
		if edit.Op == pb.Edit_PATCH && field.Seen != nil {
			f[claim{recordName: nameOf(edit), field: field.Name, fingerprint: *field.Seen}] = true
		}
	}
	if edit.Place != nil && edit.SeenPlace != nil {
		f[claim{recordName: nameOf(edit), place: *edit.SeenPlace}] = true
	}
}

func (f failedClaims) supersede(edit *pb.Edit) {
	covered := map[string]bool{"": edit.Place != nil}
	for _, field := range edit.Fields {
		covered[field.Name] = true
	}
	maps.DeleteFunc(f, func(c claim, _ bool) bool {
		return c.recordName == nameOf(edit) && (edit.Op == pb.Edit_DELETE || covered[c.field])
	})
}

func (f failedClaims) sawValue(edit *pb.Edit, field string, held value) bool {
	saw := func(fingerprint uint64) bool {
		return f[claim{recordName: nameOf(edit), field: field, fingerprint: fingerprint}]
	}
	return saw(held.fingerprint()) || saw(held.outlined())
}

func (f failedClaims) sawPlace(edit *pb.Edit, held string) bool {
	return f[claim{recordName: nameOf(edit), place: held}]
}
