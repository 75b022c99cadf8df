package conformance

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// forBrowser adds the browser's own cases. It leaves out those that reach a store's file from outside its app.
func forBrowser(t *testing.T, common []string) []string {
	own, err := filepath.Glob("cases/browser/*.jsonl")
	must(t, err)
	return slices.DeleteFunc(append(own, common...), func(file string) bool {
		return slices.Contains([]string{"cases/live-watch.jsonl", "cases/slow-attach.jsonl", "cases/damaged-store.jsonl", "cases/no-author.jsonl"}, file)
	})
}

const driverPage = `<!doctype html>
<script type="importmap">{"imports": {"#platform": "/package/src/browser/platform.js"}}</script>
<script type="module" src="/package/test/page.js"></script>`

// serveWeb serves the driver's page and the example app from an origin that the cluster lists, and tells the driver of it.
func (p *play) serveWeb() {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, driverPage) })
	for prefix, dir := range map[string]string{"/package/": root + "/sdk/typescript/dist", "/app/": root + "/examples/webapp/dist", "/files/": p.dir} {
		mux.Handle("GET "+prefix, http.StripPrefix(prefix, http.FileServer(http.Dir(dir))))
	}
	mux.HandleFunc("PUT /files/{name}", func(_ http.ResponseWriter, r *http.Request) {
		content, _ := io.ReadAll(r.Body) // the cases compare what has arrived
		_ = os.WriteFile(filepath.Join(p.dir, filepath.Base(r.PathValue("name"))), content, 0o600)
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store") // or the browser's cache would pass for working offline
		mux.ServeHTTP(w, r)
	}))
	p.t.Cleanup(server.Close)
	p.web = newLink(p.t, []string{server.Listener.Addr().String()})
	origin := "http://" + p.web.addresses[0]
	p.operator(nil, "tablets", "origins", origin)
	var servers []any
	for _, address := range p.link.addresses {
		servers = append(servers, address)
	}
	p.saved["origin"], p.saved["servers"] = origin, servers
	p.driver = append(slices.Clone(p.driver), origin, p.CAPath(), p.dir)
}
