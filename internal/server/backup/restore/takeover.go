package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// takeOver tells the new cluster of the one whose place it takes. Without a hold there will be no release to look for that one.
func (j *Job) takeOver(ctx context.Context, genesis *cluster.Genesis) error {
	inherited, err := j.backup.Restoration()
	ofRehearsal := inherited != nil && inherited.Intent == cluster.Rehearse
	switch {
	case err != nil || j.survivors != nil && inherited == nil:
		return err
	case j.survivors != nil:
		j.Rehearsal = ofRehearsal
		genesis.TakeOver(j.authority, *inherited)
		return nil
	case j.Rehearsal:
		genesis.TakeOver(j.authority, cluster.Restoration{Intent: cluster.Rehearse})
		return nil
	case ofRehearsal && !j.AcceptDoubt:
		return errors.New("this is a rehearsal's backup, which lacks the real cluster's later writes and revocations: pass --rehearsal, or --accept-outdated-access if it is to replace that cluster")
	case inherited != nil && inherited.Intent == "" && inherited.Outlived && j.backup.Origin != nil && j.FromEpoch == 0:
		list, err := j.backup.Origin.ListEpochs(ctx)
		return cmp.Or(err, fmt.Errorf("epoch %d is a restore that was never released, and lacks what the cluster before it went on to save. Name the one to restore with --from-epoch:%s", j.backup.Cluster.Epoch, list))
	}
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
	r := cluster.Restoration{OldNodes: slices.Compact(addresses)}
	running := r.CheckOldNodes(ctx, admin.ClientOf(j.authority.Profile()), j.authority.Cluster)
	r.Outlived, r.RanOn = running != nil, running != nil && !errors.Is(running, cluster.ErrOutOfReach)
	genesis.TakeOver(j.authority, r)
	switch {
	case j.HoldTablets || j.KeysOnly:
		return nil
	case errors.Is(running, cluster.ErrOutOfReach):
		return fmt.Errorf("leave out --hold-tablets=false, since %w", running)
	}
	return running
}
