package node_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

func fetch(t *testing.T, p *profile.Profile, method, url, credential string, body ...string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(within(t), method, url, strings.NewReader(strings.Join(body, "")))
	must(t, err)
	request.Header.Set("Authorization", "bearer "+credential)
	response, err := (&http.Transport{TLSClientConfig: p.TLS(), DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

// says suits cluster.Await: it waits for a node's health to hold the text.
func says(node int, text string) func(*cluster.Status) string {
	return func(s *cluster.Status) string {
		n := s.Nodes[node]
		if said := fmt.Sprint(slices.Concat(n.Faults, n.Warnings, n.Notices)); !strings.Contains(said, text) {
			return fmt.Sprintf("%s says %s, and not %q", n.Name, said, text)
		}
		return ""
	}
}

func (s *sharedProcess) awaitAnswer(method, url string, p *profile.Profile, want int, text string) {
	s.t.Helper()
	eventually(s.t, func() string {
		if status, body := fetch(s.t, p, method, url, p.Token, `{"fields":{}}`); status != want || !strings.Contains(body, text) {
			return fmt.Sprintf("%s %s: %d %.300s, want %d %s", method, url, status, body, want, text)
		}
		return ""
	})
}

func TestAFillingDiskWarnsThenRefusesWritesAndStopsNoNode(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := startShared(t, 3, nil)
	p := s.device("office")
	load := startLoad(t, p)
	record := "https://" + p.Addresses[2] + "/v1/tables/north/order/records/1"
	const reserve = 320 << 20

	s.disks[0].free.Store(5 << 30)
	s.await(says(0, "disk is filling: 5.0 GiB free"))
	if _, metrics := s.get(0, "/metrics", s.authority.Operator.Current); !strings.Contains(metrics, "grouplog_disk_free_bytes 5.36870912e+09") {
		t.Error("the metrics do not show this node's own disk")
	}
	s.disks[0].free.Store(reserve - 1)
	s.await(says(0, "DISK NEARLY FULL"))
	s.awaitAnswer(http.MethodPut, record, p, http.StatusOK, "")

	s.disks[1].free.Store(reserve - 1)
	s.awaitAnswer(http.MethodPut, record, p, http.StatusServiceUnavailable, "is nearly full")
	s.awaitAnswer(http.MethodGet, record, p, http.StatusOK, "")
	s.disks[1].free.Store(reserve * 2 / 3)
	shell{t, s.dir()}.refuses("too full for a new snapshot", "trim", "0s")
	s.disks[1].free.Store(reserve - 1)
	shell{t, s.dir()}.ok("trim", "0s")
	s.disks[1].free.Store(diskBytes)
	s.awaitAnswer(http.MethodPut, record, p, http.StatusOK, "")

	s.disks[0].free.Store(reserve / 4)
	s.awaitAnswer(http.MethodGet, "https://"+p.Addresses[0]+"/readyz", p, http.StatusServiceUnavailable, "disk full")
	load.progresses()
	s.disks[0].free.Store(diskBytes)
	s.await(cluster.Unsettled)
	load.progresses()
}

// expireSoon gives a node its certificate again, with a few seconds to run: enough for it to be loaded.
func expireSoon(t *testing.T, authority *pki.Authority, path string) {
	var id pki.Identity
	must(t, jsonfile.Read(path, 1, &id))
	root, err := tls.X509KeyPair([]byte(authority.Roots.Current.Certificate), []byte(authority.Roots.Current.Key))
	must(t, err)
	own, err := tls.X509KeyPair([]byte(id.Certificate), []byte(id.Key))
	must(t, err)
	own.Leaf.NotAfter = time.Now().Add(8 * time.Second)
	der, err := x509.CreateCertificate(rand.Reader, own.Leaf, root.Leaf, own.Leaf.PublicKey, root.PrivateKey)
	must(t, err)
	id.Certificate = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	must(t, jsonfile.Write(path, 1, id))
}

func TestANodeWithAnExpiredCertificateIsNotReadyAndNoSpare(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := startShared(t, 3, nil)
	expireSoon(t, s.authority, s.configs[2].Identity)
	s.await(says(2, "certificate expired"))
	if status, err := cluster.ReadStatus(within(t), s.admin); err != nil || status.SpareFailures != 0 || status.Settled {
		t.Errorf("status: %+v, %v", status, err)
	}
	// Nothing can connect to it any more, so a backup needs every shard to have another leader.
	if _, err := backup.Take(within(t), s.admin, t.TempDir(), backup.Options{}); err != nil {
		t.Errorf("a backup: %v", err)
	}
	probe := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	response, err := probe.Get("https://" + s.authority.Members[2].Address + "/readyz")
	must(t, err)
	must(t, response.Body.Close())
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a probe that checks no certificate gets %s", response.Status)
	}
	s.authority.Renew()
	s.save()
	s.await(cluster.Unsettled)
}

func TestAProviderThatIsDownShowsInStatus(t *testing.T) {
	t.Parallel()
	s := startShared(t, 1, nil)
	var fetches atomic.Int64
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if fetches.Add(1) > 1 { // the first is the command's own check
			http.Error(w, "down", http.StatusBadGateway)
			return
		}
		_, _ = io.WriteString(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","x":"`+strings.Repeat("A", 43)+`"}]}`)
	}))
	defer provider.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})
	must(t, s.admin.Call(within(t), http.MethodPost, "/admin/v1/provider", auth.ProviderConfig{Issuer: "idp", Audience: "grouplog", URL: provider.URL, CA: string(ca)}, nil))
	s.await(says(0, "502 Bad Gateway"))
	if text := (shell{t, s.dir()}).ok("status"); !strings.Contains(text, "cannot get the identity provider's keys") {
		t.Errorf("status:\n%s", text)
	}
}

func TestTooFewOpenFilesAreRefusedAtTheStart(t *testing.T) {
	t.Parallel()
	s := prepareShared(t, 1, nil)
	serve := exec.CommandContext(within(t), "sh", "-c", `ulimit -n 256 && exec "$@"`, "sh", localcluster.Binary(t), "serve", "--identity", s.configs[0].Identity, "--data", s.configs[0].Dir, "--memory", "64MiB")
	if output, err := serve.CombinedOutput(); err == nil || !strings.Contains(string(output), "limit of open files is 256") {
		t.Errorf("%v: %s", err, output)
	}
}

func TestVersionIsTheReleasesNumber(t *testing.T) {
	t.Parallel()
	if text := (shell{t, ""}).ok("--version"); !regexp.MustCompile(`^grouplog version \d+\.\d+\.\d+`).MatchString(text) {
		t.Error(text)
	}
}
