package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// dataFormat is the version of the data folder's layout. The files inside have their own. The label is written
// before any of them is converted, so that an earlier release refuses the folder.
const dataFormat = 7

const (
	labelFile = "grouplog.json"
	lockFile  = "LOCK"
)

// label says whose a data folder is.
type label struct {
	Cluster pki.Charter `json:"cluster"`
	Node    peer.NodeID `json:"node"`
	Name    string      `json:"name"`
	Format  int         `json:"format"`
}

// claimDir locks the data folder, and makes sure that it is this node's or empty.
func (n *Node) claimDir() error {
	if err := jsonfile.MakeDir(n.Dir); err != nil {
		return err
	}
	own := n.label()
	var found label
	err := jsonfile.Read(filepath.Join(n.Dir, labelFile), dataFormat, &found)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = checkEmpty(n.Dir)
	case err == nil && (found.Cluster != own.Cluster || found.Node != own.Node || found.Name != own.Name):
		err = fmt.Errorf("%s belongs to node %s (id %d) of cluster %s in epoch %d, and this is node %s (id %d) of cluster %s in epoch %d",
			n.Dir, found.Name, found.Node, found.Cluster.ID, found.Cluster.Epoch, own.Name, own.Node, own.Cluster.ID, own.Cluster.Epoch)
	}
	if err != nil {
		return err
	}
	lock, err := n.lockDir()
	if err != nil {
		return err
	}
	n.OnClose(lock.Close)
	if found != own {
		return n.writeLabel()
	}
	return nil
}

func (n *Node) label() label {
	id := n.keyring.Identity()
	return label{id.Cluster, id.Node.ID, id.Node.Name, dataFormat}
}

func (n *Node) writeLabel() error {
	return jsonfile.Write(filepath.Join(n.Dir, labelFile), dataFormat, n.label())
}

func (n *Node) lockDir() (io.Closer, error) {
	lock, err := vfs.Default.Lock(filepath.Join(n.Dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another grouplog using it? %w", n.Dir, err)
	}
	return lock, nil
}

func checkEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); name != lockFile && name != "lost+found" && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("%s holds %s but no %s, so it is not a grouplog data folder: name an empty one", dir, name, labelFile)
		}
	}
	return err
}
