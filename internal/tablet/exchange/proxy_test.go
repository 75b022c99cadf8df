package exchange

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"
)

func TestAProxyThatRefusesIsNotTakenForAMissingLink(t *testing.T) {
	for status, want := range map[int]int64{http.StatusProxyAuthRequired: 1, http.StatusForbidden: 3} {
		var asked atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			w.WriteHeader(status)
		}))
		defer proxy.Close()
		dial := dialThrough(http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}))
		began := time.Now()
		_, err := New(Options{Addresses: []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}, Dial: dial, Token: FixedToken("")}).Do(t.Context(), Request{})
		if link, ok := errors.AsType[*LinkError](err); !ok || link.Offline {
			t.Errorf("after a %d, the failure is %#v", status, err)
		}
		if hedged := time.Since(began) >= redial; asked.Load() != want && !hedged {
			t.Errorf("a proxy that answers %d was asked %d times", status, asked.Load())
		}
	}
}
