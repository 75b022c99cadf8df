package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// In each archive, order 22 has moved from the north to the east, and order 3 has never moved.
func TestTheOrderOfCallsIsCheckedOnRecordsThatAnEarlierReleaseMoved(t *testing.T) {
	for _, release := range []string{"v0.2.0", "v0.3.0", "v0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			dir, _ := unpack(t, filepath.Join("testdata", release+".zip"))
			cluster := filepath.Join(dir, "cluster")
			rehome(t, authorityIn(t, cluster))
			site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Dir: cluster}))
			waits := func(region, id string) bool {
				upload, _, err := wire.SealUpload(region, 0, []*pb.Edit{devicetest.Edit(pb.Edit_PATCH, "order", id, "", "n", "1")}, &pb.Call{Edits: 1})
				must(t, err)
				upload.Behind = []uint32{0}
				outcomes := site.Upload(site.Token("ana"), upload).Outcomes
				return len(outcomes) > 0 && outcomes[0].Rejection.GetCode() == record.CodeOutOfTurn
			}
			site.Eventually("a record that has never moved need not wait", func() bool {
				passes := !waits("north", "3")
				if !waits("east", "22") {
					t.Fatal("the call to the record that has moved went ahead")
				}
				return passes
			})
		})
	}
}
