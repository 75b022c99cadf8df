//go:build long

package node_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/synclog"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// nginxDefaults is the least that reaches a node at all.
const nginxDefaults = `upstream grouplog { server sync1.example.com:7400; server sync2.example.com:7400; server sync3.example.com:7400; }
server {
    listen 0.0.0.0:443 ssl; ssl_certificate /etc/grouplog/public.pem; ssl_certificate_key /etc/grouplog/public.key; ssl_protocols TLSv1.3;
    location / { proxy_pass https://grouplog; proxy_ssl_protocols TLSv1.3; }
}`

func TestPromisesHoldBehindLoadBalancers(t *testing.T) {
	shipped := func(name string) string {
		text, err := os.ReadFile("../../../deploy/" + name)
		must(t, err)
		return string(text)
	}
	for name, b := range map[string]balancer{
		"nginx":               {program: "nginx", config: shipped("nginx.conf")},
		"nginx by default":    {program: "nginx", config: nginxDefaults, showsOperatorRoutes: true},
		"HAProxy":             {program: "haproxy", config: shipped("haproxy.cfg")},
		"HAProxy passthrough": {program: "haproxy", config: shipped("haproxy.cfg"), passthrough: true, showsOperatorRoutes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b.start(t)
			b.checkLive()
			b.checkClosedReplies()
			b.checkLargeUpload()
			b.checkStorm()
			for _, path := range []string{"/admin/v1/status", "/console/..%2F"} {
				status, _ := fetch(t, b.profile, http.MethodGet, "https://"+b.profile.Addresses[0]+path, b.cluster.Profile().Operator)
				if (status == http.StatusOK) != b.showsOperatorRoutes {
					t.Errorf("the operator's route %s answers %d", path, status)
				}
			}
		})
	}
}

// nginx stops sending a request once its reply has begun.
func TestALargeUploadGetsThroughNginxToADistantNode(t *testing.T) {
	t.Parallel()
	config, err := os.ReadFile("../../../deploy/nginx.conf")
	must(t, err)
	b := balancer{program: "nginx", config: string(config), relay: func(node string) string { return slowLink(t, node) }}
	b.start(t)
	b.checkLargeUpload()
}

