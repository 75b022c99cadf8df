//go:build long

package upgrade

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARetryIsParkedIfTheOfficeMayHaveAppliedItUnder050(t *testing.T) {
	t.Parallel()
	s, upgrade := shellOf(t, "0.5.0")
	move := func(from, to string) {
		s.site.Write(from, &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "17", MovedTo: to})
	}
	s.site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "hours", "0"))
	s.operator("token issue ana --read north/* --write north/* --out ana.json")
	s.tablet("sync north/order")
	s.tablet("add north order 17 hours=8")
	move("north", "south")
	s.tablet("sync")
	(&app{t: t, site: s.site}).officeApplies("moved add")

	s = upgrade(localcluster.Binary(t))
	move("south", "north")
	s.tablet("sync")
	s.tablet("resolve 1 --retry")
	s.tablet("sync")
	s.tablet("get north order 17", `"hours":8`)
	s.tablet("problems", `"parked"`)
}

func TestARetryIsParkedIfAnAppOf060HasFailedUnderNodesOf050(t *testing.T) {
	t.Parallel()
	s, upgrade := shellOf(t, "0.5.0")
	move := func(from, to string) {
		s.site.Write(from, &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: "17", MovedTo: to})
	}
	s.site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "", "hours", "0"))
	s.operator("token issue ana --read north/* --write north/* --out ana.json")
	s.binary = localcluster.ReleasedBinary(t, "0.6.0")
	s.tablet("sync north/order")
	s.tablet("add north order 17 hours=8")
	move("north", "south")
	s.tablet("sync")
	(&app{t: t, site: s.site}).officeApplies("moved add")

	s = upgrade(localcluster.Binary(t))
	move("south", "north")
	s.tablet("sync")
	s.tablet("resolve 1 --retry")
	s.tablet("sync")
	s.tablet("get north order 17", `"hours":8`)
	s.tablet("problems", `"parked"`)
}
