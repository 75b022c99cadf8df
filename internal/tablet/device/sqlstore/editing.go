package sqlstore

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// editing is a record that edits are laid over. A run of edits to its fields takes time in proportion to the edits, not to the record.
type editing struct {
	whole  record.Record  // out of date while there is an editor
	editor *record.Editor // during such a run
	copies []copied
}

func (r *editing) key() record.Key {
	if r.editor != nil {
		return r.editor.Key()
	}
	return r.whole.Key
}

func (r *editing) exists() bool { return r.key() != "" }

func (r *editing) record() record.Record {
	if r.editor != nil {
		r.set(r.editor.Record())
	}
	return r.whole
}

func (r *editing) set(whole record.Record) { r.whole, r.editor = whole, nil }

func (r *editing) fields() *record.Editor {
	if r.editor == nil {
		r.editor = record.NewEditor(r.whole)
	}
	return r.editor
}

// apply returns the edit's rejection, if it has one.
func (r *editing) apply(e *pb.Edit) *pb.Error {
	if r.exists() && record.EditsFields(e) {
		return r.fields().Apply(e, record.Policy{}).Rejection
	}
	result := record.Evaluate(r.record(), e, nil)
	r.set(result.Record)
	return result.Rejection
}

// lay applies what an edit does, whatever it requires: only the server judges a call. Of a move, it applies the place.
func (r *editing) lay(e *pb.Edit) {
	effect := &pb.Edit{Op: e.Op, Type: e.Type, Id: e.Id, Place: e.Place, Fields: e.Fields}
	switch e.Op {
	case pb.Edit_PUT:
		effect.SeenHash, effect.SeenPlace = e.SeenHash, e.SeenPlace
	case pb.Edit_MOVE:
		effect.Op = pb.Edit_PATCH
	default:
	}
	if record.Validate(effect) == nil {
		r.apply(effect)
	}
}

// noteSeen puts in an edit what its writer sees of the record, so that the server can tell what has changed since.
func (r *editing) noteSeen(e *pb.Edit) {
	if r.exists() {
		e.SeenPlace = new(r.key().Place())
	}
	switch e.Op {
	case pb.Edit_DELETE:
		if e.SeenHash != nil {
			e.SeenHash = new(r.record().Hash())
		}
	case pb.Edit_PUT:
		if e.SeenHash != nil {
			e.SeenHash = new(uint64(0))
		}
	case pb.Edit_PATCH:
		for _, f := range e.Fields {
			f.Seen = new(versions.Fingerprint(r.fields().Get(f.Name)))
		}
	case pb.Edit_ADD, pb.Edit_APPEND:
		for _, f := range e.Fields {
			held := r.fields().Get(f.Name)
			f.Existed = held.Kind != pb.Field_ABSENT
			if len(held.Value) <= record.LongestSeenTotal {
				f.Seen = new(held.Fingerprint())
			}
		}
	default:
	}
}
