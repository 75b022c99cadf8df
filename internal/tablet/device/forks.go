package device

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A cluster's history forks when an old disk passes for a current one, as on a machine that is restored with its memory. The cluster
// then lacks uploads that it has acknowledged, gives their versions to others, and does not know. A device that meets a sign of that
// begins an epoch of its own, and does all that it does after a restore. The signs are:
//
//   - the cluster has never had a version that the device holds;
//   - groups that are at the cluster's versions have other digests;
//   - the snapshot that is to repair a group does not fit it: both histories have given its number to a group, with different ranges;
//   - the cluster lacks an upload that it has acknowledged in this epoch. The next upload of the chain shows that. So does an
//     inquiry, which is sent when a snapshot replaces a group, since that hides what the group held.

var errForked = errors.New("the cluster has lost changes that it had saved")

// clusterEpoch is the epoch as the cluster knows it.
func (c Cluster) clusterEpoch() uint64 { return c.Epoch - c.Forks }

// followFork begins a new epoch. Another sign before the run has caught up cannot be of a fork, and must not keep it busy for ever.
func (r *run) followFork() error {
	if r.forked {
		return errForked
	}
	r.forked = true
	return r.changeEpoch(r.device.cluster.clusterEpoch(), r.device.cluster.Forks+1)
}

// lostPredecessor reports whether an upload that is refused with predecessor_missing shows a fork.
// A predecessor from an earlier epoch may have been lost by a restore.
func (d *Device) lostPredecessor(u *Upload) bool { return u.After.Sequence > d.cluster.Began }

// diverges reports whether a table that has arrived whole differs from the cluster's.
func (a *arrival) diverges(epoch uint64) bool {
	if a.digest == nil || len(a.behind) > 0 {
		return false
	}
	// The cluster takes an empty range for no need at all.
	ranges := slices.DeleteFunc(a.need.Disjoint(), func(r record.Range) bool { return !r.EndsAfter(r.Low) })
	var sum uint64
	for _, g := range a.Groups {
		if g.Epoch == epoch && slices.ContainsFunc(ranges, g.Range.Overlaps) {
			sum += g.Digest
		}
	}
	return uint32(sum) != *a.digest
}

// replaceOrFork is replace, which takes a failed repair of a group of this epoch for a fork. The new epoch then has the ranges sent again.
func (x *reading) replaceOrFork(apply []*Stage, keep []record.GroupID, cleared []*pb.Range) error {
	repairing := slices.ContainsFunc(apply, func(s *Stage) bool {
		held, isHeld := x.table.Groups.find(s.Goal.ID, s.Goal.Epoch)
		return isHeld && held.Repair
	})
	err := x.replace(apply, keep, cleared)
	if repairing && errors.Is(err, ErrMismatch) && !x.run.forked {
		delete(x.run.repaired, x.table.Name)
		return errForked
	}
	return err
}

// doubtChains notes that a snapshot has replaced a group of this epoch, and so which chains are to be inquired after.
func (x *reading) doubtChains(region string) {
	d := x.run.device
	for id, chain := range d.queue.chains {
		sent := slices.ContainsFunc(x.uploads, func(u *Upload) bool { return u.ChainID == id })
		if id.Region == region && chain.Last.Sequence > d.cluster.Began && !chain.Forked && !sent {
			x.run.doubted[id] = true
		}
	}
}

// inquireAfterForks adds a source for each doubted chain, to ask whether the cluster has its last upload.
func (r *run) inquireAfterForks(sources map[ChainID]*source) error {
	for id := range r.doubted {
		if len(r.device.queue.pending[id]) > 0 { // that upload will ask the same
			delete(r.doubted, id)
			continue
		}
		if s := sources[id]; s != nil && s.holdsMore() {
			continue
		}
		u, err := r.device.queue.chain(id).inquiry()
		if err != nil {
			return err
		}
		sources[id] = &source{id: id, pending: []*Upload{u}}
	}
	return nil
}

// inquiry returns an upload that is always refused, and with predecessor_missing only if the cluster lacks the chain's last upload.
func (c Chain) inquiry() (*Upload, error) {
	frame, _, err := wire.SealUpload(c.Region, rand.Uint64(), nil)
	never := Link{c.Last.Sequence, rand.Uint64()}
	return &Upload{ChainID: c.ChainID, Writer: c.Writer, Link: Link{Sequence: never.Sequence + 1}, After: &never, frame: frame, inquiry: true}, err
}

// answerForkInquiry takes any answer as final, since a cluster that accepts no uploads must still let a sync end.
func (x *reading) answerForkInquiry(u *Upload, receipt *pb.Receipt) error {
	delete(x.run.doubted, u.ChainID)
	x.run.progressed = true
	if receipt.Error.GetCode() == wire.CodeOutOfOrder {
		return errForked
	}
	return nil
}
