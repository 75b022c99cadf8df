package device

import (
	"slices"
	"sort"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/proto/pb"
)

// State is all that the engine remembers between syncs, apart from records and the content of uploads.
type State struct {
	Cluster Cluster
	Needs   []Need
	Tables  []*Table
	Queue   Queue
	Session uint64 // random, and known to any copy that is made while the store is open; 0 if the store cannot be copied
	// Inherited is the last edit that was in the store when it was opened, and so may be in a backup or a clone too.
	Inherited int64
	Unended   []Unended
}

// Cluster is what the device has learned from replies.
type Cluster struct {
	ID        uint64 // the same for all its restores. A store keeps it for life
	Epoch     uint64 // the device's own, which is the cluster's plus Forks
	Roster    uint64
	Addresses []string
	Home      int // how many of the first addresses hold the device's home region

	// Requested is the types that PostgreSQL owns, whose edits become requests.
	Requested []string `json:",omitempty"`
	// ScopeRules say what the identity provider's tokens may read. They are empty if no node has told of a provider.
	ScopeRules []byte `json:",omitempty"`

	Forks uint64          `json:",omitempty"` // how many the device has met; see forks.go
	Began record.Sequence `json:",omitempty"` // the last number given to an upload before this epoch
	Ended uint64          `json:",omitempty"` // the cluster's epoch that the device knew before this one
	Met   []MetEpoch      `json:",omitempty"` // oldest first

	Authorities profile.Authorities `json:",omitempty"`
	Erased      Erased              `json:",omitzero"`
}

// Need is the part of one table that the device wants.
type Need struct {
	Table  record.Table
	Ranges []record.Range // none: the whole table
}

func (n Need) sameTable(other Need) bool { return n.Table == other.Table }

// Overlaps reports whether the need shares a key with r.
func (n Need) Overlaps(r record.Range) bool {
	return len(n.Ranges) == 0 || slices.ContainsFunc(n.Ranges, r.Overlaps)
}

// Contains reports whether the need includes key.
func (n Need) Contains(key record.Key) bool {
	return len(n.Ranges) == 0 || slices.ContainsFunc(n.Ranges, func(r record.Range) bool { return r.Contains(key) })
}

// Disjoint returns the need's keys as ranges that do not overlap, in order.
func (n Need) Disjoint() []record.Range {
	if len(n.Ranges) == 0 {
		return []record.Range{{}}
	}
	return record.Union(slices.Clone(n.Ranges))
}

// Table is what the device holds of one region and type.
type Table struct {
	Name   record.Table
	Groups Groups      // replaced, never changed in place
	Models []*pb.Model // the light store keeps only their ids
	Stages []*Stage

	LastSuccessor uint64 // see TableRequest.successors_after

	download    Download            // the device's mutex guards it
	dropping    []record.Range      // while a commit deletes their records, which readers may see before Groups changes
	toSummarize []*pb.SummaryWanted // as the last reply has asked
}

// Group is a range of records at one version.
type Group struct {
	ID       record.GroupID
	Range    record.Range `json:"-"` // JSON would mangle keys that are not UTF-8
	Epoch    uint64
	Version  record.Version
	Digest   uint64
	Position record.Position // it holds exactly its region's uploads up to here
	Repair   bool            // the copy failed its digest
	// Early says that it has committed since its table last arrived whole. A record that has left it may be in a group that is still to come.
	Early bool `json:",omitempty"`
	// New says also that the device had no whole copy of its range before, so it may never have seen such a record.
	New bool `json:",omitempty"`
	// Brought says that a snapshot of its records has come since a sync last completed; see summaries.go.
	Brought bool `json:",omitempty"`
}

// Holds reports whether the group includes the upload that was acknowledged at this epoch and position.
// Uploads are offered again before anything of a new epoch commits.
func (g Group) Holds(epoch uint64, position record.Position) bool {
	return g.Epoch > epoch || g.Epoch == epoch && g.Position >= position
}

// Groups are disjoint and in key order.
type Groups []Group

