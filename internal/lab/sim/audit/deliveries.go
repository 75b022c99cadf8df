package audit

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// Change is a write that altered its record, and what became of it. What never happened did so at workload.Forever.
type Change struct {
	workload.Write
	Writer       *workload.Tablet // nil for the back office
	Edit         int              // among the writer's
	Acknowledged time.Duration
	Deliveries   []Delivery // valid only during the visit
}

// Delivery is when a live tablet committed a change that it needs.
type Delivery struct {
	Tablet *workload.Tablet
	At     time.Duration
}

// reader is a live tablet, and for each type the commits that may hold uploads which are still to be played.
type reader struct {
	*workload.Tablet
	commits []timeline
}

// EachChange visits the changes to a region, each with the live tablets among readers that need it, but for its writer.
// A write that changed nothing, such as one of a call that failed, is left out: no tablet has to get it.
// In a region that cannot be replayed that is not known, so there Check judges what a tablet that has finished lacks.
func EachChange(w *workload.Workload, region int, e *Evidence, readers []*workload.Tablet, visit func(*Change)) {
	following := make([]reader, len(readers))
	for i, t := range readers {
		following[i] = reader{t, make([]timeline, w.ReferenceType()+1)}
		for _, c := range e.Tablets[t.Index].Commits {
			if c.Region == region {
				following[i].commits[c.Type] = c.unpack()
			}
		}
	}
	uploads, known := uploadsTo(w, region, e, new(violations)) // Check reports those
	m := newModel(w, region, nil)
	var c Change
	for _, u := range uploads {
		c.Writer, c.Acknowledged = nil, u.At
		if u.tablet != nobody {
			c.Writer = &w.Tablets[u.tablet]
		}
		for _, i := range m.applyUpload(&u).changed {
			c.Write, c.Edit, c.Deliveries = u.writes[i], u.Edits[i], c.Deliveries[:0]
			key := mapping.Key(w, c.Key)
			for _, r := range following {
				if r.Tablet == c.Writer || !w.Needs(r.Tablet, c.Key) {
					continue
				}
				if at := r.commits[c.Type].firstWith(key, u.Position); at != workload.Forever || known || e.Tablets[r.Index].Copies == nil {
					c.Deliveries = append(c.Deliveries, Delivery{r.Tablet, at})
				}
			}
			visit(&c)
		}
	}
}

// firstWith returns when a key was first committed at a position or later. It drops the commits that are too old for
// that, so positions must not fall from one call to the next.
func (c *timeline) firstWith(key record.Key, position uint64) time.Duration {
	for len(c.Groups) > 0 && c.Groups[0].Position < position {
		c.Groups, c.at = c.Groups[1:], c.at[1:]
	}
	if i := slices.IndexFunc(c.Groups, func(g Group) bool { return g.Position >= position && g.Contains(key) }); i >= 0 {
		return c.at[i]
	}
	return workload.Forever
}
