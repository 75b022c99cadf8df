package node_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// machines plays an operator who starts each node by hand, as docs/operations.md describes.
type machines struct {
	shell
	data string
}

func (m machines) serveArgs(name, folder string) []string {
	return []string{"serve", "--identity", filepath.Join(m.dir, "nodes", name+".json"), "--data", filepath.Join(m.data, folder),
		"--mark-dir", filepath.Join(m.data, "mark-"+folder), "--memory", "256MiB"}
}

// serve starts a node, and returns a function that kills it.
func (m machines) serve(name string) (kill func()) {
	cmd := m.command(append(m.serveArgs(name, name), "--exit-with-stdin")...)
	_, err := cmd.StdinPipe()
	must(m.t, errors.Join(err, cmd.Start()))
	kill = func() {
		_ = cmd.Process.Kill() // it may have been killed before
		_ = cmd.Wait()
	}
	m.t.Cleanup(kill)
	return kill
}

func TestInitFormsAClusterWithARelay(t *testing.T) {
	t.Parallel()
	m := machines{shell{t, t.TempDir()}, t.TempDir()}
	node := func() string { return localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) }
	m.refuses("name the cluster's nodes", "init", "--relay", node())
	m.ok("init", node(), "--relay", node(), "--shards", "2", "--keys-only")
	m.serve("n1")
	m.serve("n2")
	m.ok("init")
	if status := m.ok("status"); strings.Count(status, "relay") != 1 {
		t.Errorf("the status should list one relay:\n%s", status)
	}
}

func TestInitServeAndReplaceByHand(t *testing.T) {
	t.Parallel()
	m := machines{shell{t, t.TempDir()}, t.TempDir()}
	node := func() string { return localcluster.FreeAddress(t) + "/" + localcluster.FreeAddress(t) }
	m.refuses("too few for 3 copies", "init", node(), "--copies", "3")
	m.refuses("bad port", "init", "host:99999")
	m.refuses("others can reach", "init", "0.0.0.0")
	m.ok("init", node(), node(), node(), "--shards", "4", "--keys-only")
	m.refuses("keys for other nodes", "init", node())
	operator, err := profile.Load(filepath.Join(m.dir, "operator.json"))
	must(t, err)
	client, err := admin.NewClient(operator)
	must(t, err)

	kill := m.serve("n1")
	m.serve("n2")
	m.serve("n3")
	for _, address := range operator.Addresses {
		eventually(t, func() string {
			if err := client.At(address).Call(within(t), http.MethodGet, "/readyz", nil, nil); err == nil || !strings.Contains(err.Error(), "waiting for `grouplog init`") {
				return "a node that init has not reached says " + errors.Join(err, errors.New("")).Error()
			}
			return ""
		})
	}
	m.ok("init")
	m.refuses("already been formed", "init")
	load := startLoad(t, operator.ForDevice(m.ok("token", "issue", "d", "--read", "*/*", "--write", "*/*")))

	m.refuses("another grouplog", m.serveArgs("n1", "n1")...)
	kill()
	m.refuses("belongs to node n1", m.serveArgs("n2", "n1")...)
	m.refuses("without --relay", append(m.serveArgs("n1", "n1"), "--relay")...)
	m.refuses("not a grouplog data folder", m.serveArgs("n1", ".")...)
	must(t, os.WriteFile(filepath.Join(m.data, "n1", "grouplog.json"), []byte(`{"format": 8}`), 0o600))
	m.refuses("has format 8, and this release reads format 7", m.serveArgs("n1", "n1")...)

	replace := m.command("node", "replace", "n1", node())
	must(t, replace.Start())
	eventually(t, func() string {
		if _, err := os.Stat(filepath.Join(m.dir, "nodes", "n4.json")); err != nil {
			return err.Error()
		}
		return ""
	})
	m.serve("n4")
	must(t, replace.Wait())
	if text := m.ok("status", "--wait"); strings.Contains(text, "\nn1 ") || !strings.Contains(text, "1 more failure") {
		t.Errorf("status:\n%s", text)
	}
	load.progresses()
}
