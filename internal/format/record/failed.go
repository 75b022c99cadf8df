package record

import "github.com/grouplog/grouplog/proto/pb"

// FailedPatches is what a writer's failed patches were to give a record. The writer's next patch claims to have seen that,
// and so has seen what the failed ones had. A nil one holds nothing.
type FailedPatches struct {
	fields map[string]map[uint64]uint64 // by name and by the fingerprint of a failed value, that of the value beneath it
	places map[string]string            // likewise
}

// Add notes a valid patch that has failed.
func (p *FailedPatches) Add(e *pb.Edit) {
	if p.fields == nil {
		p.fields, p.places = map[string]map[uint64]uint64{}, map[string]string{}
	}
	for _, f := range e.Fields {
		if f.Seen == nil {
			continue
		}
		if p.fields[f.Name] == nil {
			p.fields[f.Name] = map[uint64]uint64{}
		}
		p.fields[f.Name][fieldOf(f).Fingerprint()] = beneath(p.fields[f.Name], *f.Seen)
	}
	if e.Place != nil && e.SeenPlace != nil {
		p.places[*e.Place] = beneath(p.places, *e.SeenPlace)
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

func beneath[T comparable](failed map[T]T, seen T) T {
	if under, found := failed[seen]; found {
		return under
	}
	return seen
}

// coversValue reports whether a writer who saw this fingerprint saw a failed value that lay on the held one.
func (p *FailedPatches) coversValue(name string, seen uint64, held Field) bool {
	if p == nil {
		return false
	}
	under, found := p.fields[name][seen]
	return found && held.hasFingerprint(under)
}

func (p *FailedPatches) coversPlace(seen, held string) bool {
	return p != nil && beneath(p.places, seen) == held
}
