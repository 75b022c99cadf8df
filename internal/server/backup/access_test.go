package backup_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestARestoreBringsBackNoAccessThatWasWithdrawn(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	post := func(path string, in any) {
		must(t, site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/"+path, in, nil))
	}
	retired, err := site.Admin().SigningKey(site.Ctx)
	must(t, err)
	post("devices/revoke", []string{"found"})
	b, _ := take(t, site, backup.Options{})
	post("devices/revoke", []string{"stolen"})
	post("devices/erase", []string{"lost"})
	post("devices/reinstate", []string{"found"})
	post("keys/rotate", nil)
	post("keys/retire", retired.ID)
	must(t, site.Stop(0))

	log, err := (&admin.Audit{Path: filepath.Join(site.DataDir(0), admin.AuditFile)}).Last(100)
	must(t, err)
	// carry restores with a log of these entries, and with the node's access file as edit leaves it, if there is an edit.
	carry := func(entries []admin.AuditEntry, edit func(map[string]any)) (settings map[string][]byte, doubts string) {
		dir := t.TempDir()
		for _, e := range entries {
			must(t, (&admin.Audit{Path: filepath.Join(dir, admin.AuditFile)}).Append(e))
		}
		if edit != nil {
			var state map[string]any
			text, err := os.ReadFile(filepath.Join(site.DataDir(0), cluster.AccessFile))
			must(t, err)
			must(t, json.Unmarshal(text, &state))
			edit(state)
			text, _ = json.Marshal(state)
			must(t, os.WriteFile(filepath.Join(dir, cluster.AccessFile), text, 0o600))
		}
		var remains backup.Remains
		must(t, remains.Read(dir))
		authority, err := b.NewAuthority(t.TempDir(), time.Now())
		must(t, err)
		_, err = authority.Enrol(pki.Member{Address: "a:1", PeerAddress: "a:2"})
		must(t, err)
		genesis, err := b.Genesis(authority)
		must(t, err)
		carried, err := b.CarryAccess(genesis, authority, &remains)
		must(t, err)
		return genesis.Settings, strings.Join(carried.Doubts, "\n")
	}
	asItIs, rotatedLog := func(map[string]any) {}, log[len(log)-1:]
	for name, evidence := range map[string]struct {
		log  []admin.AuditEntry
		edit func(map[string]any)
	}{
		"the whole log alone":               {log, nil},
		"the access file and a rotated log": {rotatedLog, asItIs},
		"both":                              {log, asItIs},
		"an access file that is too old":    {log, func(state map[string]any) { state["index"], state["settings"] = 1, map[string]any{} }},
	} {
		settings, doubts := carry(evidence.log, evidence.edit)
		keys := string(settings["cluster/access"])
		if doubts != "" || settings["cluster/revoked/stolen"] == nil || settings["cluster/erase/lost"] == nil || settings["cluster/revoked/found"] != nil ||
			strings.Contains(keys, `"id":"`+retired.ID+`"`) || !strings.Contains(keys, "secret") {
			t.Errorf("with %s: %s; doubts %q", name, settings, doubts)
		}
	}
	if _, doubts := carry(rotatedLog, nil); !strings.Contains(doubts, "after the backup, so it may lack revocations") {
		t.Errorf("with a rotated log alone: %q", doubts)
	}
	if _, doubts := carry(log, func(state map[string]any) { state["generation"] = 4 }); !strings.Contains(doubts, "--old-dir") {
		t.Errorf("after a rotation of the CA: %q", doubts)
	}
}

func TestABackupRefusesKeysFromBeforeARotation(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	outdated, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	current, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	current.RotateOperator()
	must(t, current.Save())
	must(t, cluster.Await(site.Ctx, site.Admin(), cluster.HasGeneration(current.Generation)))
	if _, err := backup.Take(site.Ctx, site.Admin(), t.TempDir(), backup.Options{Authority: outdated}); err == nil || !strings.Contains(err.Error(), "latest authority.json") {
		t.Errorf("a backup with outdated keys: %v", err)
	}
}

func TestABackupReachesALeaderThroughItsPeers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var elsewhere []string
	c := localcluster.ForTest(t, localcluster.Options{Shards: 8, Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{Args: elsewhere} }})
	site := devicetest.SiteOf(t, c)
	for _, region := range strings.Split("abcdefghijklmnop", "") {
		site.Write(region, devicetest.Noise("order", "1", "", 300<<10))
	}
	must(t, c.Stop(2))
	elsewhere = []string{"--listen", localcluster.FreeAddress(t)}
	must(t, c.Start(2))
	must(t, cluster.Await(site.Ctx, site.Admin(), func(s *cluster.Status) string {
		if s.LeadersAway > 0 {
			return "the node that the operator cannot reach leads too few shards"
		}
		return cluster.Unsettled(s)
	}))
	b, _ := take(t, site, backup.Options{})
	if found, err := b.Verify(site.Ctx); err != nil || found.Records != 16 {
		t.Errorf("%+v, %v", found, err)
	}
}
