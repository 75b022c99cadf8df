package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// nobody stands for the back office as a writer, and for a survey as a reader.
const nobody = -1

type upload struct {
	Receipt
	writes   []workload.Write
	tablet   int
	restates bool          // its tablet has a full copy; see restated.go
	earliest time.Duration // the first acknowledgement of this and all later uploads
}

// uploadsTo returns a region's uploads in the server's order. known is false if that order cannot be told.
func uploadsTo(w *workload.Workload, region int, e *Evidence, found *violations) (uploads []upload, known bool) {
	name := mapping.Region(region)
	// deal shares a writer's writes out among its receipts, and reports whether they match.
	deal := func(tablet int, writes []workload.Write, receipts []Receipt) bool {
		positions, deferred := map[int]uint64{}, []int{}
		for _, r := range receipts {
			deferred = append(deferred, r.Deferred...)
			u := upload{Receipt: r, tablet: tablet, restates: e.Tablets[tablet] != nil && e.Tablets[tablet].TablesRead > 0}
			for _, edit := range r.Edits {
				if _, twice := positions[edit]; twice || edit < 0 || edit >= len(writes) {
					return false
				}
				positions[edit], u.writes = r.Position, append(u.writes, writes[edit])
			}
			uploads = append(uploads, u)
		}
		if tablet != nobody && len(positions) == len(writes) && !inOrder(w, &w.Tablets[tablet], writes, positions, deferred) {
			found.add("tablet %d: its edits were applied out of order", tablet)
		}
		return len(positions) == len(writes)
	}
	known = deal(nobody, w.OfficeWrites(region), e.Office[region])
	if !known {
		found.add("%s: the back office's receipts do not match its writes", name)
	}
	for _, t := range w.Editors(region) {
		trace := cmp.Or(e.Tablets[t.Index], &Trace{})
		if !deal(t.Index, w.Edits(t), trace.Receipts) {
			// A failed tablet is reported as that. What became of its edits is not known.
			known = false
			if trace.Copies != nil {
				found.add("tablet %d: it finished, but its receipts do not match its %d edits", t.Index, t.AllEdits())
			}
		}
	}

	slices.SortStableFunc(uploads, func(a, b upload) int { return cmp.Compare(a.Position, b.Position) })
	earliest := workload.Forever
	for i := len(uploads) - 1; i >= 0; i-- {
		earliest = min(earliest, uploads[i].At)
		uploads[i].earliest = earliest
		if i > 0 && uploads[i].Position == uploads[i-1].Position {
			found.add("%s: two uploads were acknowledged at position %d", name, uploads[i].Position)
			known = false
		}
	}
	return uploads, known
}

// largeEdit is a size that a call must have for the library to send it apart from the others. It allows for the encoding.
const largeEdit = 60 << 10

func isLarge(w *workload.Workload, call []workload.Write) bool {
	sum := func(size func(workload.Write) int) (total int) {
		for _, write := range call {
			total += size(write)
		}
		return total
	}
	// The true sizes take long to work out.
	return sum(func(write workload.Write) int { return 2 * w.TypicalSize(int(write.Type)) }) > largeEdit && sum(w.ValueSize) > largeEdit
}

// inOrder reports whether a tablet's writes applied in the order in which it made them. Others may overtake only a write
// that the library holds back: those of a call that is large or was out of turn, and those after them on their records. Nothing overtakes a write to the same record.
func inOrder(w *workload.Workload, t *workload.Tablet, writes []workload.Write, positions map[int]uint64, deferred []int) bool {
	var reached uint64 // by the writes that none may overtake
	last, heldBack := map[workload.Key]uint64{}, map[workload.Key]bool{}
	for i, write := range writes {
		if positions[i] < max(reached, last[write.Key]) {
			return false
		}
		first, end := t.CallOf(i)
		waits := slices.Contains(deferred, i) || isLarge(w, writes[first:end]) || slices.ContainsFunc(writes[first:end], func(other workload.Write) bool { return heldBack[other.Key] })
		last[write.Key], heldBack[write.Key] = positions[i], waits
		if !heldBack[write.Key] {
			reached = positions[i]
		}
	}
	return true
}
