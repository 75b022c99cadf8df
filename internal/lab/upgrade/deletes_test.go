package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// In each archive, order 2 has been deleted, and order 1 has changed its group.
func TestAnImportRevivesNothingThatAnEarlierReleaseDeleted(t *testing.T) {
	for _, release := range []string{"v0.1.0", "v0.2.0", "v0.3.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir, _ := unpack(t, filepath.Join("testdata", release+".zip"))
			cluster := filepath.Join(dir, "cluster")
			rehome(t, authorityIn(t, cluster))
			site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Dir: cluster}))
			client := officeOf(site)
			defer client.Close()
			_, err := client.Find(site.Ctx, "order", map[string][]string{"": {"2"}}) // as an import does first
			must(t, err)
			for id, exists := range map[string]bool{"1": true, "2": false, "new": true, "traceless": false} {
				site.Write("north", &pb.Edit{Type: "order", Id: id, Import: &pb.Import{Exported: true, Unstamped: id == "traceless"}})
				_, r, err := client.Follow(site.Ctx, record.Table{Region: "north", Type: "order"}, id)
				if must(t, err); r.Exists() != exists {
					t.Errorf("order %s exists: %v", id, r.Exists())
				}
			}
		})
	}
}
