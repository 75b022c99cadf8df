//go:build !js

package exchange

import (
	"io"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// A heldLink takes a busy node's hold notices from before its first TLS record.
type heldLink struct {
	*link
	notified func()
	first    []byte // what came in place of a notice
	begun    bool
}

func (h *heldLink) Read(p []byte) (int, error) {
	for !h.begun {
		var notice wire.Notice
		n, err := io.ReadFull(h.link, notice[:])
		if n == 0 {
			return 0, err
		}
		if notice == wire.HoldNotice {
			h.notified()
		} else {
			h.first, h.begun = notice[:n], true
		}
	}
	if n := copy(p, h.first); n > 0 {
		h.first = h.first[n:]
		return n, nil
	}
	return h.link.Read(p)
}
