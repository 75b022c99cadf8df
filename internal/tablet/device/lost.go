package device

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// After a restore only an upload's author can offer it again, and on a shared tablet that may be days later. So whoever is signed in
// first sends a probe for every upload: its number and sum without its edits. If the backup holds the upload, the server answers as
// it would a retry, and the upload is done with. Otherwise the upload is lost, and its edits count as sent and unanswered again:
// they are shown, counted and listed, and later calls to their records wait for them.

// sharesRestore reports whether there are uploads to offer again that the run cannot simply send in their order.
func (r *run) sharesRestore() bool {
	for id, pending := range r.device.queue.pending {
		if slices.ContainsFunc(pending, func(u *Upload) bool { return u.Lost || u.Reoffered && !r.sendsFor(id.Author) }) {
			return true
		}
	}
	return false
}

// probe adds a source for each chain with uploads that are not known to be lost or held.
func (r *run) probe(o *outbox, sources map[ChainID]*source) error {
	for id, pending := range r.device.queue.pending {
		for _, u := range pending {
			if !u.Reoffered || u.Lost || r.surrender {
				continue
			}
			frame, _, err := wire.SealUpload(u.Region, u.Nonce, nil)
			if err != nil {
				return err
			}
			frame.Types, frame.OriginalSum = u.Types, u.Link.Sum
			// No upload has this predecessor, so a server that lacks the upload refuses the probe, and does not take it in its place.
			never := &Link{u.Link.Sequence - 1, ^u.Link.Sum}
			s := cmp.Or(sources[id], &source{id: id})
			s.pending = append(s.pending, &Upload{ChainID: id, ID: u.ID, Edits: u.Edits, Writer: u.Writer, Link: u.Link, After: never, frame: frame, probes: u})
			sources[id] = s
			o.noteReoffering(u)
		}
	}
	return nil
}

// provesLost reports whether the answer to a probe says that the cluster lacks the upload, or the end of it.
func provesLost(receipt *pb.Receipt) bool {
	if receipt.Error == nil || receipt.Error.Code == wire.CodeBelowWatermark {
		return false
	}
	refusal := wire.RefusalFor(wire.ErrorOf(receipt.Error))
	return !refusal.Retryable() && !endsRequest(refusal)
}

// behindLost returns the sealed uploads that have to wait for an earlier one of another chain, which touches one of their records.
// Within a chain the server keeps the order. In a region that is still being probed, it is too soon to tell.
func (q *queue) behindLost(calls []Call, probed map[string]bool) map[record.Sequence]bool {
	sealed := touchedBy(calls)
	behind, chains, freed := map[record.Sequence]bool{}, map[RecordName][]ChainID{}, freedIDs{}
	for _, u := range q.inOrder() {
		behind[u.ID] = slices.ContainsFunc(u.regions(), func(region string) bool { return probed[region] }) || freed.awaitedBy(sealed[u.ID])
		freed.note(sealed[u.ID])
		for _, t := range sealed[u.ID] {
			if !slices.Contains(chains[t.RecordName], u.ChainID) {
				chains[t.RecordName] = append(chains[t.RecordName], u.ChainID)
			}
			behind[u.ID] = behind[u.ID] || len(chains[t.RecordName]) > 1
		}
	}
	return behind
}

// setAside marks the user's uploads that wait for another user's, directly or through others, so that their chains go on without them.
// They stop naming their predecessors, since they will arrive out of turn. They keep their numbers, so that no later restore doubles them,
// and no request releases those numbers meanwhile.
func (r *run) setAside(calls []Call) map[record.Sequence]bool {
	q, sealed := &r.device.queue, touchedBy(calls)
	aside, held, freed := map[record.Sequence]bool{}, map[RecordName]bool{}, freedIDs{}
	for _, u := range q.inOrder() {
		if r.sendsFor(u.Author) && !freed.awaitedBy(sealed[u.ID]) && !slices.ContainsFunc(sealed[u.ID], func(t Touch) bool { return held[t.RecordName] }) {
			continue
		}
		for _, t := range sealed[u.ID] {
			held[t.RecordName] = true
		}
		freed.note(sealed[u.ID])
		aside[u.ID] = r.sendsFor(u.Author)
		if aside[u.ID] && u.After != nil {
			q.renumber(u.ChainID, slices.Index(q.pending[u.ChainID], u), func(u *Upload) { u.After = nil })
		}
	}
	return aside
}

// touchedBy returns the records of the sealed calls, by upload.
func touchedBy(calls []Call) map[record.Sequence][]Touch {
	sealed := map[record.Sequence][]Touch{}
	for _, c := range calls {
		if c.Sealed {
			sealed[c.Upload] = append(sealed[c.Upload], c.Records...)
		}
	}
	return sealed
}

// inOrder returns the pending uploads of all chains, oldest first.
func (q *queue) inOrder() []*Upload {
	uploads := slices.Concat(slices.Collect(maps.Values(q.pending))...)
	slices.SortFunc(uploads, func(a, b *Upload) int { return cmp.Compare(a.ID, b.ID) })
	return uploads
}
