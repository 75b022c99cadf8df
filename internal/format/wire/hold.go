package wire

import "time"

// A busy node can hold a client in place of refusing it, which costs no second dial and keeps the order of arrival.
// Before the handshake it sends hold notices, and then goes on with TLS as if nothing had come between.
const (
	// HoldProtocol is listed beside the admission hint by a client that can be held.
	HoldProtocol = "grouplog-hold/1"
	// HoldPeriod is the longest that a held client goes without word.
	HoldPeriod = 3 * time.Second
	// HeadStart is added to the wait that a client claims if others are waiting for its work: it has just lost a live reply, or is a back office.
	HeadStart = 2 * time.Minute
)

// HoldNotice says that the client has a place in the node's queue.
var HoldNotice = Notice{'H', noticeVersion}
