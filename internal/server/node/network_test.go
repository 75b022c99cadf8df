package node_test

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/node"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestOperatorsHaveAPortAndMetricsACredentialOfTheirOwn(t *testing.T) {
	t.Parallel()
	s := startShared(t, 1, func(m *pki.Member, _ *node.Config) { m.OperatorAddress = localcluster.FreeAddress(t) })
	sh, p, m := shell{t, s.dir()}, s.authority.Profile(), s.authority.Members[0]
	scraper := sh.ok("token", "metrics")
	for _, c := range []struct {
		address, path, credential string
		want                      int
	}{
		{m.OperatorAddress, "/metrics", scraper, http.StatusOK},
		{m.OperatorAddress, "/metrics", p.Operator, http.StatusOK},
		{m.OperatorAddress, "/admin/v1/status", scraper, http.StatusUnauthorized},
		{m.OperatorAddress, "/debug/pprof/", scraper, http.StatusUnauthorized},
		{m.OperatorAddress, "/console/", scraper, http.StatusUnauthorized},
		{m.Address, "/metrics", p.Operator, http.StatusNotFound},
		{m.Address, "/admin/v1/status", p.Operator, http.StatusNotFound},
		{m.Address, "/console/", p.Operator, http.StatusNotFound},
		{m.Address, "/readyz", "", http.StatusOK},
	} {
		if got, _ := fetch(t, p, http.MethodGet, "https://"+c.address+c.path, c.credential); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	path := filepath.Join(t.TempDir(), "tablet.json")
	sh.ok("token", "issue", "tablet", "--out", path)
	if tablet, err := profile.Load(path); err != nil || !slices.Equal(tablet.Addresses, []string{m.Address}) {
		t.Errorf("a tablet's profile: %+v, %v", tablet, err)
	}
	sh.ok("office", "put", "north", "order", "1", "{}")
}

// writeCertificate stands in for a public CA: it writes a self-signed certificate for these names, and returns it in PEM.
func writeCertificate(t *testing.T, certFile, keyFile string, names ...string) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{DNSNames: names, NotAfter: time.Now().AddDate(0, 3, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	must(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	must(t, os.WriteFile(certFile, certificate, 0o600))
	return string(certificate)
}

func TestAPublicCertificateIsShownAndReloaded(t *testing.T) {
	t.Parallel()
	certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	first := writeCertificate(t, certFile, keyFile, "localhost", "sync.example.com")
	s := startShared(t, 1, func(_ *pki.Member, c *node.Config) { c.TLSCert, c.TLSKey = certFile, keyFile })
	address := s.authority.Members[0].Address
	handshake := func(ca, name string, protocols ...string) error {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: (&profile.Profile{CA: ca}).CAPool(), ServerName: name, NextProtos: append(protocols, "http/1.1")})
		if err != nil {
			return err
		}
		return conn.Close()
	}
	own := s.authority.Profile().CA
	must(t, handshake(first, "localhost", "h2"))                   // a browser
	must(t, handshake(own, "localhost", wire.AdmissionHint(0)))    // a tablet of the first release
	must(t, handshake(own, "localhost", profile.OwnRootsProtocol)) // the operator's commands
	must(t, handshake(first, "sync.example.com", wire.AdmissionHint(0)))

	// The command line, with the certificate among the system's roots and no ca.pem.
	sh, path := shell{t, s.dir()}, filepath.Join(t.TempDir(), "tablet.json")
	sh.ok("tablets", "publish", strings.Replace(address, "127.0.0.1", "localhost", 1))
	sh.ok("token", "issue", "tablet", "--read", "*/*", "--out", path, "--system-ca")
	sync := sh.command("device", "--profile", path, "--store", path+".db", "sync", "north/order")
	sync.Env = append(sync.Env, "SSL_CERT_FILE="+certFile)
	if output, err := sync.CombinedOutput(); err != nil && runtime.GOOS == "linux" {
		t.Errorf("%v: %s", err, output)
	}

	second := writeCertificate(t, certFile, keyFile, "localhost")
	eventually(t, func() string {
		if err := handshake(second, "localhost"); err != nil {
			return err.Error()
		}
		return ""
	})
}

func TestEveryNodeCanBeGivenANewAddress(t *testing.T) {
	t.Parallel()
	s := startShared(t, 3, nil)
	sh := shell{t, s.dir()}
	sh.ok("office", "put", "north", "order", "1", `{"status":"kept"}`)
	args := []string{"node", "readdress"}
	for i, m := range s.authority.Members {
		s.stops[i]()
		args = append(args, m.Name+"="+localcluster.FreeAddress(t)+"/"+localcluster.FreeAddress(t))
	}
	sh.refuses("no node named", "node", "readdress", "n9=sync.example.com")
	sh.refuses("would both use", "node", "readdress", "n1="+s.authority.Members[1].Address)
	sh.ok(args...)
	var err error
	s.authority, err = pki.LoadAuthority(s.dir())
	must(t, err)
	s.save()
	for i := range s.configs {
		s.start(i)
	}
	s.await(func(status *cluster.Status) string {
		for i, n := range status.Nodes {
			if n.Member != s.authority.Members[i] {
				return n.Name + " is still listed at " + n.Address
			}
		}
		return cluster.Unsettled(status)
	})
	if text := sh.ok("office", "get", "north", "order", "1"); !strings.Contains(text, "kept") {
		t.Error(text)
	}
}

