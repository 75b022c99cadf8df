package console_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/proto/pb"
)

// browse starts a cluster, and opens its console.
func browse(t *testing.T, nodes int) (*site, *browser) {
	longtest.Only(t)
	s := startSite(t, nodes)
	return s, openBrowser(t, s.Addrs()[0], s.Profile().Operator)
}

// ignoreFillingDisk hides the finding about the nodes' notes while they tell only of the machine's own disk.
func (b *browser) ignoreFillingDisk() {
	b.inPage("body", `const parse = JSON.parse; JSON.parse = (...args) => {
		const answer = parse(...args), notes = (answer.nodes ?? []).flatMap((n) => [n.faults, n.warnings, n.notices].flat()).filter(Boolean);
		if (answer.findings && answer.settled && notes.every((note) => /^(disk is filling|DISK NEARLY FULL)/.test(note))) answer.findings = answer.findings.filter((f) => f.kind !== "node_notes");
		return answer;
	}`)
}

func (s *site) sync(token, region string) {
	request := must(wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{Tables: []*pb.TableRequest{{Region: region, Type: "order"}}}))
	s.call(0, http.MethodPost, wire.SyncPath, string(request), http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {wire.ContentType}})
}

func TestTheTopLineTellsOfRefusalsAndRestarts(t *testing.T) {
	s, b := browse(t, 3)
	b.ignoreFillingDisk()
	b.holds(`document.querySelector("#verdict.good")`)
	b.inPage("#verdict", `window.said = []; const calm = it.textContent;
		new MutationObserver(() => it.className !== "good" && said.push(it.textContent === calm)).observe(it, {childList: true})`)
	must(0, s.Stop(1))
	b.await("#verdict", "1 node down")
	must(0, s.Start(1))
	b.holds(`document.querySelector("#verdict.good") && said.length > 0 && !said.includes(true)`)

	retired := must(auth.NewKey().Issue(auth.Claims{Device: "old"}))
	for range 30 {
		s.sync(retired, "north")
	}
	b.await("#verdict.warn", "100% of its syncs", "unauthorized")

	b.alterStatus(s, func(s *cluster.Status, _ *cluster.NodeStatus) { s.Settled, s.Unsettled = false, "2 shards lack a copy" })
	b.await("#verdict.warn", "2 shards lack a copy")
}

func TestTheMapResumesAfterAPauseAndFindsABusyRegion(t *testing.T) {
	s, b := browse(t, 1)
	b.await("#groups", "0 regions")
	must(0, s.Pause(0))
	time.Sleep(12 * time.Second)
	must(0, s.Resume(0))

	start, written := time.Now(), 0
	for time.Since(start) < 8*time.Second {
		noise := make([]byte, 500)
		_, _ = rand.Read(noise)
		s.as("office", http.MethodPut, "/v1/tables/storm/order/records/1", fmt.Sprintf(`{"fields":{"n":"%x"}}`, noise))
		written += len(noise)
		time.Sleep(100 * time.Millisecond)
	}
	var listed regroup.Regions
	must(0, s.Admin().Call(t.Context(), http.MethodGet, "/admin/v1/groups/regions", nil, &listed))
	if rate := float64(written) / time.Since(start).Seconds(); listed.Regions[0].WriteRate < rate/4 {
		t.Errorf("%.0f B/s show as %.0f", rate, listed.Regions[0].WriteRate)
	}
	b.await(".hottest", "storm")
}

func TestRegroupingByKeyboard(t *testing.T) {
	s, b := browse(t, 1)
	for place := range 4 {
		s.as("office", http.MethodPut, fmt.Sprint("/v1/tables/north/order/records/", place), fmt.Sprintf(`{"place":"%d","fields":{}}`, place))
	}
	for range 10 {
		s.sync(s.token, "north")
	}
	const reads = `document.querySelector(".hottest td[data-heading=Reads]")?.textContent === "10"`
	b.holds(reads)
	for _, place := range []string{"0", "1", "2", "3"} {
		order := regroup.Order{Target: regroup.Target{Region: "north", Type: "order", Place: place}, Request: place}
		_, _ = regroup.Client{Admin: s.Admin()}.Split(t.Context(), order) // one has nothing left to split
	}
	b.await("#groups", "4 groups in 1 region")
	b.holds(reads)

	press := func(keys ...string) {
		for _, key := range keys {
			b.inPage("body", fmt.Sprintf(`document.activeElement.dispatchEvent(new KeyboardEvent("keydown", {key: %q}))`, key))
		}
	}
	for _, selector := range []string{"#nodes a", ".maps canvas"} {
		b.inPage(selector, "it.focus(); window.before = it")
		b.holds(fmt.Sprintf("!before.isConnected && document.activeElement.matches(%q)", selector))
	}
	press("Enter")
	b.await("#groups", "4 groups in north")
	b.inPage(".maps canvas", "it.focus()")
	press("ArrowRight", "Enter")
	b.await("#group", `"1" to "2"`, "1 record")

	b.inPage("#group [name=after]", "window.confirm = (text) => (window.asked = text); it.click()")
	b.holds(`/with group \d+, "2" to "3"/.test(asked)`)
	b.await("#group", `Merged at "2"`)
}

