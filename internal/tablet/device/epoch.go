package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// changeEpoch follows a cluster that was restored from backup, or has forked. The groups stay, marked by their old epoch, until their digests are compared.
func (r *run) changeEpoch(epoch, forks uint64) error {
	// If an upload that is offered again fails, the edits that depend on it leave these uploads. So their content is made anew.
	// This backup may hold those that the last one lacked.
	for id, chain := range r.device.queue.pending {
		for at := range chain {
			r.device.queue.renumber(id, at, func(u *Upload) { u.frame, u.Unanswered, u.Lost = nil, !u.isGuard(), false })
		}
	}
	if err := r.device.saveQueue(); err != nil {
		return err
	}
	cluster := r.device.cluster
	cluster.Ended = cluster.clusterEpoch()
	cluster.Epoch, cluster.Forks, cluster.Began, cluster.Roster = epoch+forks, forks, r.device.queue.Sequence, 0
	if err := r.device.meetEpoch(&cluster); err != nil {
		return err
	}
	again, err := r.device.store.ChangeEpoch(cluster)
	if err != nil {
		return err
	}
	r.device.cluster = cluster
	r.device.queue.addPending(again)
	for _, t := range r.device.tables {
		t.Models, t.Stages, t.LastSuccessor = nil, nil, 0
	}
	r.forgetPositions()
	clear(r.doubted)
	clear(r.sought)
	return nil
}

// MetEpoch is an epoch of a restored cluster, and the last edit that the device had made when it learned of it. The operator may have
// a device's calls from before a restore go to the office, and its clock may be slow; see decide/undone.go.
type MetEpoch struct {
	Epoch uint64
	After int64
}

// meetEpoch notes a cluster's epoch, if it is new.
func (d *Device) meetEpoch(c *Cluster) error {
	if n := len(c.Met); c.clusterEpoch() <= 1 || n > 0 && c.Met[n-1].Epoch == c.clusterEpoch() {
		return nil
	}
	last, err := d.store.LastEdit()
	c.Met = slices.Concat(c.Met[max(len(c.Met)+1-wire.MaxMadeSince, 0):], []MetEpoch{{c.clusterEpoch(), last}})
	return err
}

// madeSince returns Upload.made_since. A late patch was begun before it got its number.
func (u *Upload) madeSince(met []MetEpoch) map[uint32]uint64 {
	if len(met) == 0 || u.Late {
		return nil
	}
	since := map[uint32]uint64{}
	for _, m := range met {
		if at := u.indexOf(m.After + 1); int(at) < len(u.Edits) {
			since[at] = m.Epoch
		}
	}
	return since
}
