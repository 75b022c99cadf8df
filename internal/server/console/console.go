// Package console serves the operator's web page, from files built into the binary.
//
// The page calls the same routes as the commands do. This package adds the two that only it needs: the whole cluster's
// traffic, and conflicts for a caller that has the operator credential and no token.
package console

import (
	"embed"
	"io/fs"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

//go:embed web
var files embed.FS

// policy lets the page load and call nothing but this node, keeps it out of other sites' frames, and makes the browser
// refuse to turn any string into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Mount adds the console to the operator's routes. public serves the JSON interface. Call it before the transport starts.
func Mount(operator *http.ServeMux, c *cluster.Cluster, public *http.ServeMux, metrics prometheus.Gatherer) {
	web, _ := fs.Sub(files, "web") // the name is valid
	pages := http.StripPrefix("/console", http.FileServerFS(web))
	operator.HandleFunc("GET /console/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		pages.ServeHTTP(w, r)
	})
	public.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	operator.Handle("GET /admin/v1/traffic", trafficRoute(c, metrics))

	conflicts := http.StripPrefix("/admin", withToken(c, public))
	operator.Handle("GET /admin/v1/conflicts", conflicts)
	operator.Handle("GET /admin/v1/conflicts/count", conflicts)
	operator.Handle("GET /admin/v1/conflicts/{region}/{id}", unmarkRegion(conflicts))
	operator.Handle("POST /admin/v1/conflicts/{region}/{id}/resolve", unmarkRegion(conflicts))
}
