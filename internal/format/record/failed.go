package record

import "github.com/grouplog/grouplog/proto/pb"

// FailedPatches is what a writer had seen of a record when it made patches, or changes of place, that have failed. Its next edit claims to have seen what
// those were to give the record, and so has seen what they had. A nil one holds nothing.
//
// It does not say which value lay on which: a put repeats the fields of earlier patches, and may fail though they have applied.
type FailedPatches struct {
	fields map[string]map[uint64]bool // fingerprints by name
	places map[string]bool
}

// Add notes a valid edit that has failed.
func (p *FailedPatches) Add(e *pb.Edit) {
	if p.fields == nil {
		p.fields, p.places = map[string]map[uint64]bool{}, map[string]bool{}
	}
	for _, f := range e.Fields {
		if f.Seen == nil || e.Op != pb.Edit_PATCH {
			continue
		}
		if p.fields[f.Name] == nil {
			p.fields[f.Name] = map[uint64]bool{}
		}
		noteChange(p.fields[f.Name], *f.Seen, Field{Kind: f.Kind, Value: f.Value}.Fingerprint())
	}
	if e.Place != nil && e.SeenPlace != nil {
		noteChange(p.places, *e.SeenPlace, *e.Place)
	}
}

// noteChange marks a value as seen, unless its writer saw it only because an earlier edit that has failed had set it.
func noteChange[T comparable](seen map[T]bool, from, to T) {
	if _, known := seen[from]; !known {
		seen[from] = true
	}
	if _, known := seen[to]; !known {
		seen[to] = false
	}
}

// Supersede forgets what an edit that has applied now covers.
func (p *FailedPatches) Supersede(e *pb.Edit) {
	if e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE {
		clear(p.fields)
	}
	if e.Op == pb.Edit_DELETE || e.Place != nil {
		clear(p.places)
	}
	for _, f := range e.Fields {
		delete(p.fields, f.Name)
	}
}

func (p *FailedPatches) sawValue(name string, held Field) bool {
	return p != nil && len(p.fields[name]) > 0 && (p.fields[name][held.RawFingerprint()] || p.fields[name][held.Fingerprint()] || p.fields[name][held.outlinePrint()])
}

func (p *FailedPatches) sawPlace(held string) bool { return p != nil && p.places[held] }
