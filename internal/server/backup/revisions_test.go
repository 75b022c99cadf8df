package backup_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARecordOutranksADeleteFromBeforeTheRestore(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	var deleted uint64
	for range 30 {
		site.Write("north", &pb.Edit{Type: "order", Id: "17"})
		deleted = site.Write("north", &pb.Edit{Op: pb.Edit_DELETE, Type: "order", Id: "17"}).Position
	}
	b, _ := take(t, site, backup.Options{})
	for _, nodes := range []int{1, 3} {
		if created := restore(t, b, nodes).Write(record.FleetRegion, &pb.Edit{Type: "order", Id: "17"}).Position; created <= deleted {
			t.Errorf("on %d nodes a record in another shard has the revision %d, and the delete of its id had %d", nodes, created, deleted)
		}
	}
}
