package node_test

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// The node misses a trim, and comes back without room to carry it out. It leads the meta shard, so it takes the continuous backup,
// and it leads the record's shard, so a backup by hand asks it.
func TestNoBackupHoldsWhatATrimHasRemovedFromTheOtherNodes(t *testing.T) {
	t.Parallel()
	s := startShared(t, 3, nil)
	office, sh := clerk{t, s.device("office")}, shell{t, s.dir()}
	leaderOf := func(shard replica.ShardID) (leader int) {
		s.await(func(status *cluster.Status) string {
			leader = slices.IndexFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Name == status.Shards[shard].Leader })
			if leader < 0 || status.LeadersAway > 0 || slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return !n.Up }) {
				return "a shard is away from its usual leader"
			}
			return ""
		})
		return leader
	}
	late := leaderOf(placement.ShardOf("north", s.authority.Cluster.Shards))
	removed, present := noise(42), noise(42)
	for _, value := range []string{removed, present} {
		office.gets(saved, http.MethodPut, "tables/north/door/records/1", scan(value))
	}
	s.stops[late]()
	sh.ok("trim", "0s")
	s.disks[late].free.Store(320 << 20 * 6 / 10)
	s.start(late)
	for range 8 { // the meta shard has no usual leader, so the others hand it on until it gets there
		other := leaderOf(placement.MetaShard)
		if other == late {
			break
		}
		s.stops[other]()
		s.start(other)
	}

	check := func(what, dir string) {
		var all []byte
		files, err := filepath.Glob(filepath.Join(dir, "*"))
		must(t, err)
		for _, file := range files {
			content, _ := os.ReadFile(file) // a folder holds no shard
			all = append(all, content...)
		}
		has := func(value string) bool {
			raw, _ := base64.StdEncoding.DecodeString(value)
			return bytes.Contains(all, raw)
		}
		if has(removed) || !has(present) {
			t.Errorf("%s has the removed value: %t, and the present one: %t", what, has(removed), has(present))
		}
	}
	place := t.TempDir()
	sh.ok("backup", "start", place, "--every", "1s")
	_, continuous, err := backup.OpenAny(within(t), chain.Target{Path: place})
	must(t, err)
	must(t, continuous.FindKeys(nil, s.dir()))
	var dir string
	eventually(t, func() string {
		dir = t.TempDir()
		if _, err := continuous.Assemble(within(t), time.Time{}, dir); err != nil {
			return err.Error()
		}
		return ""
	})
	check("the continuous backup", dir)

	dir = t.TempDir()
	_, err = backup.Take(within(t), s.admin, dir, backup.Options{Retrying: func(error) { s.disks[late].free.Store(diskBytes) }})
	must(t, err)
	check("the backup by hand", dir)
}
