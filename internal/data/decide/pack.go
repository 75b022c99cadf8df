package decide

import (
	"cmp"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// version is one of the versions that a batch adds to a group.
type version struct {
	group    *groupDraft
	from, to int // in the group's updates
	size     int // of its block
}

func (v *version) updates() []record.Update { return v.group.updates[v.from:v.to] }

// shortestUpdate sends only the fields that have changed, and only the new items of a long list.
func shortestUpdate(before, after record.Record, arena *record.Arena) record.Update {
	if before.Key == after.Key {
		patch := before.Body.WithAppends(arena.Diff(before.Body, after.Body))
		if len(patch) <= len(after.Body) {
			return record.Update{Op: record.Patch, ID: after.Key.ID(), Body: patch}
		}
	}
	return record.PutOf(after)
}

// packing is one core's share of a batch's versions.
type packing struct {
	wire.Packer
	versions []version
	blocks   []byte
}

var packings = sync.Pool{New: func() any { return new(packing) }}

func (p *packing) pack() {
	for i := range p.versions {
		v, before := &p.versions[i], len(p.blocks)
		p.blocks = p.Coded(v.group.table.model, v.group.table.coder, v.updates()).Append(p.blocks)
		v.size = len(p.blocks) - before
	}
}

// shareOut divides the batch's versions evenly by their bytes. A table's come together, which spares every replica some work.
func (b *Batch) shareOut() []*packing {
	slices.SortFunc(b.groups, func(g, h *groupDraft) int {
		return cmp.Or(cmp.Compare(g.table.number, h.table.number), cmp.Compare(g.stored.ID, h.stored.ID))
	})
	var shares []*packing
	room, each := 0, max(b.unpacked/cores.All+1, bytesPerCore)
	for _, g := range b.groups {
		from := 0
		for _, to := range g.ends {
			if room <= 0 {
				shares, room = append(shares, packings.Get().(*packing)), each
			}
			p := shares[len(shares)-1]
			p.versions = append(p.versions, version{group: g, from: from, to: to})
			for ; from < to; from++ {
				room -= g.updates[from].Size()
			}
		}
	}
	return shares
}

// packVersions codes the batch's versions and adds them to their logs.
func (b *Batch) packVersions() error {
	if err := b.chooseModels(); err != nil {
		return err
	}
	shares := b.shareOut()
	_ = inParallel(len(shares), len(shares), func(i int) error {
		shares[i].pack()
		return nil
	})
	// Beside the blocks come their keys, the heads, the history and the receipts.
	size := 128*(len(b.writers)+1) + b.history.Size()
	for _, g := range b.groups {
		key := len(g.table.Name.Region) + len(g.table.Name.Type) + 14
		size += key + 32 + (key+4)*len(g.ends) + 2*len(g.updates)
	}
	for _, p := range shares {
		size += len(p.blocks)
	}
	b.Entry.Reserve(size)
	for _, p := range shares {
		blocks := p.blocks
		for _, v := range p.versions {
			b.Entry.AppendLog(v.group.table.Name, v.group.stored.ID, &v.group.head, blocks[:v.size], v.updates())
			v.group.table.usage.add(v.updates(), v.size)
			blocks = blocks[v.size:]
		}
		clear(p.versions)
		p.versions, p.blocks = p.versions[:0], p.blocks[:0]
		packings.Put(p)
	}
	return nil
}
