package device

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A store that finds its chain taken by another copy moves its fresh edits, those made since it was opened, to a new writer,
// since no backup has those. That is untrue of a copy that was made while the store was open, such as a clone of the whole disk.
//
// The two settle it with a guard: an empty upload whose number follows from the session, one opening of the store, which such a copy
// knows too. Whoever opens a store whose last session never ended sends that session's guard in each chain ahead of its edits. The original sends
// its own, as a claim, before it uses a new writer. If the claim is refused, a copy was first, and the original parks its edits.
//
// If a guard is refused, the original was first, and the copy parks them. Both kinds are retained, and go to a restored cluster
// ahead of their chain's other uploads, since either store may be the first to return.
//
// An app that was merely killed cannot tell itself from such a copy, so it sends guards too. They share one writer.

// Cover names the edits that a store may send only if its guard is accepted: those with these numbers, under this writer.
type Cover struct {
	Writer      uint64
	First, Last int64
}

func (c Cover) includes(u *Upload) bool {
	return !u.isGuard() && u.Writer == c.Writer && u.Edits[0] <= c.Last && u.Edits[len(u.Edits)-1] >= c.First
}

// Guard returns the guard of a session's edits in a chain. types are some that the chain's author may write.
func (q Queue) Guard(session uint64, chain Chain, types []string, covers Cover) *Upload {
	nonce := guardNonce(session, chain)
	// It takes no number from the queue: both copies must go on numbering alike, so that equal uploads get one receipt.
	u := &Upload{ChainID: chain.ChainID, ID: record.Sequence(rand.Uint64() | 1<<63), Types: types, Covers: covers, Nonce: nonce, Writer: q.guardWriter()}
	// Copies send under one writer, so their guards are equal and all accepted. A claim equals no other.
	u.Claim = covers.Writer != chain.Writer
	if u.Claim {
		u.Nonce = rand.Uint64()
	}
	_, sum, _ := u.encode(nil) // there is nothing to fail
	u.Link = Link{record.Sequence(guardSequence(nonce)), sum}
	return u
}

func guardNonce(session uint64, chain Chain) uint64 {
	return hashPair(session, chain.Writer)
}

func guardSequence(nonce uint64) uint64 { return nonce>>2 | 1 }
func (q Queue) guardWriter() uint64     { return q.writerFor("", "guards") }

// SentByCopy is why an edit is parked without having been refused.
func SentByCopy(code string) *pb.Error {
	return &pb.Error{Code: code, Message: "another copy of this store may have sent the edit"}
}

// Unended is an opening of the store that never closed it.
type Unended struct {
	Session     uint64
	First, Last int64 // the edits that it left unanswered lie between these
}

// guardFollowers queues guards ahead of the calls of such sessions that have followed their records into a chain, and reports whether it has.
func (d *Device) guardFollowers(calls []Call) (added bool) {
	for _, c := range calls {
		for _, s := range d.unended {
			if key := (guarded{s.Session, c.ChainID}); c.Requeued && c.Upload == 0 && s.First <= c.Edits[0] && c.Edits[0] <= s.Last && !d.queue.guarded[key] {
				chain := d.queue.chain(c.ChainID)
				d.queue.add(d.queue.Guard(s.Session, chain, []string{c.Records[0].Type}, Cover{chain.Writer, c.Edits[0], s.Last}))
				d.queue.guarded[key], added = true, true
			}
		}
	}
	return added
}

type guarded struct {
	session uint64
	chain   ChainID
}

func (u *Upload) isGuard() bool { return len(u.Edits) == 0 }

// Reoffer marks a retained upload that is pending again after a restore. A guard is simply sent as it was the first time.
func (u *Upload) Reoffer(ended uint64) {
	if u.isGuard() {
		return
	}
	if !u.Refused && (!u.Reoffered || len(u.SavedIn) > 0) { // half a list would disown the rest
		u.SavedIn = append(u.SavedIn, ended)
	}
	u.Reoffered = true
}

// heldDespite reports whether a refusal says only that the cluster has released the receipt of an upload that is offered again.
// If the number was taken in no epoch in which this store had the receipt, another copy of it has used the number since a restore.
func (u *Upload) heldDespite(refusal *pb.Error) bool {
	if refusal.GetCode() != wire.CodeBelowWatermark || !u.Reoffered {
		return false
	}
	saved := func(epoch uint64) bool { return slices.Contains(u.SavedIn, epoch) }
	return len(refusal.PassedIn) == 0 || len(u.SavedIn) == 0 || slices.ContainsFunc(refusal.PassedIn, saved)
}

// fresh reports whether no backup of the store can have sent these edits.
func (d *Device) fresh(edits []int64, late bool) bool { return edits[0] > d.inherited && !late }

// fork deals with an upload whose chain another copy of the store has continued. It parks the upload unless its edits are fresh.
// The chain keeps its writer only while later uploads may still get the other copy's receipts.
// Other chains keep their writers, because only those can reveal the same about their edits.
func (d *Device) fork(a *Answer) error {
	q, u := &d.queue, a.Upload
	chain := q.chain(u.ChainID)
	if u.Reoffered || !d.fresh(u.Edits, u.Late) {
		a.Parked = true
		q.answer(a)
		if chain.Writer != u.Writer {
			return nil
		}
		if slices.ContainsFunc(q.pending[u.ChainID], u.sameWriter) {
			chain.Forked = true
			q.setChain(chain)
			return nil
		}
	}
	return d.changeWriter(chain, a)
}

// changeWriter starts a new writer for all of a chain that is pending, after the refusal of one of its uploads.
func (d *Device) changeWriter(chain Chain, a *Answer) error {
	q, u := &d.queue, a.Upload
	last, err := d.store.LastEdit()
	writer := NewWriter()
	claim := q.Guard(d.session, chain, u.Types, Cover{Writer: writer, Last: last})
	q.setChain(Chain{ChainID: u.ChainID, Writer: writer, Former: chain.Writer, Shared: max(chain.Shared, d.inherited), SharedLate: last})
	for at := 0; at < len(q.pending[u.ChainID]); {
		switch next := q.pending[u.ChainID][at]; {
		case next.Writer != u.Writer:
			at++
		case d.fresh(next.Edits, next.Late):
			q.renumber(u.ChainID, at, q.number)
			at++
		default: // it had waited for a receipt, and so came after fresh edits
			q.answer(&Answer{Upload: next, Epoch: a.Epoch, Refusal: a.Refusal, Parked: true})
		}
	}
	q.add(claim)
	return err
}

// suspects returns the calls that must not go before it is known whether the store was copied while it was open.
func (d *Device) suspects() ([]int64, error) {
	for id, pending := range d.queue.pending {
		if d.queue.chain(id).Forked || slices.ContainsFunc(pending, func(u *Upload) bool { return u.Claim }) {
			return d.store.Suspects()
		}
	}
	return nil, nil
}

// disown parks edits of a chain that another copy has too, such as those of a guard that was refused.
func (d *Device) disown(id ChainID, covers Cover, refusal *pb.Error) {
	q := &d.queue
	for at := 0; at < len(q.pending[id]); {
		if u := q.pending[id][at]; covers.includes(u) {
			q.unlink(u, at)
			q.answer(&Answer{Upload: u, Epoch: d.cluster.Epoch, Refusal: refusal, Parked: true})
		} else {
			at++
		}
	}
	chain := q.chain(id)
	chain.Shared = max(chain.Shared, covers.Last)
	q.setChain(chain)
}

func hashPair(a, b uint64) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a), b))
}
