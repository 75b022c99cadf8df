package backup_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARecordOutranksADeleteFromBeforeTheRestore(t *testing.T) {
	t.Parallel()
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 2, Binary: localcluster.Binary(t, "testhooks")}))
	must(t, hooks.Conditions{Skew: time.Hour}.Impose(site.DataDir(0))) // or the time alone would take the new cluster past the delete
	site.Eventually("the clock has jumped", func() bool {
		id := rand.Text()
		site.Write("north", &pb.Edit{Type: "order", Id: id})
		return time.Until(time.UnixMicro(int64(site.Revision("north", id)))) > time.Minute
	})
	for range 30 {
		site.Write("north", &pb.Edit{Type: "order", Id: "17"})
		site.Write("north", &pb.Edit{Op: pb.Edit_DELETE, Type: "order", Id: "17"})
	}
	deleted := site.Revision("north", "17")
	b, _ := take(t, site, backup.Options{})
	for _, nodes := range []int{1, 3} {
		restored := restore(t, b, nodes)
		restored.Write(record.FleetRegion, &pb.Edit{Type: "order", Id: "17"})
		if created := restored.Revision(record.FleetRegion, "17"); created <= deleted {
			t.Errorf("on %d nodes a record in another shard has the revision %d, and the delete of its id had %d", nodes, created, deleted)
		}
	}
}
