//go:build long

package upgrade

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// shell runs a release's command line in a folder. It stands in for testdata/app, which the first two releases cannot build.
type shell struct {
	t           *testing.T
	site        *devicetest.Site
	binary, dir string
}

func (s shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.site.Ctx, s.binary, strings.Fields(line)...)
	cmd.Dir = s.dir
	return cmd
}

func (s shell) run(cmd *exec.Cmd) string {
	s.t.Helper()
	output, err := cmd.CombinedOutput()
	if err != nil {
		s.t.Fatalf("%v: %v\n%s", cmd.Args, err, output)
	}
	return string(output)
}

func (s shell) operator(line string) {
	s.t.Helper()
	cmd := s.command(line)
	cmd.Args = append(cmd.Args, "--profile", filepath.Join(s.site.Dir(), "operator.json"))
	s.run(cmd)
}

func (s shell) tabletWith(profile, line string) *exec.Cmd {
	return s.command("device --store ana.db --profile " + profile + " " + line)
}

// tablet checks that the output has each of these texts, and returns it.
func (s shell) tablet(line string, wants ...string) string {
	s.t.Helper()
	output := s.run(s.tabletWith("ana.json", line))
	for _, want := range wants {
		if !strings.Contains(output, want) {
			s.t.Errorf("%s lacks %s:\n%.2000s", line, want, output)
		}
	}
	return output
}

// Release 0.1.0 has sealed a move's put and an add to the moved record in one upload, and has no answer.
func TestEditsBehindAnUnansweredMoveOf010AreReportedAsTheyEnded(t *testing.T) {
	t.Parallel()
	released := localcluster.ReleasedBinary(t, "0.1.0")
	for _, lost := range []string{"request", "reply"} {
		t.Run(lost+" lost", func(t *testing.T) {
			t.Parallel()
			var node atomic.Pointer[string]
			node.Store(&released)
			cluster := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{Binary: *node.Load()} }})
			s := shell{t, devicetest.SiteOf(t, cluster), released, t.TempDir()}
			s.operator("token issue ana --read */* --write */* --out ana.json")
			s.operator("token issue ana --read */* --write south/* --out south.json")
			for _, line := range []string{"put north order pump hours=10", "sync north/order south/order", "move north order pump south depot", "add south order pump hours=1"} {
				s.tablet(line)
			}
			s.operator("device revoke ana")
			if s.tabletWith("ana.json", "sync").Run() == nil {
				t.Fatal("the sync that was only to seal the upload has succeeded")
			}
			s.operator("device reinstate ana")
			if lost == "reply" { // a copy of the store sends the same upload, and may not send the move's delete
				twin := s
				twin.dir = filepath.Join(t.TempDir(), "twin")
				must(t, os.CopyFS(twin.dir, os.DirFS(s.dir)))
				twin.run(twin.tabletWith("south.json", "sync"))
			}

			must(t, cluster.Stop(0))
			node.Store(new(""))
			must(t, cluster.Start(0))
			must(t, cluster.WaitSettled(s.site.Ctx))
			s.binary = localcluster.Binary(t)
			s.tablet("sync")
			s.tablet("list south order", `"hours":11`)
			problems, want := s.tablet("problems"), map[string]int{"reply": 1}[lost]
			if strings.Count(problems, "\n") != want || strings.Count(problems, "id_taken") != want {
				t.Errorf("the problems are %s", problems)
			}
		})
	}
}

// cutSync relays so many bytes of a sync, and kills it once a record has left the tablet's view.
// The tablet must know no other address than the listener's.
func (s shell) cutSync(listener net.Listener, bytes int, id string) {
	sync := s.tabletWith("ana.json", "sync --server "+listener.Addr().String())
	must(s.t, sync.Start())
	ended := make(chan error)
	go func() {
		_ = sync.Wait() // it is killed
		ended <- listener.Close()
	}()
	tablet, err := listener.Accept()
	must(s.t, err)
	node, err := net.Dial("tcp", s.site.Addrs()[0])
	must(s.t, err)
	defer node.Close()
	go func() { _, _ = io.Copy(node, tablet) }() // until either is closed
	_, err = io.CopyN(tablet, node, int64(bytes))
	must(s.t, err)
	must(s.t, tablet.Close())
	s.site.Eventually(id+" has left its group", func() bool {
		twin := s // the store itself is locked
		twin.dir = s.t.TempDir()
		copyErr := os.CopyFS(twin.dir, os.DirFS(s.dir))
		shown, err := twin.tabletWith("ana.json", "list north order").Output()
		return copyErr == nil && err == nil && !strings.Contains(string(shown), id)
	})
	must(s.t, sync.Process.Kill())
	must(s.t, <-ended)
	s.operator("tablets publish " + s.site.Addrs()[0])
}

// The tablet and the office each take a record from the first group to the second, and the download ends between the two groups.
func TestRecordThatChangedPlaceInACutDownloadStaysInView(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "pump", "a", "hours", "10"), devicetest.Edit(pb.Edit_PUT, "order", "valve", "a"), devicetest.Noise("order", "plan", "z", 10))
	if !site.Split(record.Table{Region: "north", Type: "order"}, "m") {
		t.Fatal("the group has not split")
	}
	today := shell{t, site, localcluster.Binary(t), t.TempDir()}
	today.operator("token issue ana --read */* --write */* --out ana.json")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	today.operator("tablets publish " + listener.Addr().String())
	old := shell{t, site, localcluster.ReleasedBinary(t, "0.2.0"), today.dir}
	for _, line := range []string{"sync north/order", "patch north order pump --place z", "add north order pump hours=1"} {
		old.tablet(line)
	}
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "valve", "z"), devicetest.Noise("order", "plan", "z", 200_000))
	old.cutSync(listener, 100_000, "valve")
	old.tablet("list north order", `"hours":11`)

	today.tablet("list north order", `"hours":11`, `"place":"z"`)
	today.tablet("status", "Incomplete:") // the old release has deleted the office's record
	today.tablet("sync")
	today.tablet("list north order", `"hours":11`, "valve")
	today.tablet("status", "Ready:")
}
