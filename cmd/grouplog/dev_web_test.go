package main

import (
	"net"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestDevGivesBrowsersOnlyTheTabletsRoutes(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = allowVite(t.Context(), c)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address := serveBrowsers(t.Context(), c, listener)
	for asked, want := range map[[2]string]int{{builtApp, "/v2/sync"}: 204, {"https://example.com", "/v2/sync"}: 403, {builtApp, "/console/"}: 404} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, address+asked[1], nil)
		request.Header.Set("Origin", asked[0])
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%v: %s", asked, response.Status)
		}
	}
}