// Covering returns the group whose range contains key.
func (gs Groups) Covering(key record.Key) (Group, bool) {
	i := sort.Search(len(gs), func(i int) bool { return gs[i].Range.EndsAfter(key) })
	if i < len(gs) && gs[i].Range.Contains(key) {
		return gs[i], true
	}
	return Group{}, false
}

func (gs Groups) find(id record.GroupID, epoch uint64) (Group, bool) {
	if i := slices.IndexFunc(gs, func(g Group) bool { return g.ID == id && g.Epoch == epoch }); i >= 0 {
		return gs[i], true
	}
	return Group{}, false
}

// overlapping returns the groups that share a key with r.
func (gs Groups) overlapping(r record.Range) Groups {
	gs = gs[sort.Search(len(gs), func(i int) bool { return gs[i].Range.EndsAfter(r.Low) }):]
	return gs[:sort.Search(len(gs), func(i int) bool { return !r.EndsAfter(gs[i].Range.Low) })]
}

// Gaps returns the pieces of r that no group covers.
func (gs Groups) Gaps(r record.Range) []record.Range {
	var gaps []record.Range
	for _, g := range gs.overlapping(r) {
		if r.Low < g.Range.Low {
			gaps = append(gaps, record.Range{Low: r.Low, High: g.Range.Low})
		}
		if g.Range.High == "" || !r.EndsAfter(g.Range.High) {
			return gaps
		}
		r.Low = g.Range.High
	}
	return append(gaps, r)
}

// Whole reports whether the table has arrived to its end since any of its groups last changed.
func (gs Groups) Whole() bool { return !slices.ContainsFunc(gs, func(g Group) bool { return g.Early }) }

// Ready reports whether the device has every record of a need, as of some sync.
func (gs Groups) Ready(n Need) bool {
	if len(n.Ranges) == 1 {
		gs = gs.overlapping(n.Ranges[0])
	}
	sound := slices.DeleteFunc(slices.Clone(gs), func(g Group) bool { return g.Repair || !n.Overlaps(g.Range) })
	isNew := func(g Group) bool { return g.New }
	apart := func(g Group) bool { return g.Epoch != sound[0].Epoch || g.Position != sound[0].Position }
	return sound.Cover(n) && (!slices.ContainsFunc(sound, isNew) || !slices.ContainsFunc(sound, apart))
}

// established reports whether all that is needed of r lies in sound groups that are not New.
func (gs Groups) established(r record.Range, n Need) bool {
	doubtful := func(g Group) bool { return (g.New || g.Repair) && g.Range.Overlaps(r) }
	return !slices.ContainsFunc(gs.Gaps(r), n.Overlaps) && !slices.ContainsFunc(gs, doubtful)
}

// Cover reports whether the groups include all of a need.
func (gs Groups) Cover(n Need) bool {
	if len(n.Ranges) == 0 {
		return len(gs.Gaps(record.Range{})) == 0
	}
	return !slices.ContainsFunc(n.Ranges, func(r record.Range) bool { return len(gs.Gaps(r)) > 0 })
}

// Stage describes a part whose bytes are arriving, or wait for their commit. The bytes are a snapshot, if any, and then log blocks.
type Stage struct {
	Goal            Group // what the bytes lead to
	HasSnapshot     bool
	SnapshotVersion record.Version
	SnapshotSum     uint64
	SnapshotSize    uint64
	LogThrough      record.Version // the version that the whole blocks reach
	Size            uint64         // bytes stored, Partial included
	Partial         []byte         `json:"-"` // the stored start of the next block

	// A thinned snapshot is staged behind Kept bytes of the device's own records, which both sizes include.
	Thinning []byte `json:",omitempty"`
	Kept     uint64 `json:",omitempty"`
}

// run describes the snapshot as the server has announced it, with the bytes that have come. It is nil if there is none.
func (s *Stage) run() *pb.SnapshotRun {
	if !s.HasSnapshot {
		return nil
	}
	return &pb.SnapshotRun{Version: uint64(s.SnapshotVersion), Sum: s.SnapshotSum, Size: s.SnapshotSize - s.Kept, Offset: min(s.Size, s.SnapshotSize) - s.Kept, Thinning: s.Thinning}
}
