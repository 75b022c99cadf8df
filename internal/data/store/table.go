package store

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Head is a group's state at one version.
type Head struct {
	Version  record.Version
	Digest   uint64
	Records  uint64
	RawBytes uint64 // the records' sizes
	LogBytes uint64 // all blocks that the group has ever had
}

// Add counts a record into the head.
func (h *Head) Add(c Current) {
	h.Digest, h.Records, h.RawBytes = h.Digest+c.Hash, h.Records+1, h.RawBytes+uint64(c.Size)
}

// Remove counts a record out of the head.
func (h *Head) Remove(c Current) {
	h.Digest, h.Records, h.RawBytes = h.Digest-c.Hash, h.Records-1, h.RawBytes-uint64(c.Size)
}

func readHead(s *record.Scanner) Head {
	return Head{Digest: s.Uint64(), Version: record.Version(s.Uvarint()), Records: s.Uvarint(), RawBytes: s.Uvarint(), LogBytes: s.Uvarint()}
}

func (h Head) append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, h.Digest)
	for _, n := range [...]uint64{uint64(h.Version), h.Records, h.RawBytes, h.LogBytes} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Lineage is what a group is born with, and its children once it has closed.
type Lineage struct {
	Range    record.Range
	Start    record.Version // the first version, which is the parents' last state within Range
	Parents  []record.GroupID
	Children []record.GroupID
	Created  time.Time // zero for a table's first group
}

// Group is one group at one moment. It never changes.
type Group struct {
	ID record.GroupID
	Head
	*Lineage
	*localState
	// Crossed is a version after which no record has come from another group or gone to one, here or in an ancestor.
	// It is not saved: a replica that loads the table takes the head's version, until an entry tells it better.
	Crossed record.Version

	page    uint64  // the last page that has a run of its log
	recent  stretch // the versions after that. Applying appends, which no older Group can see
	editor  uint64  // the tableEditor that made this copy, and may change it until it has finished
	unsaved bool    // it has changed since the last checkpoint
}

// paged returns the last version that is in a page.
func (g *Group) paged() record.Version { return g.Version - record.Version(len(g.recent.ends)) }

// Closed reports whether the group has been split or merged.
func (g *Group) Closed() bool { return len(g.Children) > 0 }

// Table is one table at one moment. It never changes, so a request may keep it as long as it likes.
type Table struct {
	Name record.Table
	*coding

	buckets     [][]*Group // by number; a change copies one bucket and this list. A forgotten bucket is nil
	lastPage    uint64
	incarnation uint64
	identity    uint64                         // names it in caches, from when it is loaded until it is dropped
	forgotten   uint64                         // the sum of the forgotten groups' versions
	live        []record.GroupID               // in key order
	addresses   *atomic.Pointer[pageAddresses] // shared by all views with its identity
	inHand      *inHand                        // only in a view for one reader
}

const bucketSize = 64

// A table that nobody has written is its first group, empty.
func emptyTable(at tableKey) *Table {
	first := &Group{ID: 1, Lineage: &Lineage{}, localState: noLocalState}
	return &Table{
		Name: at.name, incarnation: at.incarnation, identity: editors.Add(1), coding: noCoding, buckets: [][]*Group{{first}}, live: []record.GroupID{1},
		addresses: new(atomic.Pointer[pageAddresses]),
	}
}

// LastGroup returns the highest group number in use.
func (t *Table) LastGroup() record.GroupID {
	return record.GroupID((len(t.buckets)-1)*bucketSize + len(t.buckets[len(t.buckets)-1]))
}

// Group returns a live or closed group, or nil if there has been none with this number or it has been forgotten.
func (t *Table) Group(id record.GroupID) *Group {
	if id == 0 || id > t.LastGroup() || t.buckets[(id-1)/bucketSize] == nil {
		return nil
	}
	return t.buckets[(id-1)/bucketSize][(id-1)%bucketSize]
}

// Groups yields the live and closed groups, in order of number.
func (t *Table) Groups() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for _, bucket := range t.buckets {
			for _, g := range bucket {
				if !yield(g) {
					return
				}
			}
		}
	}
}

// VersionSum grows with every change to the table's records, and is the same on every replica.
func (t *Table) VersionSum() uint64 {
	sum := t.forgotten
	for g := range t.Groups() {
		sum += uint64(g.Version)
	}
	return sum
}

