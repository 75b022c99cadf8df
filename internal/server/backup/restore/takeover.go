package restore

import (
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// takeOver tells the new cluster of the one whose place it takes. Without a hold there will be no release to look for that one.
func (j *Job) takeOver(ctx context.Context, genesis *cluster.Genesis) error {
	addresses, err := j.backup.AdminAddresses()
	if err != nil {
		return err
	}
	for _, folder := range j.oldFolders {
		if keys, err := pki.LoadAuthority(folder); err == nil { // another operator's folder has none
			addresses = append(addresses, keys.Profile().Addresses...)
		}
	}
	slices.Sort(addresses)
	r := cluster.Restoration{OldNodes: slices.Compact(addresses), Undated: j.Undated}
	if j.Rehearsal {
		r.Intent = cluster.Rehearse
	}
	running := r.CheckOldNodes(ctx, admin.ClientOf(j.authority.Profile()), j.authority.Cluster)
	r.Outlived = running != nil
	genesis.TakeOver(j.authority, r)
	if running == nil || !j.HoldTablets && !j.KeysOnly {
		return running
	}
	j.Undated = true // for a later run, should they be stopped by then
	return nil
}
