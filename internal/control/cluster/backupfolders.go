package cluster

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// With no node's disk left, a restore needs the log of the folder that its backup was taken from, and of each folder that this log
// lists. So a withdrawal of access is safe from a restore once its own folder is listed in every such log.

// FoldersPath is the operator's route for Folders. Under it, "note" takes a BackupFolder and "forget" the name of one.
// "rotation" announces a withdrawal that is made in the nodes' identity files, and is answered like any other.
const FoldersPath = "/admin/v1/backup/folders"

// backupFolderPrefix is followed by the name of a folder from which backups are taken. The value is a BackupFolder.
const backupFolderPrefix = OwnPrefix + "backup-folder/"

// crowdedOut stands for the backup folders that have made room for others. It lists only what all of them did.
const crowdedOut = "folders that the list has no room for"

// BackupFolder is an operator's folder whose log a restore will ask for.
type BackupFolder struct {
	Name   string   `json:"name"`
	Others []string `json:"others,omitempty"` // the folders that its log lists
	Time   string   `json:"time,omitempty"`   // at which it was last noted
}

// Folders are those that the cluster knows of.
type Folders struct {
	Epoch     uint64         `json:"epoch"`
	Operators []string       `json:"operators"`
	Backups   []BackupFolder `json:"backups"`
}

// FolderGap says that the log of a folder from which backups are taken does not list others, from which access has been withdrawn.
type FolderGap struct {
	Folder string   `json:"folder"`
	Lacks  []string `json:"lacks"`
}

func (c *Cluster) backupFolders() (folders []BackupFolder) {
	settings := c.List(backupFolderPrefix)
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		folder := BackupFolder{Name: key[len(backupFolderPrefix):]}
		_ = json.Unmarshal(settings[key], &folder) // if it is unreadable, it lists nothing
		folders = append(folders, folder)
	}
	return folders
}

func (c *Cluster) folderGaps(withdrawers ...string) (gaps []FolderGap) {
	for _, folder := range c.backupFolders() {
		listed := func(name string) bool { return name == folder.Name || slices.Contains(folder.Others, name) }
		if lacks := slices.DeleteFunc(slices.Clone(withdrawers), listed); len(lacks) > 0 {
			gaps = append(gaps, FolderGap{folder.Name, lacks})
		}
	}
	return gaps
}

func (c *Cluster) describeFolders(ctx context.Context, _ struct{}) (Folders, error) {
	_, err := c.latestAccess(ctx)
	return Folders{c.Charter().Epoch, OperatorFolders(c.List(folderPrefix)), c.backupFolders()}, err
}

// noteBackupFolder adds to what a folder's log is known to list. If each backup has a folder of its own, the oldest make room.
func (c *Cluster) noteBackupFolder(ctx context.Context, folder BackupFolder) error {
	if folder.Name == "" || len(folder.Name) > admin.MaxFolderBytes {
		return wire.Refuse(wire.CodeMalformed, "a folder's name must be 1 to %d bytes", admin.MaxFolderBytes)
	}
	return c.transact(ctx, func() (map[string][]byte, error) {
		writes, known := map[string][]byte{}, c.backupFolders()
		if at := slices.IndexFunc(known, func(f BackupFolder) bool { return f.Name == folder.Name }); at >= 0 {
			folder.Others = append(folder.Others, known[at].Others...)
		} else if len(known) >= mostFolders {
			crowdOut(known, writes)
		}
		folder.Time = string(revocationValue(c.Now()))
		writes[backupFolderPrefix+folder.Name] = folder.setting()
		return writes, nil
	})
}

// crowdOut adds the writes that put the oldest folder under crowdedOut. Its backups can still be restored, so it must leave gaps until it is forgotten.
func crowdOut(known []BackupFolder, writes map[string][]byte) {
	at := slices.IndexFunc(known, func(f BackupFolder) bool { return f.Name == crowdedOut })
	named := slices.DeleteFunc(slices.Clone(known), func(f BackupFolder) bool { return f.Name == crowdedOut })
	oldest := slices.MinFunc(named, func(a, b BackupFolder) int { return strings.Compare(a.Time, b.Time) })
	listed := slices.DeleteFunc(append(oldest.Others, oldest.Name), func(name string) bool { return at >= 0 && !slices.Contains(known[at].Others, name) })
	writes[backupFolderPrefix+oldest.Name] = nil
	writes[backupFolderPrefix+crowdedOut] = BackupFolder{Name: crowdedOut, Others: listed}.setting()
}

func (f BackupFolder) setting() []byte {
	f.Others = slices.Compact(slices.Sorted(slices.Values(f.Others)))
	value, _ := json.Marshal(f) // strings always encode
	return value
}

func (c *Cluster) forgetBackupFolder(ctx context.Context, name string) error {
	return c.Update(ctx, backupFolderPrefix+name, func([]byte) ([]byte, error) { return nil, nil })
}

// ForgetBackupFolders drops some of the earlier cluster's.
func (g *Genesis) ForgetBackupFolders(drop func(name string) bool) {
	maps.DeleteFunc(g.Settings, func(key string, _ []byte) bool {
		name, found := strings.CutPrefix(key, backupFolderPrefix)
		return found && drop(name)
	})
}

// AddBackupFolder has the cluster know of one from its first moment.
func (g *Genesis) AddBackupFolder(folder BackupFolder) {
	g.Settings[backupFolderPrefix+folder.Name] = folder.setting()
}
