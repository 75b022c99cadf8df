package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// Two copies of a store settle which of them sees to a call by taking the next number of its chain. But a store aborts the unsent calls
// that depend on a failed one by itself, and another copy may judge otherwise and save them. So such calls leave a stand-in: an upload
// with a FinalVoid for each, which they have vacated from the start (turns.go).
//
// If the stand-in is accepted, no copy has sent the calls, and none can. If it is refused as out of turn, their problems are parked.
// What would repeat one of them, a hand-in or the retry of an add, waits for that answer.

// sealStandIns puts each at the end of its chain.
func (d *Device) sealStandIns(standIns []*Upload) error {
	q := &d.queue
	for _, u := range standIns {
		chain := q.chain(u.ChainID)
		if chain.shares(Call{Edits: u.Edits, Late: u.Late}) {
			q.change.Answered = append(q.change.Answered, &Answer{Upload: u, Epoch: d.cluster.Epoch, Refusal: SentByCopy(wire.CodeSequenceReused), Parked: true})
			continue
		}
		for _, s := range d.unended { // as in guardFollowers
			if u.Followed && s.First <= u.Edits[len(u.Edits)-1] && u.Edits[0] <= s.Last {
				q.add(q.Guard(s.Session, chain, u.Types, Cover{chain.Writer, u.Edits[0], s.Last}))
			}
		}
		u.Link.Sum = hashPair(u.Nonce, chain.Last.Sum) // not its content's, so it is sent as an original sum, which a FinalVoid needs
		q.number(u)
		u.ID = u.Link.Sequence
		q.add(u)
	}
	q.change.Sending = true
	return d.saveQueue()
}

// anyoneMaySend reports whether a chain's pending uploads need no token of their author. Without a predecessor, the cluster would not take one for that user's.
func anyoneMaySend(pending []*Upload) bool {
	return !slices.ContainsFunc(pending, func(u *Upload) bool { return !u.StandIn || u.Refused || u.After == nil })
}
