package regroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// maxRelatives bounds a lineage: merges make a group's ancestors double with each generation.
const maxRelatives = 50

// Relative is a live or closed group in another's lineage.
type Relative struct {
	Group    record.GroupID   `json:"group"`
	Low      *Bound           `json:"low"`
	High     *Bound           `json:"high"`
	Created  time.Time        `json:"created,omitzero"`
	Parents  []record.GroupID `json:"parents,omitempty"`
	Children []record.GroupID `json:"children,omitempty"` // none while it is live
}

type lineageRequest struct {
	Table record.Table
	Group record.GroupID
}

// serveLineage returns a group and then its nearest ancestors, youngest first.
func (s *Service) serveLineage(_ context.Context, _ replica.ShardID, r lineageRequest) (lineage []Relative, err error) {
	for due := []record.GroupID{r.Group}; len(due) > 0 && len(lineage) < maxRelatives; {
		relative, err := s.shards.Relative(r.Table, due[0])
		if err != nil {
			return nil, err
		}
		// A child's number is above its parents', so going down by number visits each once.
		lineage, due = append(lineage, relative), append(due[1:], relative.Parents...)
		slices.SortFunc(due, func(a, b record.GroupID) int { return cmp.Compare(b, a) })
		due = slices.Compact(due)
	}
	return lineage, nil
}

func (r routed) Relative(name record.Table, group record.GroupID) (Relative, error) {
	local, err := r.router.Local(r.Of(name.Region))
	if err != nil {
		return Relative{}, err
	}
	t, _, err := local.Table(name)
	if err != nil {
		return Relative{}, err
	}
	g := t.Group(group)
	if g == nil {
		return Relative{}, wire.Refuse(wire.CodeNotFound, "%s has had no group %d", name, group)
	}
	return Relative{g.ID, innerBound(g.Range.Low), innerBound(g.Range.High), g.Created, g.Parents, g.Children}, nil
}
