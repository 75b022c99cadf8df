package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	originFile   = "origin.json"
	originFormat = 1
)

// origin is how a node tells that its data folder has been put back from a copy of its files, which are then born anew.
// A snapshot of a whole volume does not show, nor does anything on a file system that keeps no times of birth.
type origin struct {
	// Born is the birth of the Raft log's folder, in Unix nanoseconds, when the disk was last known to be current.
	Born int64 `json:"born"`
	// Copied keeps the finding across starts, which wipe out some of its signs.
	Copied bool `json:"copied"`
}

// readOrigin must come before the Raft log is opened.
func (n *Node) readOrigin() (found origin, _ error) {
	path := filepath.Join(n.Dir, originFile)
	err := jsonfile.Read(path, originFormat, &found)
	if _, unread := errors.AsType[*fs.PathError](err); err != nil && !unread {
		// It may have said so, and a copy only has more to prove to its peers.
		n.Logger.Warn("taking this data folder for a copy, since the file that tells is damaged", "error", err)
		found = origin{Copied: true}
		return found, jsonfile.Write(path, originFormat, found)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	born := birthTime(n.raftDir())
	if !found.Copied && (found.Born != 0 && born != 0 && born != found.Born || bornAfterLastWrite(n.raftDir())) {
		found.Copied = true
		return found, jsonfile.Write(path, originFormat, found)
	}
	return found, nil
}

// bornAfterLastWrite reports whether the file in dir that was written last is younger than that write, as after rsync.
func bornAfterLastWrite(dir string) bool {
	var written, born int64
	entries, _ := os.ReadDir(dir) // opening the log reports a folder that cannot be read
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().UnixNano() > written {
			written, born = info.ModTime().UnixNano(), birthTime(filepath.Join(dir, entry.Name()))
		}
	}
	return born > written
}

// renewOrigin makes this folder the original, once every replica in it is known to be current.
func (n *Node) renewOrigin(ctx context.Context, old origin) {
	for slices.ContainsFunc(n.Host.Status().Shards, func(s replica.ShardStatus) bool { return s.State == replica.StateWaiting }) {
		if !loops.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
	// A host that has stopped lists no replicas.
	if own := (origin{Born: birthTime(n.raftDir())}); own != old && n.Host.Err() == nil {
		if err := jsonfile.Write(filepath.Join(n.Dir, originFile), originFormat, own); err != nil {
			n.Logger.Warn("cannot note that this data folder is current", "error", err)
		}
	}
}
