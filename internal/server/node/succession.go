package node

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
)

const (
	// successorFile holds the identity that `grouplog recover` has handed this node.
	successorFile = "identity.json"
	formerSuffix  = ".former"
)

// offerToSurvive mounts the routes of `grouplog recover`.
func (n *Node) offerToSurvive(front *front, restart func()) {
	const isolated = "cut off by `grouplog recover`: run that to its end, or restart this node to call it off"
	survivor := &backup.Survivor{Cluster: n.Cluster, Host: n.Host, Store: n.store}
	survivor.Isolate = func() error {
		n.Logger.Warn(isolated)
		front.route(nil, n.Cluster.GuardOperator(n.Operator), func() cluster.Health { return cluster.Health{Faults: []string{isolated}} })
		return n.Transport.Close()
	}
	survivor.Succeed = func(next *pki.Identity) error {
		err := n.keyring.TakeSuccessor(filepath.Join(n.Dir, successorFile), next)
		if err == nil {
			restart()
		}
		return err
	}
	survivor.Mount(n.Operator)
}

// eachOfEpoch calls do for what the data folder holds of one epoch alone. The attachments and the audit log serve the next too.
func (n *Node) eachOfEpoch(do func(system vfs.FS, path string) error) error {
	for name, system := range map[string]vfs.FS{"raft": n.FS, "store": n.FS, "cluster": vfs.Default, originFile: vfs.Default, cluster.AccessFile: vfs.Default} {
		if err := do(system, filepath.Join(n.Dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// setFormerAside empties the folder for the cluster that succeeds its own, but deletes nothing until that has been formed.
func (n *Node) setFormerAside() error {
	err := n.eachOfEpoch(func(system vfs.FS, path string) error { return system.Rename(path, path+formerSuffix) })
	if err != nil {
		return err
	}
	dir, err := n.FS.OpenDir(n.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (n *Node) deleteFormer() error {
	return n.eachOfEpoch(func(system vfs.FS, path string) error {
		if _, err := system.Stat(path + formerSuffix); err != nil {
			return err
		}
		return system.RemoveAll(path + formerSuffix)
	})
}
