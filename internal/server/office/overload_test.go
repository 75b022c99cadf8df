package office

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
)

func TestAFullNodeSendsJSONRequestsAway(t *testing.T) {
	budgets := admission.New(256 << 20)
	for device := 0; budgets.Full() == nil; device++ {
		if _, err := budgets.Admit(strconv.Itoa(device)); err != nil {
			t.Fatal(err)
		}
	}
	routes, reply := http.NewServeMux(), httptest.NewRecorder()
	(&Server{budgets: budgets}).Mount(routes)
	routes.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/v1/tables", nil))
	if reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Body.String(), wire.CodeOverloaded) || reply.Header().Get("Retry-After") == "" {
		t.Errorf("got %d %v %s, want an overloaded refusal with a time to return", reply.Code, reply.Header(), reply.Body)
	}
}

func stalledClientsShutNobodyOut(u user) {
	u.fill("stalled", "large", 8, `{"a":"`+strings.Repeat("x", 1<<20)+`"}`)
	reader := u.bed.user(u.T, "stalled", []string{"stalled/*"}, nil)
	stall := func(request, rest string) {
		link, err := tls.Dial("tcp", u.bed.Addrs()[u.node], u.bed.TLS())
		u.check(err)
		u.Cleanup(func() { link.Close() })
		_, err = fmt.Fprintf(link, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s", request, reader.token, rest)
		u.check(err)
		time.Sleep(100 * time.Millisecond) // so that the larger ones come first
	}
	for size := 16 << 20; size > 0; size /= 2 {
		for range 2 {
			stall("POST /v1/uploads", fmt.Sprintf("Content-Length: %d\r\n\r\n{", size+1))
		}
	}
	for range 12 {
		stall("GET /v1/tables/stalled/large/records", "\r\n")
	}
	start := time.Now()
	u.ok("GET /v1/tables/stalled/large/records?limit=1", "")
	if waited := time.Since(start); waited > 20*time.Second {
		u.Errorf("a read waited %v for stalled clients to be cut off", waited)
	}
}
