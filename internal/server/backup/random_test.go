package backup_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestARestoreWithEveryNodesFilesRefusesExactlyWhomTheClusterDid(t *testing.T) {
	t.Parallel()
	site, dir, random := devicetest.NewSite(t, 3), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	log, last := backup.AccessLogIn(dir), map[string][]string{}
	var backups []*backup.Backup
	change := func(steps int) {
		for range steps {
			verb, name := []string{"revoke", "erase", "reinstate", "reinstate"}[random.IntN(4)], fmt.Sprint("d", random.IntN(12))
			path, node := "/admin/v1/devices/"+verb, site.Admin().At(site.Member(random.IntN(3)).AdminAddress())
			must(t, errors.Join(log.Call(path, []string{name}, func() (at cluster.AccessChange, err error) {
				err = node.Call(site.Ctx, http.MethodPost, path, []string{name}, &at)
				return at, err
			})))
			if verb == "reinstate" {
				clear(last[name])
			} else {
				last[name] = append(last[name], verb)
			}
		}
	}
	for range 2 {
		change(25)
		b, _ := take(t, site, backup.Options{Beginning: func(id string) { must(t, log.NoteBeginning(id)) }})
		must(t, log.NoteBackup(b))
		backups = append(backups, b)
	}
	change(25)
	var want cluster.AccessSummary
	for name, verbs := range last {
		if slices.Contains(verbs, "revoke") {
			want.Revoked = append(want.Revoked, name)
		}
		if slices.Contains(verbs, "erase") {
			want.Erased = append(want.Erased, name)
		}
	}
	slices.Sort(want.Revoked)
	slices.Sort(want.Erased)
	for i := range 3 {
		must(t, site.Kill(i))
	}
	for _, b := range backups {
		for _, given := range []struct {
			nodes  int
			folder bool
		}{{3, true}, {3, false}, {2, false}, {1, true}, {0, true}} {
			var remains backup.Remains
			for i := range given.nodes {
				must(t, remains.Read(site.DataDir(i)))
			}
			if given.folder {
				must(t, remains.ReadFolder(dir))
			}
			genesis, carried := carryWith(t, b, &remains)
			got, err := cluster.SummarizeAccess(genesis.Settings)
			must(t, err)
			if !slices.Equal(got.Revoked, want.Revoked) || !slices.Equal(got.Erased, want.Erased) || len(carried.Doubts) > 0 {
				t.Errorf("with %+v: revoked %v and erased %v, not %v and %v; doubts %q", given, got.Revoked, got.Erased, want.Revoked, want.Erased, carried.Doubts)
			}
		}
	}
}
