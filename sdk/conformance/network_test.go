package conformance

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func (a *app) expect(command object, fails any) {
	a.t.Helper()
	if answer := a.ask(command); answer["error"] != fails {
		a.t.Fatalf("%v gave %v", command["do"], answer)
	}
}

// A browser chooses its proxy itself, so this is no case.
func TestSyncsGoThroughTheProxyThatIsSet(t *testing.T) {
	for _, language := range bindings(t) {
		if language == "browser" || driverOf(language) == nil {
			continue
		}
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			s, store := newSite(t, localcluster.Options{Nodes: 1}), filepath.Join(t.TempDir(), "ana.db")
			var tunnels atomic.Int64
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				far, err := net.Dial("tcp", s.Addrs()[0])
				if err != nil {
					return
				}
				defer far.Close()
				tunnels.Add(1)
				near, _, _ := http.NewResponseController(w).Hijack()
				defer near.Close()
				_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
				go func() { _, _ = io.Copy(near, far) }()
				_, _ = io.Copy(far, near)
			}))
			defer proxy.Close()
			a := startApp(t, driverOf(language))
			a.expect(object{"do": "open", "path": store, "config": object{"servers": s.Addrs(), "ca": s.ca(), "token": s.token("ana"), "proxy": proxy.URL}}, nil)
			a.expect(object{"do": "setProxy", "proxy": "proxy.example.com:3128"}, "invalid_request")
			for _, proxied := range []bool{true, false} {
				a.expect(object{"do": "sync"}, nil)
				if n := tunnels.Swap(0); (n > 0) != proxied {
					t.Errorf("the sync made %d tunnels", n)
				}
				a.expect(object{"do": "setProxy", "proxy": ""}, nil)
			}
		})
	}
}

func TestKotlinTrustsWhatItsPlatformDoes(t *testing.T) {
	if !slices.Contains(bindings(t), "kotlin") {
		t.Skip("it is for -bindings kotlin")
	}
	t.Parallel()
	s, dir := newSite(t, localcluster.Options{Nodes: 1}), t.TempDir()
	output(t, exec.Command("keytool", "-importcert", "-noprompt", "-file", s.CAPath(), "-keystore", dir+"/roots", "-storetype", "JKS", "-storepass", "public"))
	for name, fails := range map[string]any{"roots": nil, "missing": "gave_up"} {
		a := startApp(t, slices.Insert(driverOf("kotlin"), 1, "-Djavax.net.ssl.trustStore="+filepath.Join(dir, name)))
		config := object{"servers": s.Addrs(), "token": s.token("ana")}
		if fails != nil {
			config["patienceMs"] = 2000
		}
		a.expect(object{"do": "open", "path": filepath.Join(dir, name+".db"), "config": config}, nil)
		a.expect(object{"do": "sync"}, fails)
	}
}