// GroupAt returns the live group that holds key.
func (t *Table) GroupAt(key record.Key) *Group { return t.Group(t.live[t.liveIndex(key)]) }

func (t *Table) liveIndex(key record.Key) int {
	return sort.Search(len(t.live), func(i int) bool { return t.Group(t.live[i]).Range.EndsAfter(key) })
}

// Live returns the live groups that overlap r, in key order.
func (t *Table) Live(r record.Range) []*Group {
	var groups []*Group
	for _, id := range t.live[t.liveIndex(r.Low):] {
		g := t.Group(id)
		if !r.EndsAfter(g.Range.Low) {
			break
		}
		groups = append(groups, g)
	}
	return groups
}

// tableEditor makes a new Table from an old one and stored rows. Loading and applying both go through it.
type tableEditor struct {
	*Table
	ownedBucket int // the last bucket copied; rows come in order, so that is nearly always the next one needed
	regrouped   bool
	reweigh     bool // its memory has changed
	token       uint64
	room        *catalogRoom // nil unless a table is being loaded
}

var editors atomic.Uint64

func editTable(t *Table) *tableEditor {
	next := *t
	next.buckets = slices.Clone(t.buckets)
	return &tableEditor{Table: &next, ownedBucket: -1, token: editors.Add(1)}
}

func (e *tableEditor) editGroup(id record.GroupID) *Group {
	bucket, slot := int(id-1)/bucketSize, int(id-1)%bucketSize
	for bucket >= len(e.buckets) {
		e.buckets = append(e.buckets, nil)
	}
	if bucket != e.ownedBucket {
		e.buckets[bucket], e.ownedBucket = slices.Clone(e.buckets[bucket]), bucket
	}
	if slot == len(e.buckets[bucket]) {
		g := e.room.group()
		g.ID, g.editor, g.localState = id, e.token, noLocalState
		e.buckets[bucket] = append(e.buckets[bucket], g)
	}
	if g := e.buckets[bucket][slot]; g.editor != e.token {
		own := *g
		own.editor, e.buckets[bucket][slot] = e.token, &own
	}
	return e.buckets[bucket][slot]
}

// absorb takes in a row of the catalog or of heads. rest is its key after the table.
func (e *tableEditor) absorb(kind byte, rest, value []byte) (err error) {
	if kind == kindCatalog && (len(rest) == 0 || parseSmall(rest) == 0) {
		e.reweigh = true
		return e.absorbCoding(rest, value)
	}
	if kind == kindHeads && len(value) == forgottenBucketSize {
		e.buckets[parseSmall(rest)], e.regrouped, e.reweigh = nil, true, true
		e.forgotten += binary.LittleEndian.Uint64(value)
		e.lastPage = max(e.lastPage, uint64(binary.LittleEndian.Uint32(value[8:])))
		return nil
	}
	if kind == kindHeads {
		s := record.NewScanner(value)
		for id := parseSmall(rest)*bucketSize + 1; s.More(); id++ {
			g := e.editGroup(record.GroupID(id))
			g.Head, g.page = readHead(&s), s.Uvarint()
			g.Crossed = g.Version
			e.lastPage = max(e.lastPage, g.page)
		}
		return s.Err()
	}
	if value == nil {
		return nil // its bucket is being forgotten
	}
	g := e.editGroup(record.GroupID(parseSmall(rest)))
	if rest[4] == catalogLocalState {
		g.localState, err = e.room.decodeLocalState(value)
		return err
	}
	g.Lineage, err = e.room.decodeLineage(value)
	e.regrouped, e.reweigh = true, true
	return err
}

func (e *tableEditor) finish() *Table {
	if e.regrouped {
		e.live = nil
		for g := range e.Groups() {
			if !g.Closed() {
				e.live = append(e.live, g.ID)
			}
		}
		slices.SortFunc(e.live, func(a, b record.GroupID) int { return cmp.Compare(e.Group(a).Range.Low, e.Group(b).Range.Low) })
	}
	return e.Table
}

// size estimates the table's memory.
func (t *Table) size() int {
	size := 400
	for g := range t.Groups() {
		size += 450 + int(g.RawBytes/300) // with the list of its snapshot's chunks
	}
	for _, m := range t.models {
		size += len(m.Content)
	}
	for _, d := range t.dictionaries {
		size += len(d)
	}
	return size
}
