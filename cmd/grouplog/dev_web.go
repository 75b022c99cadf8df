package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/origins"
)

// Where Vite serves an app that has been built, such as examples/webapp, and one that is being written.
const builtApp, draftApp = "http://localhost:4173", "http://localhost:5173"

// serveBrowsers passes the tablets' routes on from a port without TLS, since no browser trusts the CA of a cluster that has just been made.
// It returns the address for a web app's servers.
func serveBrowsers(ctx context.Context, c *localcluster.Cluster, listener net.Listener) string {
	proxy := &httputil.ReverseProxy{
		Rewrite:       func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "https", "cluster" },
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0), // nodes are killed on purpose
		Transport: &http.Transport{DialTLSContext: func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
			nodes := c.Addrs()
			for _, i := range rand.Perm(len(nodes)) {
				conn, err = (&tls.Dialer{NetDialer: &net.Dialer{Timeout: 2 * time.Second}, Config: c.TLS()}).DialContext(ctx, network, nodes[i])
				if err == nil {
					break
				}
			}
			return conn, err
		}},
	}
	// A node sends heartbeats while an upload is still arriving, and net/http would drop the rest of that at the first one.
	duplex := func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex() // this server's writers all can
		proxy.ServeHTTP(w, r)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/", duplex)
	routes.HandleFunc("/v2/", duplex)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { _ = server.Serve(listener) }() // until the caller closes the listener
	return fmt.Sprintf("http://localhost:%d", listener.Addr().(*net.TCPAddr).Port)
}

func allowVite(ctx context.Context, c *localcluster.Cluster) error {
	return c.Admin().Call(ctx, http.MethodPut, origins.Path, []string{builtApp, draftApp}, nil)
}
