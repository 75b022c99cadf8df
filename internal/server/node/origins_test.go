package node_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/origins"
)

func TestOnlyListedOriginsReachTheTabletsRoutesAndNoneTheOperators(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	token, err := c.IssueToken(auth.Claims{Device: "ana", Read: []string{auth.Everything}})
	if err != nil {
		t.Fatal(err)
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS(), DisableKeepAlives: true}}
	expect := func(origin, method, path, credential string, status int, readable bool) {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+c.Addrs()[0]+path, nil)
		request.Header = http.Header{"Origin": {origin}, "Sec-Fetch-Site": {"cross-site"}, "Authorization": {"Bearer " + credential}}
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		allowed := response.Header.Get("Access-Control-Allow-Origin")
		if response.StatusCode != status || (allowed != "") != readable || readable && allowed != origin || response.Header["Access-Control-Allow-Credentials"] != nil {
			t.Errorf("%s %s from %s: %s, %v", method, path, origin, response.Status, response.Header)
		}
	}
	list := func(given ...string) error {
		return c.Admin().Call(t.Context(), http.MethodPut, origins.Path, given, nil)
	}

	const app = "https://app.example.com"
	expect(app, "OPTIONS", "/v2/sync", "", 403, false)
	for _, bad := range []string{"*", "null", "app.example.com", "https://*.example.com", app + "/orders", app + "?a", "https://ana@example.com", "file://x", "https://bücher.example"} {
		if list(bad) == nil {
			t.Errorf("%s was taken for an origin", bad)
		}
	}
	var listed []string
	if err := list("HTTPS://App.Example.com:443/", app, "http://[::1]:5173"); err != nil {
		t.Fatal(err)
	} else if err := c.Admin().Call(t.Context(), http.MethodGet, origins.Path, nil, &listed); err != nil || !slices.Equal(listed, []string{"http://[::1]:5173", app}) {
		t.Fatal(listed, err)
	}
	expect(app, "OPTIONS", "/v2/sync", "", 204, true)
	expect(app, "GET", "/v2/sync", "", 204, true)
	expect(app, "POST", "/v2/sync", "wrong", 401, true)
	expect(app, "GET", "/v1/tables", token, 200, true)
	for _, other := range []string{"null", "http://app.example.com", app + ":8443", app + ".example.org"} {
		expect(other, "OPTIONS", "/v2/sync", "", 403, false)
		expect(other, "GET", "/v1/tables", token, 403, false)
	}
	for _, path := range []string{"/console/", origins.Path, "/metrics"} {
		expect(app, "GET", path, c.Profile().Operator, 200, false)
	}
	expect(app, "OPTIONS", origins.Path, "", 401, false)
	expect(app, "PUT", origins.Path, c.Profile().Operator, 403, false)

	if err := list(); err != nil {
		t.Fatal(err)
	}
	expect(app, "GET", "/v1/tables", token, 403, false)
}
