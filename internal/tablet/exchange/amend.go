package exchange

import (
	"bufio"
	"encoding/binary"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// Readable returns a channel that is closed once more of the reply has come, or it has failed. The next read must be by Next.
func (r *Reply) Readable() <-chan struct{} {
	if r.readable == nil {
		readable := make(chan struct{})
		r.readable = readable
		if referral := r.Body.referral; referral != nil && referral.mayArrive() {
			go r.Body.leaveOnArrival(referral, readable)
		}
		go func() {
			defer close(readable)
			_, r.peekErr = r.Peek(1)
		}()
	}
	return r.readable
}

// Amendable reports whether the reply is live, and its connection takes further requests.
func (r *Reply) Amendable() bool { return r.Body.response.Header.Get(wire.AmendHeader) != "" }

// Amend sends a request's Body and More in an Amend frame, while the reply is read. An empty one asks for the turn to send another.
func (r *Reply) Amend(request Request) {
	b := r.Body
	<-b.sent
	b.conn.link.noteWrite() // or the silence so far would count against the new limits
	b.expect(wire.WaitingHeartbeat, b.client.options.Stall, request.crossing(0))
	go b.send(request, func(w *bufio.Writer) {
		_, _ = w.Write(binary.AppendUvarint([]byte{byte(wire.Amend)}, uint64(request.size())))
	})
}
