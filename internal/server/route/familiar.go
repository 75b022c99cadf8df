package route

import (
	"context"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// markFamiliar tells the uploads of a crew whose access to a region has ended from a stranger's, which get little room in the list of refused calls.
func (r *Router) markFamiliar(ctx context.Context, _ *Local, uploads []*decide.Upload) error {
	known := map[[2]string]bool{}
	for _, u := range uploads {
		if len(u.Unwritable) == 0 || u.Office || u.Upload.Surrender || r.HasRead == nil {
			continue
		}
		name := [2]string{u.Device, u.Upload.Region}
		if _, asked := known[name]; !asked && len(known) < mostLookups {
			familiar, err := r.HasRead(ctx, u.Device, u.Upload.Region)
			if err != nil {
				return wire.Refuse(wire.CodeUnavailable, "the upload is forbidden, and cannot be kept for the office yet: %v", err)
			}
			known[name] = familiar
		}
		u.Familiar = known[name]
	}
	return nil
}

// mostLookups bounds what one call costs, since a stranger can name a new region in each upload.
const mostLookups = 16
