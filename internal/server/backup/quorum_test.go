package backup_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestOnlyAMajorityOfTheLatestVotersVouchesForAccess(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 3)
	b, _ := take(t, site, backup.Options{})
	must(t, site.Admin().Revoke(site.Ctx, "stolen"))
	for i := range 3 {
		must(t, site.Stop(i))
	}
	copied := t.TempDir()
	for _, name := range []string{cluster.AccessFile, admin.AuditFile} {
		data, err := os.ReadFile(filepath.Join(site.DataDir(0), name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(copied, name), data, 0o600))
	}
	type members = map[string]any
	// files returns a folder of a node that knew these voters, and whose log has added some nodes. Release 0.3.0 noted no node.
	files := func(epoch uint64, node int, voters members, added int) string {
		dir := t.TempDir()
		state, err := cluster.ReadAccessState(filepath.Join(copied, cluster.AccessFile))
		must(t, err)
		state.Cluster.Epoch = epoch
		must(t, jsonfile.Write(filepath.Join(dir, cluster.AccessFile), 1, members{
			"cluster": state.Cluster, "index": 1000, "time": time.Now(), "settings": state.Settings, "generation": 1, "node": node, "voters": voters,
		}))
		for i := range added {
			entry := admin.AuditEntry{Action: "POST /admin/v1/nodes/add", Request: fmt.Sprint(i), Status: http.StatusOK}
			must(t, (&admin.Audit{Path: filepath.Join(dir, admin.AuditFile)}).Append(entry))
		}
		return dir
	}
	nodes := func(voters members, ids ...int) (dirs []string) {
		for _, id := range ids {
			dirs = append(dirs, files(1, id, voters, 0))
		}
		return dirs
	}
	three, five := members{"holders": []int{1, 2, 3}, "nodes": 3}, members{"holders": []int{1, 2, 3, 4, 5}, "nodes": 5}
	old := files(1, 0, nil, 0)
	for name, c := range map[string]struct {
		dirs   []string
		enough bool
	}{
		"two of three":             {[]string{copied, site.DataDir(1)}, true},
		"a node and its copy":      {[]string{copied, site.DataDir(0)}, false},
		"two of five":              {nodes(five, 1, 2), false},
		"three of five":            {nodes(five, 1, 2, 5), true},
		"two that were replaced":   {nodes(members{"holders": []int{3, 4, 5}, "nodes": 5}, 1, 2), false},
		"two that were making way": {nodes(members{"holders": []int{1, 2, 3}, "target": []int{2, 3, 4}, "nodes": 4}, 1, 2), false},
		"one of each epoch":        {[]string{files(1, 1, three, 0), files(2, 2, three, 0)}, false},
		"two of three under 0.3.0": {[]string{old, files(1, 0, nil, 0)}, true},
		"two of five under 0.3.0":  {[]string{old, files(1, 0, nil, 2)}, false},
		"four of five under 0.3.0": {[]string{old, files(1, 0, nil, 2), files(1, 0, nil, 2), files(1, 0, nil, 2)}, true},
	} {
		var remains backup.Remains
		for _, dir := range c.dirs {
			must(t, remains.Read(dir))
		}
		_, carried := carryWith(t, b, &remains)
		if doubts := strings.Join(carried.Doubts, "\n"); c.enough && doubts != "" || !c.enough && !strings.Contains(doubts, "name more with --audit") {
			t.Errorf("with %s: doubts %q", name, doubts)
		}
	}
}

func TestAnEarlierReleasesCopyOfAnEntryIsNoSecondAction(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	b, _ := take(t, site, backup.Options{})
	must(t, site.Admin().Revoke(site.Ctx, "found"))
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/reinstate", []string{"found"}, nil))
	must(t, site.Stop(0))
	log, err := (&admin.Audit{Path: filepath.Join(site.DataDir(0), admin.AuditFile)}).Last(100)
	must(t, err)
	unplaced := log[len(log)-2]
	unplaced.Position = admin.Position{}
	if barred, _, _ := carryFrom(t, b, [][]admin.AuditEntry{log, {unplaced}}); barred != "" {
		t.Errorf("%q is refused again", barred)
	}
}
