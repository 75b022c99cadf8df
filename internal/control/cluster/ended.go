package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// When survivors have formed a new cluster, the nodes that were given up may come back with a quorum of their own. Each then stops
// for good, as soon as it dials a survivor, serves a tablet that has been to the new cluster, or hears from a node that has.

const (
	methodEnded = "cluster.ended"
	endedFile   = "ended"
)

var errAcrossEpochs = errors.New("the dialing node is of an epoch that has ended")

func (c *Cluster) endedPath() string { return filepath.Join(c.config.Dir, endedFile) }

func (c *Cluster) errEnded() error {
	return fmt.Errorf("survivors have formed a new cluster without node %s, and %s has ended: add the machine to that one with `grouplog node add` and an empty data folder",
		c.Self().Name, c.Charter().Name())
}

func (c *Cluster) checkNotEnded() error {
	_, err := os.Stat(c.endedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return c.errEnded()
}

func (c *Cluster) checkPeersEpoch(state tls.ConnectionState) error {
	if !pki.AcrossEpochs(state) {
		return nil
	}
	if c.Identity().EndedBy(state) {
		loops.Signal(c.ended)
	}
	return errAcrossEpochs
}

// MarkRoster puts the proof of this cluster's succession, if it has one, into the number that tablets of every release keep and send back.
func (c *Cluster) MarkRoster(roster uint64) uint64 {
	if succession := c.Identity().Succession; succession.Former != 0 {
		return roster&^pki.ProofBits | succession.Proof
	}
	return roster
}

// CheckTabletsEpoch stops the node, and sends the tablet on, if its epoch and roster prove that this cluster has been succeeded.
func (c *Cluster) CheckTabletsEpoch(epoch, roster uint64) error {
	if !c.Identity().IsSucceededBy(epoch, roster) {
		return nil
	}
	loops.Signal(c.ended)
	return wire.Refuse(wire.CodeUnavailable, "this node is of an epoch that has ended")
}

// stopOnceEnded fails when the epoch is known to have ended, after it has told the other nodes.
func (c *Cluster) stopOnceEnded(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-c.ended:
	}
	unsaved := jsonfile.Replace(c.endedPath(), []byte(c.errEnded().Error()+"\n"))
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	c.tellEnded(ctx, struct{}{})
	return errors.Join(c.errEnded(), unsaved)
}

func (c *Cluster) hearEnded(context.Context, struct{}) (bool, error) {
	loops.Signal(c.ended)
	return true, nil
}

// LatestTrust returns whom this node last knew the cluster to accept, also if it has had no quorum since it started.
func (c *Cluster) LatestTrust() pki.Trust {
	c.config.Keyring.Learn(c.sharedTrust())
	return c.config.Keyring.Trust()
}
