package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/synclog"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestTheOperatorSeesWhyADeviceIsRefused(t *testing.T) {
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Relays: 1})
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS()}}
	defer client.CloseIdleConnections()
	scopes := []string{auth.RegionScope("north")}
	good := must(c.IssueToken(auth.Claims{Device: "ana", Read: scopes, Write: scopes}))
	expired := must(c.IssueToken(auth.Claims{Device: "ana", Lifetime: -time.Hour}))
	ahead := frames(&pb.SyncRequest{Tables: []*pb.TableRequest{{Region: "north", Type: "pole", Cursors: []*pb.Cursor{{Group: 1, Version: 9}}}}})

	var history synclog.History
	for i, try := range []struct {
		node  int
		token string
		body  []byte
		want  string
	}{
		{0, good, frames(&pb.SyncRequest{Tables: poles}, put("a", nil)), "done, 1 uploads"},
		{0, good, ahead, "done, 0 uploads, table north/pole cursor_ahead"},
		{1, good, ahead, "done, 0 uploads, table north/pole cursor_ahead"},
		{1, good, frames(&pb.SyncRequest{}, &pb.Upload{Region: "north", Content: []byte{0xff}}), "done, 1 uploads, upload to north malformed"},
		{0, good, frames(&pb.SyncRequest{Epoch: 7}), "epoch_changed, 0 uploads, sync epoch_changed"},
		{1, expired, ahead, "token_expired, 0 uploads, sync token_expired, unverified"},
	} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.Addrs()[try.node]+wire.SyncPath, bytes.NewReader(try.body)))
		request.Header = http.Header{"Content-Type": {wire.ContentType}, "Authorization": {"Bearer " + try.token}}
		response := must(client.Do(request))
		received := must(io.Copy(io.Discard, response.Body))
		_ = response.Body.Close()

		// An attempt is noted with what it has sent, so after its reply has left.
		for deadline := time.Now().Add(30 * time.Second); len(history.Attempts) <= i && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			history = must(synclog.Read(t.Context(), c.Admin(), "ana"))
		}
		if len(history.Attempts) != i+1 {
			t.Fatalf("after %d attempts: %+v", i+1, history)
		}
		a := history.Attempts[0]
		got := fmt.Sprintf("%s, %d uploads", a.Result, a.Uploads)
		for _, r := range a.Refusals {
			got += ", " + r.Of + " " + r.Code
		}
		if a.Unverified {
			got += ", unverified"
		}
		if got != try.want || a.Node != c.Name(try.node) {
			t.Errorf("got %q on %s, want %q on %s", got, a.Node, try.want, c.Name(try.node))
		}
		if a.Result == synclog.Done && (a.BytesIn != int64(len(try.body)) || a.BytesOut != received || a.Waited <= 0) {
			t.Errorf("sent %d bytes and received %d, but the record has %+v", len(try.body), received, a.Figures)
		}
	}

	metrics := must(c.Admin().At(c.Addrs()[0]).Do(t.Context(), http.MethodGet, "/metrics", nil))
	defer func() { _ = metrics.Body.Close() }()
	text := string(must(io.ReadAll(metrics.Body)))
	for _, line := range []string{"grouplog_sync_wait_seconds_count 2\n", `grouplog_sync_refusals_total{code="cursor_ahead"} 1`, `grouplog_budget_used{budget="slots"} 0`} {
		if !strings.Contains(text, line) {
			t.Errorf("the metrics lack %q", line)
		}
	}

	_ = must(0, c.Admin().Revoke(t.Context(), "ana"))
	_ = must(0, c.Kill(1))
	history = must(synclog.Read(t.Context(), c.Admin(), "ana"))
	if !history.Revoked || len(history.Attempts) != 3 || fmt.Sprint(history.Silent) != "["+c.Name(1)+"]" {
		t.Errorf("with the device revoked and a node down: %+v", history)
	}
}

func TestALiveReplyShowsWhileItIsOpen(t *testing.T) {
	longtest.Only(t)
	n := startNode(t)
	await := func(want string) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
			got := must(synclog.Read(t.Context(), n.cluster.Admin(), "ana")).Attempts
			if len(got) == 1 && got[0].Result == want && got[0].Refused == 0 {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("want one attempt that is %s, got %+v", want, got)
			}
		}
	}
	response := n.post("ana", frames(&pb.SyncRequest{Tables: poles, Live: true}))
	await(synclog.Live)
	_ = response.Body.Close()
	await(synclog.Cut)
}
