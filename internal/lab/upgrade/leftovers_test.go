//go:build long

package upgrade

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestEditsOf010That030HasSealedDestroyNothingUnseen(t *testing.T) {
	t.Parallel()
	s, upgrade := shellOf(t, "0.1.0")
	for _, line := range []string{"put north order 1 n=1", "put north order 2 n=1", "sync north/order", "put north order 1 n=2", "delete north order 2", "put north order 3 n=3"} {
		s.tablet(line)
	}
	s = upgrade(localcluster.ReleasedBinary(t, "0.3.0"))
	s.operator("device revoke ana")
	if s.tabletWith("ana.json", "sync").Run() == nil {
		t.Fatal("the sync that was only to seal the upload has succeeded")
	}
	s.operator("device reinstate ana")
	s = upgrade(localcluster.Binary(t))
	for _, id := range []string{"1", "2"} {
		s.site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", id, "", "note", `"unseen"`))
	}
	s.tablet("sync")
	if shown := s.tablet("list north order", `"n":3`); strings.Count(shown, "unseen") != 2 || strings.Count(s.tablet("problems"), "\n") != 2 {
		t.Errorf("the tablet shows %s with the problems %s", shown, s.tablet("problems"))
	}
}

func TestAnIDThatWasUsedAgainUnder030LeadsToNoStranger(t *testing.T) {
	t.Parallel()
	s, upgrade := shellOf(t, "0.3.0")
	desk := s
	desk.dir = t.TempDir()
	desk.operator("token issue desk --read */* --write */* --out ana.json")
	ids := []string{"reused", "regrouped", "returned"}
	for _, id := range ids {
		s.tablet("put north order " + id + " hours=10")
	}
	s.tablet("sync north/order south/order")
	desk.tablet("sync north/order south/order west/order")
	for _, id := range ids {
		s.tablet("add north order " + id + " hours=3")
		desk.tablet("move north order " + id + " south a")
	}
	desk.tablet("put south order far --place z hours=0")
	desk.tablet("sync")
	if !s.site.Split(record.Table{Region: "south", Type: "order"}, "m") {
		t.Fatal("the table was not split")
	}
	for _, line := range []string{
		"delete south order reused", "put south order reused hours=100", "move south order regrouped south z",
		"move south order returned west a", "move west order returned south a",
	} {
		desk.tablet(line)
		desk.tablet("sync")
	}
	s = upgrade(localcluster.Binary(t))
	s.tablet("sync")
	s.tablet("get south order reused", `"hours":100`)
	s.tablet("get south order regrouped", `"hours":13`)
	s.tablet("get south order returned", `"hours":13`)
	s.tablet("problems", `"deleted"`)
}

// shellOf starts a node of a release. upgrade changes the program of the node and of the shell.
func shellOf(t *testing.T, release string) (_ shell, upgrade func(binary string) shell) {
	var node atomic.Pointer[string]
	node.Store(new(localcluster.ReleasedBinary(t, release)))
	cluster := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{Binary: *node.Load()} }})
	s := shell{t, devicetest.SiteOf(t, cluster), *node.Load(), t.TempDir()}
	s.operator("token issue ana --read */* --write */* --out ana.json")
	return s, func(binary string) shell {
		must(t, cluster.Stop(0))
		node.Store(&binary)
		must(t, cluster.Start(0))
		must(t, cluster.WaitSettled(s.site.Ctx))
		s.binary = binary
		return s
	}
}

func TestAPutOf030OverAHiddenRecordListsWhatItReplaces(t *testing.T) {
	t.Parallel()
	s, upgrade := shellOf(t, "0.3.0")
	for _, id := range []string{"sealed", "unsent", "changed"} {
		s.site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", id, "", "note", `"of `+id+`"`, "n", "0"))
	}
	for _, line := range []string{"sync north/order", "need south/order", "put north order sealed n=1"} {
		s.tablet(line)
	}
	s.operator("device revoke ana")
	if s.tabletWith("ana.json", "sync").Run() == nil {
		t.Fatal("the sync that was only to seal the upload has succeeded")
	}
	s.operator("device reinstate ana")
	for _, line := range []string{"put north order unsent n=1", "put north order changed n=1", "need north/order"} {
		s.tablet(line)
	}
	s = upgrade(localcluster.Binary(t))
	s.site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "changed", "", "n", "2"))
	s.tablet("sync")
	s.tablet("problems", `"lost":{"n":0,"note":"of sealed"}`, `"lost":{"n":0,"note":"of unsent"}`, `"lost":{"note":"of changed"}`, `"lost":{"n":2}`)
}
