package replica

import "errors"

// A machine that is restored with its memory holds the very bytes that it would after a pause. Only its hypervisor knows better.
// Where that counts the restores, the host treats each as a reboot: it stops before its next step, and its mark proves nothing.

// ErrMachineRestored stops a host whose memory may be old. One that is opened in its place asks its peers whether its disk is current.
var ErrMachineRestored = errors.New("this machine has been restored from a snapshot")

// checkGeneration runs before every step. What a step that was under way still sends, it would have sent without the restore.
func (h *Host) checkGeneration() {
	if h.cfg.Generation != nil && h.ctx.Err() == nil && h.cfg.Generation() != h.generation {
		h.fail(ErrMachineRestored)
	}
}
