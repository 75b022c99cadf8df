package device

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
	again, err := r.device.store.ChangeEpoch(cluster)
	if err != nil {
		return err
	}
	r.device.cluster = cluster
	r.device.queue.addPending(again)
	for _, t := range r.device.tables {
		t.Models, t.Stages = nil, nil
	}
	r.forgetPositions()
	clear(r.doubted)
	clear(r.sought)
	return nil
}
