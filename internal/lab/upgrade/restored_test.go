//go:build long

package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// Order 2 was deleted under release 0.2.0, before the backup.
func TestDeletesInAnOldBackupCount(t *testing.T) {
	t.Parallel()
	dir, _ := unpack(t, "testdata/v0.2.0.zip")
	b, err := backup.Open(filepath.Join(dir, "backup"))
	must(t, err)
	restored := t.TempDir()
	authority, err := b.NewAuthority(restored, b.Time)
	must(t, err)
	_, err = authority.Enrol(pki.Member{Address: "a", PeerAddress: "b"})
	must(t, err)
	rehome(t, authority)
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Dir: restored, Backup: b}))
	client := officeOf(site)
	defer client.Close()
	_, err = client.Find(site.Ctx, "order", map[string][]string{"": {"2"}}) // as an import does first
	must(t, err)

	site.Write("north", &pb.Edit{Type: "order", Id: "2", Import: &pb.Import{Exported: true}})
	_, r, err := client.Follow(site.Ctx, record.Table{Region: "north", Type: "order"}, "2")
	if must(t, err); r.Exists() {
		t.Error("an import has revived order 2")
	}
}
