package console_test

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

func TestACookieEndsWithItsSignOut(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	p := s.trustOperators()
	token := func(id string) string { return p.Token(jwt.MapClaims{"sub": "ana", "roles": "ops", "jti": id}) }
	ended, other := token("1"), token("2")
	want := func(status int, method, path, token string) {
		t.Helper()
		if response, text := s.call(0, method, path, "", http.Header{"Cookie": {"__Host-grouplog-token0=" + token}}); response.StatusCode != status {
			t.Errorf("%s got %s, not %d: %s", path, response.Status, status, text)
		}
	}
	want(http.StatusOK, http.MethodGet, "/admin/v1/who", ended)
	want(http.StatusOK, http.MethodPost, "/console/sign-out", ended)
	want(http.StatusUnauthorized, http.MethodGet, "/admin/v1/who", ended)
	want(http.StatusOK, http.MethodGet, "/admin/v1/who", other)
}

func signedInAs(t *testing.T, nodes int, role string) (*site, *browser) {
	longtest.Only(t)
	s := startSite(t, nodes)
	s.trustOperators().SignsIn(jwt.MapClaims{"sub": "ana", "roles": role}, 3600)
	b := openBrowser(t, s.Addrs()[0], "")
	b.do(chromedp.Navigate("https://" + s.Addrs()[0] + "/console/sign-in"))
	b.await("#who", "Sign out")
	return s, b
}

func TestASignOutWhileTheNodeIsDownSaysSoAndEndsWhenItReturns(t *testing.T) {
	s, b := signedInAs(t, 1, "ops")
	must(0, s.Stop(0))
	b.click("#who button")
	b.await("#who", "Not signed out yet")
	b.holds(`!document.querySelector("main").checkVisibility()`)
	must(0, s.Start(0))
	b.holds(`document.querySelector("#shared")`)
}

func TestAnyNodeRenewsASignIn(t *testing.T) {
	s, b := signedInAs(t, 3, "ops")
	for _, node := range []int{1, 2, 0} {
		b.do(chromedp.Navigate("https://" + s.Addrs()[node] + "/console/"))
		b.await("#who", "Sign out")
		b.inPage("body", `fetch("/console/renew", {method: "POST"}).then(({status}) => document.title = status)`)
		b.holds(`document.title === "200"`)
	}
}

func TestAViewerIsOfferedNoOrders(t *testing.T) {
	_, b := signedInAs(t, 1, "desk")
	b.inPage("#group", "it.hidden = false")
	b.holds(`[...document.querySelectorAll("#group button")].filter((button) => button.checkVisibility()).map(({name}) => name).join() === "close"`)
}

func TestALookUpNamesARevokedUserThatNoNodeRemembersRefusing(t *testing.T) {
	s, b := browse(t, 1)
	s.sync(must(s.IssueToken(auth.Claims{Device: "tab-7", User: "Ana", Read: []string{auth.Everything}})), "north")
	must(0, s.Admin().Revoke(s.Context(), "ana"))
	b.submit("#device input", "tab-7")
	b.await("#device", "The user of its last attempt is revoked", "done")
}
