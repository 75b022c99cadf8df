package office

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestEveryRouteRefusesAnExpiredOrRevokedToken(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 1})
	if err := c.Admin().Revoke(t.Context(), "stolen"); err != nil {
		t.Fatal(err)
	}
	routes := []string{"POST " + wire.SyncPath, "PUT " + wire.FilesPath + "x", "GET " + wire.FilesPath + "x", "GET /v1/tables/x/x/records/x/files/x"}
	for _, e := range new(Server).endpoints() {
		routes = append(routes, regexp.MustCompile(`{\w+}`).ReplaceAllString(e.pattern, "x"))
	}
	transport, all := &http.Transport{TLSClientConfig: c.TLS()}, []string{auth.Everything}
	defer transport.CloseIdleConnections()
	for want, claims := range map[string]auth.Claims{
		wire.CodeRevoked:      {Device: "stolen", Read: all, Write: all},
		wire.CodeTokenExpired: {Device: "former", Read: all, Write: all, Lifetime: -time.Hour},
	} {
		token, err := c.IssueToken(claims)
		if err != nil {
			t.Fatal(err)
		}
		for _, route := range routes {
			method, path, _ := strings.Cut(route, " ")
			request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+c.Addrs()[0]+path, nil)
			request.Header.Set("Authorization", "Bearer "+token)
			request.Header.Set("Content-Type", wire.ContentType)
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			if got := wire.ReadRefusal(response).Code; got != want {
				t.Errorf("%s: got %s, want %s", route, got, want)
			}
			_ = response.Body.Close()
		}
	}
}
