package node_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

const (
	accepted    = "accepted"
	unreachable = "unreachable"
)

func send(t *testing.T, p *profile.Profile, method, url, credential string, header ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(within(t), method, url, nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+credential)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := (&http.Transport{TLSClientConfig: p.TLS(), DisableKeepAlives: true}).RoundTrip(request)
	if err == nil {
		t.Cleanup(func() { _ = response.Body.Close() })
	}
	return response, err
}

// verdict is what a node makes of a profile's token. The sync is empty, so a good token gets as far as "malformed".
func verdict(t *testing.T, p *profile.Profile, address string) string {
	response, err := send(t, p, http.MethodPost, "https://"+address+wire.SyncPath, p.Token)
	if err != nil {
		return unreachable
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusBadRequest {
		return accepted
	}
	return wire.ReadRefusal(response).Code
}

func awaitVerdict(t *testing.T, p *profile.Profile, want string, addresses ...string) {
	t.Helper()
	for _, address := range addresses {
		eventually(t, func() string {
			if got := verdict(t, p, address); got != want {
				return fmt.Sprintf("%s says %q, not %q", address, got, want)
			}
			return ""
		})
	}
}

func TestRevocationReachesEveryNodeAndACutOffOneSaysRetry(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Relays: 1, Partitionable: true})
	sh, stolen, kept := shell{t, c.Dir()}, fullAccess(t, c, "stolen"), fullAccess(t, c, "kept")
	awaitVerdict(t, stolen, accepted, c.Addrs()...)
	must(t, c.Partition([]int{0, 1, 3}, []int{2}))
	sh.ok("device", "revoke", "stolen")
	awaitVerdict(t, stolen, wire.CodeRevoked, c.Addrs()[0], c.Addrs()[1], c.Addrs()[3])
	awaitVerdict(t, stolen, wire.CodeUnavailable, c.Addrs()[2])
	awaitVerdict(t, kept, wire.CodeUnavailable, c.Addrs()[2])
	c.Heal()
	awaitVerdict(t, stolen, wire.CodeRevoked, c.Addrs()...)
	awaitVerdict(t, kept, accepted, c.Addrs()...)
	sh.ok("device", "reinstate", "stolen")
	awaitVerdict(t, stolen, accepted, c.Addrs()...)
	must(t, c.Wipe(0)) // it served both commands
	if audit := sh.ok("audit"); strings.Count(audit, "devices/revoke") != 1 || !regexp.MustCompile(`(?s)devices/revoke +\["stolen"\].*devices/reinstate`).MatchString(audit) {
		t.Errorf("audit:\n%s", audit)
	}
}

func TestATokenFromANewKeyIsNeverRejected(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Relays: 1})
	sh, old := shell{t, c.Dir()}, fullAccess(t, c, "d")
	first := strings.Fields(sh.ok("token", "keys"))[1]
	sh.refuses("rotate first", "token", "retire-key", first)
	sh.refuses("not region/type", "token", "issue", "d", "--read", "north")
	sh.ok("token", "rotate-key")
	fresh := c.Profile().ForDevice(sh.ok("token", "issue", "d", "--read", "*/*"))
	for _, address := range c.Addrs() {
		if code := verdict(t, fresh, address); code == wire.CodeUnauthorized {
			t.Errorf("%s rejected a token from the new key", address)
		}
	}
	awaitVerdict(t, old, accepted, c.Addrs()...)
	sh.ok("token", "retire-key", first)
	awaitVerdict(t, old, wire.CodeUnauthorized, c.Addrs()...)
	awaitVerdict(t, fresh, accepted, c.Addrs()...)
}

