package node_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/node"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// smallDisk fills as its folder grows. It fails no write, which would end the test's process, but its free space can fall below 0.
type smallDisk struct {
	vfs.FS
	dir    string
	total  int64
	others atomic.Int64 // what other programs take
}

func (d *smallDisk) free() int64 {
	free := d.total - d.others.Load()
	_ = filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // or else it has just been deleted
			free -= info.Size()
		}
		return nil
	})
	return free
}

func (d *smallDisk) leave(free int64) { d.others.Add(d.free() - free) }

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(d.free(), 0)), TotalBytes: uint64(d.total)}, nil
}

// startOnSmallDisk starts one node, whose reserve is a quarter of the disk.
func startOnSmallDisk(t *testing.T, total, memory int64) (*sharedProcess, *smallDisk, clerk) {
	disk := &smallDisk{FS: vfs.Default, total: total}
	s := startShared(t, 1, func(_ *pki.Member, config *node.Config) {
		disk.dir, config.FS, config.Memory = config.Dir, disk, memory
	})
	return s, disk, clerk{t, s.device("office")}
}

// clerk uses the JSON interface of the first node.
type clerk struct {
	t *testing.T
	*profile.Profile
}

func (c clerk) try(method, path, body string) (int, string) {
	return fetch(c.t, c.Profile, method, "https://"+c.Addresses[0]+"/v1/"+path, c.Token, body)
}

// gets repeats a request until its answer has a text.
func (c clerk) gets(text, method, path, body string) (reply string) {
	c.t.Helper()
	eventually(c.t, func() string {
		_, reply = c.try(method, path, body)
		if !strings.Contains(reply, text) {
			return fmt.Sprintf("%s %s: %.300s, want %.60s", method, path, reply, text)
		}
		return ""
	})
	return reply
}

func noise(bytes int) string {
	raw := make([]byte, bytes)
	rand.Read(raw)
	return base64.StdEncoding.EncodeToString(raw)
}

func scan(value string) string { return `{"bytes":{"scan":"` + value + `"}}` }

const saved, nearlyFull = `"position"`, "is nearly full"

func TestANodeThatHasFilledItsDiskStartsAgainWithEveryWrite(t *testing.T) {
	t.Parallel()
	s, disk, office := startOnSmallDisk(t, 24<<20, 2<<30) // so all that it takes could wait in memory
	var acknowledged sync.Map
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			for i, reply := 0, ""; i < 1000 && !strings.Contains(reply, nearlyFull); i++ {
				path, value := fmt.Sprintf("tables/r%d/plan/records/%d", w, i), noise(200<<10)
				_, reply = office.try(http.MethodPut, path, scan(value))
				if strings.Contains(reply, saved) {
					acknowledged.Store(path, value)
				}
			}
		})
	}
	writers.Wait()
	s.stops[0]() // which stores what was waiting
	if free := disk.free(); free < 0 || free > disk.total/2 {
		t.Fatalf("%d bytes of %d are free", free, disk.total)
	}
	s.start(0)
	s.await(cluster.Unsettled)
	for path, value := range acknowledged.Range {
		office.gets(value.(string), http.MethodGet, path.(string), "")
	}
}

// Another program takes the rest of the disk, so that the node stops at a failed write.
func TestANodeThatAFullDiskHasStoppedHasEveryWrite(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 2, Binary: localcluster.Binary(t, "testhooks")})
	token, err := c.IssueToken(auth.Claims{Device: "office", Read: []string{auth.Everything}, Write: []string{auth.Everything}})
	must(t, err)
	p := c.Profile().ForDevice(token)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: p.TLS()}}
	defer client.CloseIdleConnections()
	var acknowledged sync.Map
	var count atomic.Int64
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			for i := 0; i < 10_000 && c.Running(0); i++ {
				path, value := fmt.Sprintf("tables/r%d/plan/records/%d", w, i), noise(64<<10)
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+p.Addresses[0]+"/v1/"+path, strings.NewReader(scan(value)))
				request.Header.Set("Authorization", "Bearer "+p.Token)
				if response, err := client.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
					acknowledged.Store(path, value)
					if count.Add(1) == 100 && (hooks.Conditions{Full: true}).Impose(c.DataDir(0)) != nil {
						t.Error("cannot fill the disk")
					}
				}
			}
		})
	}
	writers.Wait()
	if err := c.Crashed(0); err == nil || !strings.Contains(err.Error(), "no space left") {
		t.Fatalf("the node has not stopped for its disk: %v", err)
	}
	must(t, hooks.Conditions{}.Impose(c.DataDir(0)))
	must(t, c.Start(0))
	must(t, c.WaitReady(within(t)))
	for path, value := range acknowledged.Range {
		clerk{t, p}.gets(value.(string), http.MethodGet, path.(string), "")
	}
}

func TestACrowdOfMovesStopsAtTheReserve(t *testing.T) {
	t.Parallel()
	const records, reserve = 40, 40 << 20
	s, disk, office := startOnSmallDisk(t, 4*reserve, 64<<20)
	for i := range records {
		office.gets(saved, http.MethodPut, fmt.Sprint("tables/east/plan/records/", i), scan(noise(512<<10)))
	}
	s.stops[0]()
	disk.leave(reserve + 2<<20)
	s.start(0)
	s.await(cluster.Unsettled)
	var movers sync.WaitGroup
	for i := range records {
		movers.Go(func() {
			office.try(http.MethodPost, fmt.Sprintf("tables/east/plan/records/%d/move", i), `{"to":"west"}`)
		})
	}
	movers.Wait()
	// This waits for every move that has begun.
	shell{t, s.dir()}.ok("export", filepath.Join(t.TempDir(), "all.jsonl"))
	s.stops[0]()
	if free := disk.free(); free < reserve/2 {
		t.Errorf("%d bytes are left of a reserve of %d", free, reserve)
	}
}

func TestAtTheReserveOnlyVerdictsThatEditNothingPass(t *testing.T) {
	t.Parallel()
	s := startShared(t, 1, nil)
	office, sh := clerk{t, s.device("office")}, shell{t, s.dir()}
	const record = "tables/east/plan/records/1"
	idIn := func(reply string) string { return regexp.MustCompile(`"id":"([^"]+)"`).FindStringSubmatch(reply)[1] }
	office.gets(saved, http.MethodPut, record, `{"fields":{"a":1}}`)
	resolve := "conflicts/east/" + idIn(office.gets(saved, http.MethodPatch, record, `{"fields":{"a":2},"seen":{"fields":{"a":0}}}`)) + "/resolve"
	sh.ok("rules", "add", "plan", "none", "--check", "false", "--message", "No plans.")
	office.gets("No plans.", http.MethodPut, "tables/east/plan/records/2", `{"fields":{}}`)
	refused := "refused/east/" + idIn(office.gets("No plans.", http.MethodGet, "refused", ""))
	sh.ok("rules", "remove", "plan", "none")

	s.disks[0].free.Store(320<<20 - 1)
	s.await(says(0, "DISK NEARLY FULL"))
	for _, request := range [][2]string{{resolve, `{"keep":"lost"}`}, {resolve, `{"fields":{"a":3}}`}, {refused + "/apply", ""}} {
		if _, reply := office.try(http.MethodPost, request[0], request[1]); !strings.Contains(reply, nearlyFull) {
			t.Errorf("%s: %s", request, reply)
		}
	}
	office.gets(saved, http.MethodPost, resolve, `{"keep":"current"}`)
	office.gets(saved, http.MethodDelete, refused, "")
}
