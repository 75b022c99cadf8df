package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAGatewaysAnswerNeverEndsLive(t *testing.T) {
	t.Parallel()
	site := siteWithHours(t)
	hello, err := wire.AppendFrame(nil, wire.Hello, &pb.Hello{Capability: wire.Capability})
	must(t, err)
	for name, answer := range map[string]struct {
		status     int
		kind, body string
	}{
		"a rate limit":          {429, "application/json", `{"code":"TooManyRequests","message":"Slow down."}`},
		"a node's code":         {503, "application/json", `{"code":"revoked"}`},
		"a missing route":       {404, "application/json", `{"code":"not_found"}`},
		"a firewall":            {403, "application/json", `{"code":"forbidden"}`},
		"a conflict":            {409, "application/json", `{"code":"Deploying"}`},
		"a page":                {200, "text/html", "<html>Back soon</html>"},
		"JSON":                  {200, "application/json", `{"message":"Back soon"}`},
		"text with a BOM":       {200, "text/plain", "\ufeffÜberlastet"},
		"text after a newline":  {200, "text/plain", "\n" + strings.Repeat("Back soon. ", 20)},
		"text after a tab":      {200, "text/plain", "\t" + strings.Repeat("Back soon. ", 20)},
		"a page inside a reply": {200, wire.ContentType, string(hello) + "<html>Gateway timeout</html>"},
	} {
		t.Run(name, func(t *testing.T) {
			proxy, config := site.NewProxy(), configFor(site, "ana")
			ctx, stop := context.WithCancel(site.Ctx)
			defer stop()
			var asked atomic.Int32
			proxy.Handle(func(w http.ResponseWriter, _ func() []byte) {
				if asked.Add(1) == 3 {
					stop()
				}
				w.Header().Set("Content-Type", answer.kind)
				w.WriteHeader(answer.status)
				_, _ = io.WriteString(w, answer.body)
			})
			config.Dial, config.TLS = proxy.Dial, proxy.TLS()
			a := newApp(t, config, north)
			if err := a.Live(ctx); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "in front of the cluster") {
				t.Fatalf("Live ended after %d requests: %v", asked.Load(), err)
			}
			proxy.Pass()
			if a.sync().sees(seventeen) == "none" {
				t.Error("the next sync lacks the order")
			}
		})
	}
}
