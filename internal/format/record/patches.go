package record

import (
	"bytes"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// leastAppended is the size of list from which a patch holds only the items added. A shorter one gains little, and stays readable
// in protocol 1.
const leastAppended = 1 << 10

// WithAppends returns a patch of b in which each long list that has only grown is given by its new items.
func (b Body) WithAppends(patch Body) Body {
	if len(patch) < leastAppended {
		return patch
	}
	var shorter Body
	for f := range patch.Fields() {
		if f.Kind == pb.Field_JSON && len(f.Value) > leastAppended {
			if old := b.Get(string(f.Name)); old.Kind == pb.Field_JSON && extends(f.Value, old.Value) {
				f.Kind, f.Value = pb.Field_APPENDED, slices.Concat([]byte("["), f.Value[len(old.Value):])
			}
		}
		shorter = shorter.With(f)
	}
	return shorter
}

// extends reports whether a list is an older one's text with more items.
func extends(list, old []byte) bool {
	end := len(old) - 1
	return end >= leastAppended && len(list) > len(old) && old[0] == '[' && old[end] == ']' && list[end] == ',' && bytes.HasPrefix(list, old[:end])
}

// appendItems adds the items of one list to another, which it may overwrite. Bytes that are no lists give a wrong digest, and no panic.
func appendItems(list, items []byte) []byte {
	return append(append(list[:max(len(list)-1, 0)], ','), items[min(1, len(items)):]...)
}

// Patches is the net effect of a run of patches on one record. Applying each in turn would copy the record once for each.
// The zero value changes nothing.
type Patches struct {
	few    [8]Body
	count  int              // of few
	merged map[string]Field // by name, once there are more than a few; it owns its values
	steps  [2]Body          // memory for the records between one patch and the next
}

// Reset forgets the patches, and keeps a little memory for the next ones.
func (p *Patches) Reset() {
	clear(p.few[:p.count])
	p.count, p.merged = 0, nil
	if cap(p.steps[0])+cap(p.steps[1]) > arenaBlock {
		clear(p.steps[:])
	}
}

// Add takes the next patch, which must not change afterwards.
func (p *Patches) Add(patch Body) {
	if p.merged == nil && p.count < len(p.few) {
		p.few[p.count] = patch
		p.count++
		return
	}
	p.mergeFew()
	p.merge(patch)
}

func (p *Patches) mergeFew() {
	if p.merged == nil {
		p.merged = map[string]Field{}
	}
	for _, patch := range p.few[:p.count] {
		p.merge(patch)
	}
	clear(p.few[:p.count])
	p.count = 0
}

func (p *Patches) merge(patch Body) {
	for f := range patch.Fields() {
		held, found := p.merged[string(f.Name)]
		if found && f.Kind == pb.Field_APPENDED {
			held.Value = appendItems(held.Value, f.Value)
		} else {
			held.Kind, held.Value = f.Kind, append(held.Value[:0], f.Value...)
		}
		p.merged[string(f.Name)] = held
	}
}

// Apply returns b with all the patches. The arena may be nil.
func (p *Patches) Apply(b Body, arena *Arena) Body {
	// Each patch copies the record, so a large one takes them all at once.
	if len(b) > arenaBlock && p.count > 1 {
		p.mergeFew()
	}
	for i, patch := range p.few[:p.count] {
		if i == p.count-1 {
			return arena.Patched(b, patch)
		}
		b = b.appendPatched(slices.Grow(p.steps[i%2][:0], len(b)+len(patch)), patch)
		p.steps[i%2] = b
	}
	if p.merged == nil {
		return b
	}
	var net Body
	for _, name := range slices.Sorted(maps.Keys(p.merged)) {
		f := p.merged[name]
		f.Name = []byte(name)
		net = net.With(f)
	}
	return arena.Patched(b, net)
}