func TestConflictsAreCountedSearchedAndPagedBothWays(t *testing.T) {
	s, b := browse(t, 3)
	for i := range 45 {
		record := fmt.Sprintf("/v1/tables/r%d/order/records/id%d", i%4, i)
		s.as("ana", http.MethodPut, record, `{"fields":{"n":1}}`)
		s.as(fmt.Sprint("tablet", i%9), http.MethodPatch, record, `{"fields":{"n":2},"seen":{"absent":["n"]}}`)
	}
	must(0, s.Kill(1))
	must(0, s.Kill(2))
	b.submit("#conflicts [name=region]", "")
	b.holds(`document.querySelector("#conflicts .error").textContent`)
	must(0, s.Start(1))
	b.await("#conflicts .summary", "45 conflicts. Page 1.")
	b.holds(`!document.querySelector("#conflicts .error").textContent`)

	first := b.text("#conflicts h3")
	b.click("#conflicts [name=next]")
	b.await("#conflicts .summary", "45 conflicts. Page 2.")
	b.click("#conflicts [name=back]")
	b.await("#conflicts .summary", "Page 1.")
	b.await("#conflicts h3", first)

	b.submit("#conflicts [name=writer]", "tablet3")
	b.holds(`document.querySelector("#conflicts .summary").textContent === "5 conflicts."`)
	b.submit("#conflicts [name=record]", "id12")
	b.await("#conflicts", "1 conflict.", "r0/order/id12")
}

func TestNamesAndRefusalsAreReadable(t *testing.T) {
	s, b := browse(t, 1)
	for device, cause := range map[string]string{"tablet-1": "the user ana-1", "tablet-2": "the device tablet-2"} {
		must(0, s.Admin().Revoke(t.Context(), cause[strings.LastIndex(cause, " ")+1:]))
		s.sync(must(s.IssueToken(auth.Claims{Device: device, User: "ana" + device[6:]})), "north")
		b.submit("#device input", device)
		b.await("#device", cause+" has been revoked")
	}

	s.as("office", http.MethodPut, "/v1/tables/a%E2%80%AEb/order/records/1", `{"fields":{"n":"`+strings.Repeat(rand.Text(), 9)+`"}}`)
	b.submit("#groups [name=region]", "a\u202eb")
	b.await("#groups .summary", "1 group in a<U+202E>b.")
	b.resize(360)
	b.holds(`[...document.querySelectorAll("html, .rows")].every((it) => it.scrollWidth <= it.clientWidth)`)

	wrong := must(http.NewRequest(http.MethodGet, "/", nil))
	wrong.SetBasicAuth("ana", "wrong")
	if response, page := s.call(0, http.MethodGet, "/console/", "", wrong.Header); response.Header.Get("WWW-Authenticate") == "" || !strings.Contains(page, "<h1>Sign in") {
		t.Errorf("a wrong password gets %v: %s", response.Header, page)
	}
}

func TestARealNodesClockAndCertificateShow(t *testing.T) {
	longtest.Only(t)
	public, private, _ := ed25519.GenerateKey(nil)
	template, file := &x509.Certificate{DNSNames: []string{"sync.example.com"}, NotAfter: time.Now().Add(72 * time.Hour)}, filepath.Join(t.TempDir(), "cert.pem")
	both := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, public, private))})
	must(0, os.WriteFile(file, append(both, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})...), 0o600))
	c := localcluster.ForTest(t, localcluster.Options{Nodes: 3, Binary: localcluster.Binary(t, "testhooks"), Node: func(int) localcluster.NodeOptions {
		return localcluster.NodeOptions{Args: []string{"--tls-cert", file, "--tls-key", file}}
	}})
	must(0, hooks.Conditions{Skew: 3 * time.Hour}.Impose(c.DataDir(1)))
	b := openBrowser(t, c.Addrs()[0], c.Profile().Operator)
	b.await("#nodes", "public certificate expires on", "its clock is off by 3h")
	b.holds(`document.querySelector("#verdict:is(.warn, .bad)")`)
}
