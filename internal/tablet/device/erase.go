package device

import (
	"cmp"
	"context"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// ConfirmOrder returns nil if the device is still ordered to erase its copy, and wire.ErrNotOrdered if it is not.
// It sends an empty ordinary request, which nodes of every release refuse as long as the order stands.
func (d *Device) ConfirmOrder(ctx context.Context) error {
	_, err := d.sync(ctx, goal{surrender: true, confirming: true})
	if err != nil && wire.RefusalFor(err).Code == wire.CodeEraseOrdered {
		return nil
	}
	return cmp.Or(err, error(wire.ErrNotOrdered))
}