func TestFoundersThatRestartBeforeTheyAreDialedStillFormTheCluster(t *testing.T) {
	t.Parallel()
	s := prepareShared(t, 3, nil)
	genesis, err := cluster.NewGenesis(s.authority)
	must(t, err)
	genesis.Settings["cluster/access"] = []byte(`{"keys":[{"id":"k","secret":"c2VjcmV0"}]}`)
	call := func(i int, path string, body any) {
		m := s.authority.Members[i]
		must(t, cluster.RetryUntilAnswered(within(t), m, func(pki.Member, error) error { return nil }, func() error {
			return s.admin.At(m.Address).Call(within(t), http.MethodPost, path, body, nil)
		}))
	}
	for i := range 3 {
		s.start(i)
		call(i, cluster.PreparePath, genesis)
	}
	s.stops[1]()
	s.stops[2]()
	call(0, cluster.CommitPath, nil)
	s.stops[0]()
	for i := range 3 {
		s.start(i)
	}
	s.await(cluster.Unsettled)
	startLoad(t, s.device("tablet"))
}

func TestACommandThatWaitsSaysForWhat(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{})
	must(t, c.Kill(2))
	wait := shell{t, c.Dir()}.command("status", "--wait")
	progress, err := wait.StderrPipe()
	must(t, err)
	must(t, wait.Start())
	line, err := bufio.NewReader(progress).ReadString('\n')
	if err != nil || !strings.Contains(line, "n3 is down") {
		t.Errorf("%q, %v", line, err)
	}
	must(t, c.Start(2))
	_, _ = io.Copy(io.Discard, progress)
	must(t, wait.Wait())
}

func TestASettingIsInForceOnALeaderThatIsCutFromTheSettingsLeader(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Shards: 8, Partitionable: true})
	p := fullAccess(t, c, "office")
	meta := slices.IndexFunc(status(t, c).Nodes, func(n cluster.NodeStatus) bool { return n.Name == status(t, c).Shards[0].Leader })
	other, third := (meta+1)%3, c.Addrs()[(meta+2)%3]
	call := func(method, region, body string) (text string) {
		eventually(t, func() string {
			var code int
			code, text = fetch(t, p, method, "https://"+third+"/v1/tables/"+region+"/order/records/1", p.Token, body)
			if code == http.StatusServiceUnavailable {
				return text
			}
			return ""
		})
		return text
	}
	regions := strings.Split("abcdefghijklmnop", "")
	for _, region := range regions {
		call(http.MethodPut, region, `{"fields":{"status":"closed"}}`)
	}
	must(t, c.Cut(meta, other))
	must(t, c.Cut(other, meta))
	shell{t, c.Dir()}.ok("office", "policy", "order", "status", "--winner", "server", "--server", third)
	time.Sleep(5 * time.Second) // the promise's own bound
	for _, region := range regions {
		call(http.MethodPatch, region, `{"fields":{"status":"done"},"seen":{"fields":{"status":"open"}}}`)
		if text := call(http.MethodGet, region, ""); !strings.Contains(text, "closed") {
			t.Errorf("region %s was decided by the old policy: %s", region, text)
		}
	}
}

func TestAHalfClosedRequestIsAnswered(t *testing.T) {
	t.Parallel()
	s := startShared(t, 1, nil)
	p := s.device("script")
	sync, err := wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{HeadsOnly: true, Tables: []*pb.TableRequest{{Region: "north", Type: "order"}}})
	must(t, err)
	ask := func(method, path, contentType string, body []byte) []byte {
		conn, err := tls.Dial("tcp", p.Addresses[0], p.TLS())
		must(t, err)
		defer func() { _ = conn.Close() }()
		_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: sync\r\nAuthorization: BEARER %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", method, path, p.Token, contentType, len(body), body)
		must(t, errors.Join(err, conn.CloseWrite(), conn.NetConn().(*net.TCPConn).CloseWrite()))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		reply, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s %s: %s %q, %v", method, path, response.Status, reply, err)
		}
		return reply
	}
	for range 10 {
		ask(http.MethodPut, "/v1/tables/north/order/records/1", "application/json", []byte(`{"fields":{"status":"open"}}`))
		frames := bufio.NewReader(bytes.NewReader(ask(http.MethodPost, wire.SyncPath, wire.ContentType, sync)))
		for kind := wire.Hello; kind != wire.End; {
			kind, _, err = wire.ReadFrame(frames)
			must(t, err)
		}
	}
}