func TestOperatorRoutesAndThePeerPortAreGuarded(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	p, base := c.Profile(), "https://"+c.Addrs()[0]
	expect := func(want int, method, path, credential string, header ...string) {
		t.Helper()
		response, err := send(t, p, method, base+path, credential, header...)
		must(t, err)
		if response.StatusCode != want {
			t.Errorf("%s %s: %s, want %d", method, path, response.Status, want)
		}
	}
	for _, path := range []string{"/admin/v1/status", "/metrics", "/debug/pprof/heap"} {
		expect(http.StatusUnauthorized, "GET", path, "")
		expect(http.StatusUnauthorized, "GET", path, fullAccess(t, c, "d").Token)
		expect(http.StatusOK, "GET", path, p.Operator)
	}
	expect(http.StatusForbidden, "POST", "/admin/v1/keys/rotate", p.Operator, "Sec-Fetch-Site", "cross-site")
	expect(http.StatusConflict, "POST", "/admin/v1/init/prepare", p.Operator)
	expect(http.StatusUnauthorized, "POST", wire.SyncPath, p.Operator)
	expect(http.StatusOK, "GET", "/healthz", "")
	expect(http.StatusOK, "GET", "/readyz", "")

	// Neither no certificate, nor another cluster's, gets a byte from the peer port.
	other, err := pki.NewAuthority(t.TempDir(), 1, 1, nil)
	must(t, err)
	stranger, err := other.Enrol(pki.Member{Address: "127.0.0.1:1", PeerAddress: "127.0.0.1:2"})
	must(t, err)
	must(t, other.Save())
	keyring, err := pki.OpenKeyring(other.IdentityPath(stranger.Name))
	must(t, err)
	foreign := p.TLS()
	foreign.GetClientCertificate = keyring.PeerTLS().GetClientCertificate
	for _, config := range []*tls.Config{p.TLS(), foreign} {
		config.NextProtos = nil
		conn, err := tls.Dial("tcp", status(t, c).Nodes[0].PeerAddress, config)
		must(t, err)
		if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("the peer port answered with %v", err)
		}
		_ = conn.Close()
	}
}

func TestTheExampleAlertsNameRealMetrics(t *testing.T) {
	t.Parallel()
	certFile := filepath.Join(t.TempDir(), "cert.pem")
	writeCertificate(t, certFile, certFile+".key", "sync.example.com")
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Node: func(int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Args: []string{"--tls-cert", certFile, "--tls-key", certFile + ".key"}}
	}})
	startLoad(t, fullAccess(t, c, "d"))
	response, err := c.Admin().Do(within(t), http.MethodGet, "/metrics", nil)
	must(t, err)
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	must(t, err)
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	must(t, err)
	names := regexp.MustCompile(`grouplog_\w+`).FindAllString(string(alerts), -1)
	if len(names) == 0 {
		t.Error("the alerts name no metric")
	}
	for _, name := range names {
		if !strings.Contains(string(metrics), "# TYPE "+name+" ") {
			t.Errorf("there is no metric %s", name)
		}
	}
}

func TestEveryKeyRotatesUnderLoad(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{})
	sh, before := shell{t, c.Dir()}, c.Profile()
	step := func(commands ...string) *profile.Profile {
		for _, command := range commands {
			sh.ok("certs", command)
			sh.ok("certs", "wait")
		}
		p, err := profile.Load(c.ProfilePath())
		must(t, err)
		return p
	}
	tablet := fullAccess(t, c, "d")
	tablet.CA = step("rotate-ca").CA
	load := startLoad(t, tablet)
	after := step("rotate-ca", "rotate-ca", "rotate-operator", "rotate-operator", "rotate-operator")
	load.progresses()

	if _, err := send(t, before, "GET", "https://"+c.Addrs()[0]+"/readyz", ""); err == nil || strings.Contains(after.CA, before.CA) {
		t.Error("the old CA is still in use")
	}
	response, err := send(t, after, "GET", "https://"+c.Addrs()[0]+"/admin/v1/status", before.Operator)
	must(t, err)
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the old operator credential got %s", response.Status)
	}

	// New connections between nodes work too, and a step waits for a node that is down.
	must(t, c.Kill(0))
	sh.refuses("finish the last step first", "certs", "rotate-ca")
	must(t, c.Start(0))
	sh.ok("status", "--wait")
	load.progresses()
}

func TestASharedTabletIsRevokedByItsNameAndAUserByTheirs(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	sh := shell{t, c.Dir()}
	if !status(t, c).Upgraded {
		t.Fatal("a new cluster must start upgraded")
	}
	signIn := func(device, user string) *profile.Profile {
		return c.Profile().ForDevice(sh.ok("token", "issue", device, "--user", user))
	}
	anaOnOne, benOnOne, anaOnTwo, benOnTwo := signIn("one", "ana"), signIn("one", "ben"), signIn("two", "ana"), signIn("two", "ben")
	sh.ok("device", "revoke", "one")
	awaitVerdict(t, anaOnOne, wire.CodeRevoked, c.Addrs()...)
	awaitVerdict(t, benOnOne, wire.CodeRevoked, c.Addrs()...)
	awaitVerdict(t, anaOnTwo, accepted, c.Addrs()...)
	sh.ok("device", "revoke", "ana")
	awaitVerdict(t, anaOnTwo, wire.CodeRevoked, c.Addrs()...)
	awaitVerdict(t, benOnTwo, accepted, c.Addrs()...)
}
