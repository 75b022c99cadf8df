//go:build long

package node_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// Each relay stands for a node that can die between a commit and its reply. The first node is down altogether.
func TestNginxSendsAWriteOnlyOnce(t *testing.T) {
	t.Parallel()
	config, err := os.ReadFile("../../../deploy/nginx.conf")
	must(t, err)
	var b balancer
	var dying atomic.Bool
	var writes atomic.Int64
	relay := func(node string) string {
		if node == b.cluster.Addrs()[0] {
			return localcluster.FreeAddress(t)
		}
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: node})
		proxy.Transport = &http.Transport{TLSClientConfig: b.cluster.Profile().TLS(), DisableKeepAlives: true}
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			writes.Add(1)
			if dying.CompareAndSwap(true, false) {
				proxy.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	// Without max_fails, no node is left out for a time, so each request's fate is the same on any machine.
	b = balancer{program: "nginx", config: strings.NewReplacer("proxy_ssl_verify on", "proxy_ssl_verify off", "max_fails=3", "max_fails=0").Replace(string(config)), relay: relay}
	b.start(t)
	token := fullAccess(t, b.cluster, "desk").Token
	ask := func(method, path, body string) (int, string) {
		return fetch(t, b.profile, method, "https://"+b.profile.Addresses[0]+path, token, body)
	}

	const order = "/v1/tables/north/order/records/17"
	for i := range 6 {
		value := fmt.Sprint(i, strings.Repeat("x", i*50_000)) // a large body waits in a file
		if status, text := ask(http.MethodPut, order, `{"fields":{"a":"`+value+`"}}`); status != http.StatusOK {
			t.Fatalf("with one node down, a put gets %d %s", status, text)
		}
		if _, text := ask(http.MethodGet, order, ""); !strings.Contains(text, `"`+value+`"`) {
			t.Fatalf("put %d has not applied", i)
		}
	}
	for _, write := range [][3]string{
		{http.MethodPut, order, `{"fields":{}}`}, {http.MethodPatch, order, `{"fields":{"a":1}}`}, {http.MethodDelete, order},
		{http.MethodPut, "/v1/consumers/billing", `{}`}, {http.MethodDelete, "/v1/consumers/billing"},
		{http.MethodPut, "/v1/tables/north/order/records/..%2F..%2F..%2F..%2Ffiles%2Fx", `{"fields":{}}`},
	} {
		writes.Store(0)
		dying.Store(true)
		if status, _ := ask(write[0], write[1], write[2]); status != http.StatusBadGateway || writes.Load() != 1 {
			t.Errorf("%s reached a node %d times, and got %d", write[:2], writes.Load(), status)
		}
	}
}

func TestAnUploadThatIsCutBehindNginxResumes(t *testing.T) {
	t.Parallel()
	config, err := os.ReadFile("../../../deploy/nginx.conf")
	must(t, err)
	b := balancer{program: "nginx", config: string(config)}
	b.start(t)
	token, content := fullAccess(t, b.cluster, "desk").Token, strings.Repeat("x", 70<<20) // more than a sync request may hold
	address, path := b.profile.Addresses[0], fmt.Sprintf("/v1/files/%x?size=%d", sha256.Sum256([]byte(content)), len(content))
	link, err := tls.Dial("tcp", address, b.profile.TLS())
	must(t, err)
	_, err = fmt.Fprintf(link, "PUT %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", path, token, len(content), content[:20<<20])
	must(t, errors.Join(err, link.Close()))
	var reply struct{ Offset int }
	eventually(t, func() string {
		if _, text := fetch(t, b.profile, http.MethodPut, "https://"+address+path, token, ""); json.Unmarshal([]byte(text), &reply) != nil || reply.Offset == 0 {
			return "the upload stands at " + text
		}
		return ""
	})
	if status, text := fetch(t, b.profile, http.MethodPut, fmt.Sprint("https://", address, path, "&offset=", reply.Offset), token, content[reply.Offset:]); status != http.StatusOK {
		t.Errorf("the rest gets %d %s", status, text)
	}
}
