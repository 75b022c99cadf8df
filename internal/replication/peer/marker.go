package peer

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const methodMarker = "peer.marker"

// markers divide the cluster's history in two without stopping it, as in Chandy and Lamport's snapshots. A node passes a marker
// when it first hears of it, and from then on sends it ahead of every message, call and reply, on new connections too. So nothing
// that a node has done before passing can follow from what another did after. Streams carry no markers.
type markers struct {
	latest  atomic.Uint64
	passing sync.Mutex // holds back what follows a marker on other connections, until passed has returned
	passed  func(marker uint64)
}

// OnMarker registers a function that notes this node's state as it passes a marker. It must be quick. Call it before Start.
func (t *Transport) OnMarker(passed func(marker uint64)) { t.markers.passed = passed }

// NewMarker passes a marker above all that this node has heard of, and returns it.
func (t *Transport) NewMarker() uint64 {
	marker := t.markers.latest.Load() + 1 + rand.Uint64N(1<<32) // so that no other node picks the same
	t.markers.pass(marker)
	return marker
}

func (m *markers) pass(marker uint64) {
	m.passing.Lock()
	defer m.passing.Unlock()
	if marker <= m.latest.Load() {
		return
	}
	m.latest.Store(marker)
	if m.passed != nil {
		m.passed(marker)
	}
}

func (m *markers) hear(_ NodeID, msg []byte) {
	marker, _ := binary.Uvarint(msg)
	m.pass(marker)
}

// sendMarker sends the latest marker, unless this connection has had it.
func (s *session) sendMarker() error {
	marker := s.link.t.markers.latest.Load()
	if marker <= s.marker.Load() {
		return nil
	}
	err := s.write(frame{kind: frameMessage, id: s.stamp(), method: methodMarker, body: binary.AppendUvarint(nil, marker)})
	s.marker.Store(marker) // only now, or another sender could get ahead of it
	return err
}
