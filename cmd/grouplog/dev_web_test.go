package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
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

func TestDevPassesOnAnUploadThatOutlastsAHeartbeat(t *testing.T) {
	t.Parallel()
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	token, tokenErr := c.IssueToken(auth.Claims{Device: "ana", Write: []string{auth.Everything}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(tokenErr, err); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	photo, pieces := bytes.Repeat([]byte("x"), 100_000), 20
	body, link := io.Pipe()
	go func() {
		for piece := range slices.Chunk(photo, len(photo)/pieces) {
			_, _ = link.Write(piece)
			time.Sleep(3 * wire.FileHeartbeat / time.Duration(pieces))
		}
		link.Close()
	}()
	url := fmt.Sprintf("%s/v1/files/%x?size=%d", serveBrowsers(t.Context(), c, listener), sha256.Sum256(photo), len(photo))
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, url, body)
	request.ContentLength, request.Header = int64(len(photo)), http.Header{"Authorization": {"Bearer " + token}, wire.HeartbeatHeader: {"1000"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if lines, err := io.ReadAll(response.Body); !bytes.Contains(lines, []byte(`"stored":true`)) {
		t.Errorf("%s: %s, %v", response.Status, lines, err)
	}
}
