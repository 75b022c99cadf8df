// Package origins decides which web apps may call the tablets' routes from a browser. It speaks CORS for the origins
// that the operator has listed, and refuses all others. The operator's routes and the console are not behind it.
package origins

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Path is the operator's route, which reads and replaces the list.
const Path = "/admin/v1/tablets/origins"

const (
	key        = "origins/allowed" // one on each line
	maxOrigins = 64
)

// Settings are the cluster's.
type Settings interface {
	Get(key string) (value []byte, ok bool)
	Set(ctx context.Context, key string, value []byte) error
	Refresh(ctx context.Context) error
}

// List is the origins that are allowed.
type List struct{ Settings Settings }

func (l List) all() []string {
	lines, _ := l.Settings.Get(key)
	return strings.Fields(string(lines))
}

// Mount adds Path to the operator's routes.
func (l List) Mount(operator *http.ServeMux) {
	operator.Handle("PUT "+Path, admin.Action(l.replace))
	operator.Handle("GET "+Path, admin.JSON(func(ctx context.Context, _ struct{}) ([]string, error) {
		err := l.Settings.Refresh(ctx)
		return l.all(), err
	}))
}

func (l List) replace(ctx context.Context, origins []string) (err error) {
	if len(origins) > maxOrigins {
		return wire.Refuse(wire.CodeMalformed, "at most %d origins can be listed", maxOrigins)
	}
	for i, text := range origins {
		origins[i], err = parse(text)
		if err != nil {
			return err
		}
	}
	slices.Sort(origins)
	return l.Settings.Set(ctx, key, []byte(strings.Join(slices.Compact(origins), "\n")+"\n"))
}

var hostAndPort = regexp.MustCompile(`^([a-z0-9._-]{1,253}|\[[0-9a-f:]{2,39}\])(:[1-9]\d{0,4})?$`)

// parse spells an origin as browsers send it.
func parse(text string) (string, error) {
	u, err := url.Parse(strings.ToLower(strings.TrimSuffix(strings.TrimSpace(text), "/")))
	if err == nil && hostAndPort.MatchString(u.Host) && u.String() == u.Scheme+"://"+u.Host {
		if usual, known := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]; known {
			return strings.TrimSuffix(u.String(), usual), nil
		}
	}
	return "", wire.Refuse(wire.CodeMalformed, "%.300q is not an origin such as https://app.example.com: it takes an ASCII host, and no path or wildcard", text)
}

// Guard puts the list in front of the tablets' routes.
func (l List) Guard(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		origin := r.Header.Get("Origin")
		// A page that shares a proxy with the nodes needs no listing. Only one that came over HTTPS says so itself.
		if origin == "" || r.Header.Get("Sec-Fetch-Site") == "same-origin" || origin == "http://"+r.Host {
			routes.ServeHTTP(w, r)
			return
		}
		header := w.Header()
		header.Add("Vary", "Origin")
		if !slices.Contains(l.all(), origin) { // a browser may still remember a preflight from when it was listed
			wire.Refuse(wire.CodeForbidden, "the origin %.300q is not among those of `grouplog tablets origins`", origin).Write(w)
			return
		}
		// Credentials are never allowed, so no page can use an operator's password that the browser remembers.
		header.Set("Access-Control-Allow-Origin", origin)
		if r.Method != http.MethodOptions {
			header.Set("Access-Control-Expose-Headers", "*")
			routes.ServeHTTP(w, r)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
		header.Set("Access-Control-Allow-Headers", "Authorization, *")
		header.Set("Access-Control-Max-Age", "7200") // the most that Chromium takes
		w.WriteHeader(http.StatusNoContent)
	})
}
