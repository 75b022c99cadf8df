package cluster

import (
	"context"
	"maps"
	"strings"
	"time"
)

// BackupPrefix starts the settings of continuous backups.
const BackupPrefix = "backup/"

// BackupKey says where they go. It counts as access, since a restored cluster that did not know of that place would withdraw access
// behind its back. So no restore sets it back.
const BackupKey = BackupPrefix + "config"

// ContinuousBackups is the service that sends the cluster's history to a folder or a bucket.
type ContinuousBackups interface {
	// Status returns nil while they are off.
	Status() *BackupStatus
	// SaveAccess returns once they have every change of access that has been committed, or at once if they are off.
	SaveAccess(context.Context) error
}

// BackupStatus is the part of Status about continuous backups.
type BackupStatus struct {
	Target string        `json:"target"`
	Every  time.Duration `json:"every"`
	Keep   time.Duration `json:"keep"`
	// Paused means that the cluster has been restored, and that its operator has not started them again.
	Paused bool `json:"paused,omitempty"`
	// Newest is the latest point that can be restored. It has all that was acknowledged before this time.
	Newest time.Time `json:"newest,omitzero"`
	// Age is the time since then, or since their start if there is no such point.
	Age time.Duration `json:"age"`
	// Late means that more than one point has been missed.
	Late bool `json:"late,omitempty"`
	// ShardsToCopy counts those that must be copied whole before there can be another point.
	ShardsToCopy int `json:"shards_to_copy,omitempty"`
	// FilesToCopy counts the attachments that the last increment had to go without.
	FilesToCopy int    `json:"files_to_copy,omitempty"`
	Failure     string `json:"failure,omitempty"`
	// OldKeys means that the CA's key or the operator credential may have changed since the backup got them.
	OldKeys bool `json:"old_keys,omitempty"`
}

func (c *Cluster) backupStatus() *BackupStatus {
	if c.Backups == nil {
		return nil
	}
	return c.Backups.Status()
}

// SettingsBesideAccess returns all that an AccessState lacks, and separately the least that a restore needs of it, which holds no secret.
func (c *Cluster) SettingsBesideAccess() (all, least map[string][]byte) {
	all, _ = c.AllSettings()
	maps.DeleteFunc(all, func(key string, _ []byte) bool { return governsAccess(key) })
	return all, map[string][]byte{viewKey: all[viewKey]}
}

func (g *Genesis) forgetContinuousBackups() {
	maps.DeleteFunc(g.Settings, func(key string, _ []byte) bool { return strings.HasPrefix(key, BackupPrefix) })
}