// slowLink passes connections on to a node, at a few megabytes a second towards it.
func slowLink(t *testing.T, node string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	carry := func(near net.Conn) {
		defer func() { _ = near.Close() }()
		far, err := net.Dial("tcp", node)
		if err != nil {
			return
		}
		go func() {
			defer func() { _ = far.Close() }()
			for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = io.CopyN(far, near, 64<<10)
			}
		}()
		_, _ = io.Copy(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String()
}

// balancer is a real load balancer in front of a cluster.
type balancer struct {
	program, config                  string
	passthrough, showsOperatorRoutes bool
	relay                            func(node string) string // if set, it gives the address at which the balancer finds a node

	t       *testing.T
	cluster *localcluster.Cluster
	profile *profile.Profile // a tablet's
}

// start follows docs/load-balancers.md, with this machine's addresses and files in the configuration.
func (b *balancer) start(t *testing.T) {
	b.t, b.cluster = t, localcluster.ForTest(t, localcluster.Options{Memory: "512MiB"})
	dir, sh := t.TempDir(), shell{t, b.cluster.Dir()}
	terminating, passing := localcluster.FreeAddress(t), localcluster.FreeAddress(t)
	sh.ok("certs", "renew", "--tls-name", "sync.example.com")
	sh.ok("certs", "wait")
	certificate := filepath.Join(dir, "public.pem")
	writeCertificate(t, certificate, certificate+".key", "localhost")
	address, trust := terminating, []string{"--ca", certificate}
	if b.passthrough {
		address, trust = passing, nil
	}
	sh.ok("tablets", "publish", strings.Replace(address, "127.0.0.1", "localhost", 1))
	sh.ok(append([]string{"token", "issue", "tablet", "--out", filepath.Join(dir, "tablet.json")}, trust...)...)
	var err error
	b.profile, err = profile.Load(filepath.Join(dir, "tablet.json"))
	must(t, err)

	nodes := b.cluster.Addrs()
	for i := 0; b.relay != nil && i < len(nodes); i++ {
		nodes[i] = b.relay(nodes[i])
	}
	config := strings.NewReplacer("sync1.example.com:7400", nodes[0], "sync2.example.com:7400", nodes[1], "sync3.example.com:7400", nodes[2],
		"0.0.0.0:443", terminating, "0.0.0.0:7400", passing, "/etc/grouplog/ca.pem", b.cluster.CAPath(),
		"/etc/grouplog/public.pem", certificate, "/etc/grouplog/public.key", certificate+".key").Replace(b.config)
	path := filepath.Join(dir, "config")
	args := []string{"-db", "-f", path}
	if b.program == "nginx" {
		config = `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
			http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path a; uwsgi_temp_path b; scgi_temp_path c;` + "\n" + config + "}"
		args = []string{"-p", dir, "-e", "stderr", "-c", path}
	}
	must(t, os.WriteFile(path, []byte(config), 0o600))
	cmd := exec.CommandContext(t.Context(), b.program, args...)
	cmd.Stderr, cmd.Cancel = t.Output(), func() error { return cmd.Process.Signal(syscall.SIGKILL) }
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	awaitVerdict(t, b.profile.ForDevice(fullAccess(t, b.cluster, "probe").Token), accepted, b.profile.Addresses...)
}

// tablet fails the test if it dials anything but the balancer.
func (b *balancer) tablet(name, region string) *client.Client { return b.quietTablet(name, region, 0) }

func (b *balancer) quietTablet(name, region string, silence time.Duration) *client.Client {
	c, err := client.Open(filepath.Join(b.t.TempDir(), "tablet.db"), client.Config{
		Servers: b.profile.Addresses, TLS: b.profile.TLS(), Token: client.FixedToken(fullAccess(b.t, b.cluster, name).Token), LiveSilence: silence,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address != b.profile.Addresses[0] {
				b.t.Errorf("%s dialed %s", name, address)
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	must(b.t, err)
	b.t.Cleanup(func() { must(b.t, c.Close()) })
	must(b.t, c.SetNeeds(client.Need{Region: region, Type: "order"}))
	return c
}

func order(region, id string) client.Ref { return client.Ref{Region: region, Type: "order", ID: id} }

func (b *balancer) checkLive() {
	watcher, writer := b.tablet("watcher", "live"), b.tablet("writer", "live")
	ctx, stop := context.WithCancel(within(b.t))
	var live errgroup.Group
	live.Go(func() error { return watcher.Live(ctx) })
	for _, id := range []string{"1", "2", "3"} {
		must(b.t, writer.Apply(client.Put(order("live", id), client.Fields{"status": "open"})))
		must(b.t, writer.Sync(ctx))
		eventually(b.t, func() string {
			if _, err := watcher.Get(ctx, order("live", id)); err != nil {
				return "a live tablet does not get the record: " + err.Error()
			}
			return ""
		})
	}
	stop()
	_ = live.Wait() // it reports the cancellation
}

// checkClosedReplies has a tablet close a live reply long before its next heartbeat. Its node must hear of that, or such replies
// would use up the device's share.
func (b *balancer) checkClosedReplies() {
	tablet := b.quietTablet("sleeper", "live", 30*time.Minute)
	ctx, stop := context.WithCancel(within(b.t))
	var live errgroup.Group
	live.Go(func() error { return tablet.Live(ctx) })
	eventually(b.t, func() string {
		if status, err := tablet.Status(); err != nil || status.Activity != client.UpToDate {
			return fmt.Sprint("the tablet is not live: ", status, err)
		}
		return ""
	})
	stop()
	_ = live.Wait() // it reports the cancellation
	eventually(b.t, func() string {
		history, err := synclog.Read(within(b.t), b.cluster.Admin(), "sleeper")
		must(b.t, err)
		if len(history.Attempts) == 0 || slices.ContainsFunc(history.Attempts, func(a synclog.Attempt) bool { return a.Result == synclog.Live }) {
			return fmt.Sprintf("a node keeps a live reply that its tablet has closed: %+v", history.Attempts)
		}
		return ""
	})
}

// checkLargeUpload sends more than the sockets' buffers hold, so that the reply could begin before the request has ended.
func (b *balancer) checkLargeUpload() {
	const records = 60
	writer, reader := b.tablet("surveyor", "large"), b.tablet("reader", "large")
	for i := range records {
		value := make([]byte, 400<<10)
		_, _ = rand.Read(value)
		must(b.t, writer.Apply(client.Put(order(fmt.Sprint("large", strings.Repeat("x", i%6)), fmt.Sprint(i)), client.Fields{"scan": value})))
	}
	must(b.t, writer.Sync(within(b.t)))
	// A request that stalls is cut in the end, and the rest of the queue may get through in a later one.
	history, err := synclog.Read(within(b.t), b.cluster.Admin(), "surveyor")
	must(b.t, err)
	for _, attempt := range history.Attempts {
		if attempt.Result != synclog.Done && attempt.Result != wire.CodeOverloaded {
			b.t.Errorf("%+v", attempt)
		}
	}
	must(b.t, reader.Sync(within(b.t)))
	if _, err := reader.Get(b.t.Context(), order("large", fmt.Sprint(records-6))); err != nil {
		b.t.Error(err)
	}
}

// checkStorm has tablets append to shared records while nodes are killed. Each append must be there once, in its tablet's order, on every tablet.
func (b *balancer) checkStorm() {
	const fleet, regions = 60, 4
	ctx := within(b.t)
	region := func(i int) string { return fmt.Sprint("storm-", i%regions) }
	var tablets []*client.Client
	for i := range fleet {
		tablets = append(tablets, b.tablet(fmt.Sprint("tablet-", i), region(i)))
		if i < regions {
			must(b.t, tablets[i].Apply(client.Put(order(region(i), "log"), client.Fields{"entries": []int{}})))
			must(b.t, tablets[i].Sync(ctx))
		}
	}
	storm, end := context.WithCancel(ctx)
	defer end()
	sent := make([]int, fleet)
	var group errgroup.Group
	for i, tablet := range tablets {
		group.Go(func() error {
			for ; storm.Err() == nil; time.Sleep(200 * time.Millisecond) {
				if err := tablet.Sync(ctx); err != nil {
					return err
				}
				if err := tablet.Apply(client.Append(order(region(i), "log"), client.Fields{"entries": [2]int{i, sent[i]}})); err != nil {
					return err
				}
				sent[i]++
			}
			return tablet.Sync(ctx)
		})
	}
	for node := range b.cluster.Size() {
		time.Sleep(time.Second)
		must(b.t, b.cluster.Kill(node))
		time.Sleep(2 * time.Second)
		must(b.t, b.cluster.Start(node))
		must(b.t, b.cluster.WaitSettled(ctx))
	}
	end()
	must(b.t, group.Wait())

	copies := make([][][2]int, fleet)
	for i, tablet := range tablets {
		must(b.t, tablet.Sync(ctx))
		r, err := tablet.Get(ctx, order(region(i), "log"))
		must(b.t, err)
		text, err := json.Marshal(r.Fields["entries"])
		must(b.t, err)
		must(b.t, json.Unmarshal(text, &copies[i]))
		next := 0
		for _, entry := range copies[i] {
			if entry[0] != i {
				continue
			}
			if entry[1] != next {
				b.t.Fatalf("tablet %d's append %d is where %d should be", i, entry[1], next)
			}
			next++
		}
		if next != sent[i] || next == 0 || !slices.Equal(copies[i], copies[i%regions]) {
			b.t.Fatalf("tablet %d sent %d appends and has %d of them, among %d where its neighbour has %d", i, sent[i], next, len(copies[i]), len(copies[i%regions]))
		}
	}
}
