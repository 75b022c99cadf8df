package console_test

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/proto/pb"
)

// markup is the name of a region, a type, a record, a place and a device. It must show as it is.
const markup = `<img src=x>&amp;#?`

type site struct {
	*testing.T
	*localcluster.Cluster
	client *http.Client
	token  string
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startSite(t *testing.T, nodes int) *site {
	c := localcluster.ForTest(t, localcluster.Options{Nodes: nodes})
	client, all := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS()}}, []string{auth.Everything}
	t.Cleanup(client.CloseIdleConnections)
	must(regroup.Client{Admin: c.Admin()}.SetPolicy(t.Context(), regroup.PolicyChange{Frozen: new(true)}))
	return &site{t, c, client, must(c.IssueToken(auth.Claims{Device: markup, Read: all, Write: all}))}
}

func (s *site) call(node int, method, path, body string, header http.Header) (*http.Response, string) {
	request := must(http.NewRequest(method, "https://"+s.Addrs()[node]+path, strings.NewReader(body)))
	request.Header = header
	response := must(s.client.Do(request))
	defer func() { _ = response.Body.Close() }()
	return response, string(must(io.ReadAll(response.Body)))
}

func (s *site) edit(method, id, body string) string {
	s.Helper()
	name := url.PathEscape(markup)
	response, text := s.call(0, method, "/v1/tables/"+name+"/"+name+"/records/"+url.PathEscape(id), body, http.Header{"Authorization": {"Bearer " + s.token}})
	if response.StatusCode != http.StatusOK {
		s.Fatalf("%s %s: %s", method, id, text)
	}
	return text
}

// keepSyncing sends one node good syncs and refused ones until stop is called.
func (s *site) keepSyncing(node int) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var loop sync.WaitGroup
	loop.Go(func() {
		header := http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {wire.ContentType}}
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, request := range []*pb.SyncRequest{{Tables: []*pb.TableRequest{{Region: markup, Type: markup}}}, {Epoch: 7}} {
				s.call(node, http.MethodPost, wire.SyncPath, string(must(wire.AppendFrame(nil, wire.SyncRequest, request))), header)
			}
		}
	})
	stop = func() {
		cancel()
		loop.Wait()
	}
	s.Cleanup(stop)
	return stop
}

func (s *site) audited(action string) bool {
	var entries []admin.AuditEntry
	must(0, s.Admin().At(s.Addrs()[0]).Call(s.Context(), http.MethodGet, "/admin/v1/audit?last=100", nil, &entries))
	return slices.ContainsFunc(entries, func(e admin.AuditEntry) bool { return strings.HasSuffix(e.Action, action) && e.Status == http.StatusOK })
}

func TestAnOperatorUsesThePage(t *testing.T) {
	s := startSite(t, 3)
	s.edit(http.MethodPut, "first", `{"place":"1","fields":{}}`)
	s.edit(http.MethodPut, markup, `{"place":"`+markup+`","fields":{"n":12345678901234567890}}`)
	s.edit(http.MethodPatch, markup, `{"fields":{"n":2},"seen":{"fields":{"n":0}}}`)
	b := openBrowser(t, s.Addrs()[0], s.Profile().Operator)
	b.await("#verdict", "The cluster can take 1 more failure.")
	b.holds(`!document.querySelector("#verdict").textContent.includes("down")`)

	// The syncs go to another node than the page does.
	stop := s.keepSyncing(1)
	b.await("#traffic", "epoch_changed")
	moving := regexp.MustCompile(`(?s)done [\d.]*[1-9].*median [\d.]+ m?s.*served [1-9]`)
	for deadline := time.Now().Add(time.Minute); !moving.MatchString(b.text("#traffic")); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the plots miss the syncs:\n%s", b.text("#traffic"))
		}
	}
	stop()
	b.submit("#device input", markup)
	b.await("#device", s.Name(1), "done", "sync: epoch_changed: the cluster has been restored")

	b.await("#groups", "1 group in 1 region")
	b.clickCell(0)
	b.await("#groups", "1 group in "+markup)
	b.clickCell(0)
	b.await("#group", "Group 1 of "+markup+"/"+markup, "2 records", "live")
	b.click("#group [name=split]")
	b.await("#groups", "Split at", "Closed", "2 groups in "+markup)
	b.clickCell(1)
	b.await("#group", "Group 3 of", "split of 1", `" to end`)
	b.click("#group [name=before]")
	b.await("#groups", "Merged at", "1 group in "+markup)
	b.clickCell(0)
	b.await("#group", "Group 4 of", "merge of 2, 3", "the first")

	b.await("#conflicts", markup+"/"+markup+"/"+markup, "12345678901234567890", "Apply lost")
	b.click("#conflicts [name=lost]")
	b.await("#conflicts", "Resolved")
	if record := s.edit(http.MethodGet, markup, ""); !strings.Contains(record, "12345678901234567890") {
		t.Errorf("the lost value was not applied: %s", record)
	}
	b.inPage("body", `if (it.querySelector("img")) throw "a name became markup"`)
	for _, action := range []string{"/split", "/merge", "/resolve"} {
		if !s.audited(action) {
			t.Errorf("the audit log lacks %s", action)
		}
	}

	must(0, s.Kill(1))
	b.await("#verdict", "1 node down.", "The cluster can take no more failures.")
	must(0, s.Kill(0))
	b.await("#verdict", "unknown")
	b.await("#nodes", "does not answer", s.Addrs()[2])
}

func TestOnlyTheOperatorsOwnPageIsServed(t *testing.T) {
	s := startSite(t, 1)
	s.edit(http.MethodPut, "a", `{"fields":{}}`)
	s.edit(http.MethodPut, "b", `{"fields":{}}`)
	for _, path := range []string{"/console/", "/console/main.js", "/admin/v1/traffic", "/admin/v1/conflicts", "/admin/v1/devices/attempts?device=a"} {
		if response, _ := s.call(0, http.MethodGet, path, "", http.Header{"Authorization": {"Bearer " + s.token}}); response.StatusCode != http.StatusUnauthorized {
			t.Errorf("with a device's token, %s answers %s", path, response.Status)
		}
	}

	from := func(origin string) http.Header {
		return http.Header{"Authorization": {"Bearer " + s.Profile().Operator}, "Sec-Fetch-Site": {origin}}
	}
	if page, _ := s.call(0, http.MethodGet, "/console", "", from("none")); !strings.Contains(page.Header.Get("Content-Security-Policy"), "frame-ancestors 'none'") {
		t.Errorf("the page may be framed: %s %v", page.Status, page.Header)
	}
	for _, try := range []struct {
		origin, request string
		want            int
	}{
		{"cross-site", "a", http.StatusForbidden},
		{"same-origin", "a", http.StatusOK},
		{"same-origin", "a", http.StatusOK},       // a retry
		{"same-origin", "b", http.StatusConflict}, // from a map that is out of date
	} {
		order := `{"region":"` + markup + `","type":"` + markup + `","group":1,"request":"` + try.request + `"}`
		if response, text := s.call(0, http.MethodPost, "/admin/v1/groups/split", order, from(try.origin)); response.StatusCode != try.want {
			t.Errorf("%+v: %s %s", try, response.Status, text)
		}
	}
	if totals := must(regroup.Client{Admin: s.Admin()}.Totals(t.Context())); totals.Splits != 1 {
		t.Errorf("%d splits were made", totals.Splits)
	}
}
