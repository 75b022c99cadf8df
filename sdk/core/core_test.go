package core

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestTheLibraryLinksNothingOfTheServer(t *testing.T) {
	const module = "github.com/grouplog/grouplog/"
	list := exec.Command("go", "list", "-deps", "../c")
	list.Env = append(list.Environ(), "CGO_ENABLED=1")
	packages, err := list.Output()
	if err != nil || !strings.Contains(string(packages), module+"client\n") {
		t.Fatalf("%v\n%s", err, packages)
	}
	for name := range strings.FieldsSeq(string(packages)) {
		own, ours := strings.CutPrefix(name, module)
		if ours && !hasAnyPrefix(own, "sdk/", "client", "proto/pb", "internal/base/", "internal/format/", "internal/tablet/") ||
			hasAnyPrefix(name, "github.com/cockroachdb/", "go.etcd.io/", "github.com/prometheus/", "github.com/minio/", "cel.dev/") {
			t.Errorf("it links %s", name)
		}
	}
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(text, prefix) {
			return true
		}
	}
	return false
}

func succeed(t *testing.T, handle Handle, method, request string) Reply {
	t.Helper()
	reply := Call(handle, method, []byte(request), 0)
	if reply.Status == Failed {
		t.Fatalf("%s: %s", method, reply.Data)
	}
	return reply
}

func wantCode(t *testing.T, reply Reply, code string) {
	t.Helper()
	if reply.Status != Failed || !strings.HasPrefix(string(reply.Data), `{"code":"`+code+`"`) {
		t.Errorf("the reply is %s, not the error %s", reply.Data, code)
	}
}

func newTablet(t *testing.T) Handle {
	handle := succeed(t, Library, "open", fmt.Sprintf(`{"path": %q}`, filepath.Join(t.TempDir(), "store.db"))).Handle
	t.Cleanup(func() { Call(handle, "close", nil, 0) })
	succeed(t, handle, "setNeeds", `[{"region": "north", "type": "order"}]`)
	return handle
}

func start(handle Handle, method, request string, cancel Handle) <-chan Reply {
	replies := make(chan Reply, 1)
	Start(handle, method, []byte(request), cancel, func(r Reply) { replies <- r })
	return replies
}

const put = `[{"op": "put", "region": "north", "type": "order", "id": "17", "fields": {"json": {"n": 1.50}}}]`

func TestBadRequestsAreRefused(t *testing.T) {
	tablet := newTablet(t)
	for _, bad := range [][2]string{
		{"nonsense", ""},
		{"apply", put[:20]},
		{"apply", strings.Replace(put, `"op"`, `"if_new": true, "op"`, 1)},
		{"apply", strings.Replace(put, `"json"`, `"absent": ["n"], "json"`, 1)},
		{"apply", strings.Replace(put, `"json"`, `"jsn"`, 1)},
		{"apply", strings.Replace(put, "17", "\xff", 1)},
		{"query", `{"sql": "SELECT ?", "args": [[1]]}`},
		{"setToken", `""`},
	} {
		wantCode(t, Call(tablet, bad[0], []byte(bad[1]), 0), "invalid_request")
	}
	wantCode(t, Call(Library, "open", []byte(`{}`), 0), "invalid_request")
	wantCode(t, Call(Library, "open", []byte(`{"path": "never.db", "ca": "no certificate"}`), 0), "invalid_request")
	wantCode(t, Call(tablet+1<<40, "needs", nil, 0), "closed")
	if unsaved := succeed(t, tablet, "unsaved", "").Data; string(unsaved) != "[]" {
		t.Errorf("it has queued %s", unsaved)
	}
}

func TestAWriteOutlivesItsCancellationAndAWaitDoesNot(t *testing.T) {
	tablet, cancel := newTablet(t), Canceller()
	waiting := start(succeed(t, tablet, "fileProgress", "").Handle, "next", "", cancel)
	Release(cancel)
	wantCode(t, <-waiting, "cancelled")
	start(tablet, "apply", put, cancel)
	if got := succeed(t, tablet, "query", `{"sql": "SELECT fields FROM records"}`).Data; string(got) != `[{"fields":{"json":{"n":1.50}}}]` {
		t.Errorf("the store has %s", got)
	}
}

func TestClosingEndsEveryStream(t *testing.T) {
	tablet := newTablet(t)
	var waiting []<-chan Reply
	for _, method := range []string{"changes", "fileProgress", "tokenRequests"} {
		waiting = append(waiting, start(succeed(t, tablet, method, "").Handle, "next", "", 0))
	}
	pages := succeed(t, tablet, "query", `{"sql": "SELECT zeroblob(300000) UNION ALL SELECT 1"}`).Handle
	Release(tablet)
	for _, reply := range waiting {
		wantCode(t, <-reply, "closed")
	}
	wantCode(t, Call(pages, "next", nil, 0), "closed")
}

func TestABlobThatIsNamedFieldsStaysJSON(t *testing.T) {
	got := succeed(t, newTablet(t), "query", `{"sql": "SELECT x'0161047b' AS fields"}`).Data
	if string(got) != `[{"fields":{"bytes":"AWEEew=="}}]` {
		t.Errorf("the row is %s", got)
	}
}

// A token whose subject is "ana", and one whose is "ben".
const (
	anasToken = "eyJhbGciOiJub25lIn0.eyJzdWIiOiJhbmEifQ."
	bensToken = "eyJhbGciOiJub25lIn0.eyJzdWIiOiJiZW4ifQ."
)

func TestSyncsShareOneRefreshAndALateAnswerIsIgnored(t *testing.T) {
	found, _ := objects.Load(newTablet(t))
	bubble.Test(t, func(t *testing.T) {
		tablet := &tablet{Client: found.(*tablet).Client}
		tablet.tokens = tokens{current: anasToken, refreshes: true, requests: make(chan int64, 2)}
		got := make(chan string)
		for range 2 {
			go func() {
				token, _ := tablet.tokens.get(t.Context(), true)
				got <- token
			}()
		}
		synctest.Wait()
		request := <-tablet.tokens.requests
		if len(tablet.tokens.requests) > 0 {
			t.Error("the app is asked twice")
		}
		if err := tablet.setToken(bensToken); err != nil {
			t.Fatal(err)
		}
		tablet.answerToken(t.Context(), tokenAnswer{Request: request, Token: anasToken})
		later, _ := tablet.tokens.get(t.Context(), false)
		if [3]string{<-got, <-got, later} != [3]string{bensToken, bensToken, bensToken} {
			t.Error("the last user's token is still in use")
		}
	})
}

func TestCloseTakesTheTokenThatAnEditWaitsFor(t *testing.T) {
	open := fmt.Sprintf(`{"path": %q, "refreshes": true}`, filepath.Join(t.TempDir(), "store.db"))
	bubble.Test(t, func(t *testing.T) {
		handle := succeed(t, Library, "open", open).Handle
		requests := succeed(t, handle, "tokenRequests", "").Handle
		succeed(t, handle, "apply", put)
		request, closed := succeed(t, requests, "next", "").Data, make(chan Reply)
		go func() { closed <- Call(handle, "close", nil, 0) }()
		synctest.Wait()
		wantCode(t, Call(handle, "needs", nil, 0), "closed")
		succeed(t, handle, "answerToken", fmt.Sprintf(`{"request": %s, "token": %q}`, request, anasToken))
		<-closed
		handle = succeed(t, Library, "open", open).Handle
		defer succeed(t, handle, "close", "")
		if status := succeed(t, handle, "status", "").Data; !strings.Contains(string(status), `"user":"ana"`) {
			t.Errorf("the status is %s", status)
		}
	})
}
