package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/proto/pb"
)

// as makes a device's request, whatever its answer.
func (s *site) as(device, method, path, body string) string {
	all := []string{auth.Everything}
	token := must(s.IssueToken(auth.Claims{Device: device, Read: all, Write: all}))
	_, text := s.call(0, method, path, body, http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {wire.ContentType}})
	return text
}

func TestThePageInABrowser(t *testing.T) {
	longtest.Only(t)
	s := startSite(t, 1)
	region, device := "north-"+strings.Repeat("distribution", 12), "tablet-"+strings.Repeat("0123456789", 8)
	records, note := "/v1/tables/"+region+"/work_order/records/", strings.Repeat("Gate locked, call first. ", 30)+"The end."
	id := "order-" + strings.Repeat("9", 150)
	s.as("ana", http.MethodPut, records+id, `{"place":"feeder-1","fields":{"note":"`+note+`","status":"done"}}`)
	s.as(device, http.MethodPatch, records+id, `{"fields":{"note":"Open","status":"held"},"seen":{"absent":["note","status"]}}`)
	s.as("ben", http.MethodPatch, records+"gone", `{"fields":{"hours":2}}`)
	s.as("ana", http.MethodPut, records+"other", `{"place":"feeder-2","fields":{}}`)
	s.as(device, http.MethodPost, wire.SyncPath, string(must(wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{Epoch: 7}))))
	b := openBrowser(t, s.Addrs()[0], s.Profile().Operator)
	run := func(name string, test func()) {
		t.Run(name, func(t *testing.T) { b.T = t; test() })
		b.T = t
	}

	run("TypedNamesAreTrimmedAndTheAddressKeepsWhatIsOpen", func() {
		b.submit("#groups [name=region]", " "+region+" ")
		b.await("#groups", "1 group in "+region)
		b.clickCell(0)
		b.await("#group", "2 records")
		b.do(chromedp.Reload())
		b.await("#group", "Group 1 of "+region, "2 records")
		b.holds(`document.querySelector("[name=before]").disabled && document.querySelector("[name=after]").disabled && !document.querySelector("[name=split]").disabled`)
		b.submit("#device input", device+"\t")
		b.await("#device", "epoch_changed")
	})
	run("LongNamesAndSmallWindowsKeepValuesAndButtonsInView", func() {
		b.await("#conflicts", note, "by ana", `"held"`, "by "+device, "There is no such record.", "Dismiss")
		for _, width := range []int64{390, 900, 1400} {
			b.resize(width)
			b.holds(`[document.documentElement, ...document.querySelectorAll(".rows")].every((it) => it.scrollWidth <= it.clientWidth)`)
			b.holds(`[...document.querySelectorAll("#conflicts :is(pre, button), form button")].every((it) => it.getBoundingClientRect().right <= innerWidth)`)
			b.holds(`[...document.querySelectorAll("#conflicts pre")].every((it) => it.clientWidth > 250)`)
		}
		b.holds(`document.querySelectorAll("#conflicts [name=lost]").length === 1`)
	})
	run("ApplyLostSparesANewerEdit", func() {
		s.as("cleo", http.MethodPatch, records+id, `{"fields":{"status":"closed"}}`)
		release := b.intercept("/resolve", false)
		b.click("#conflicts [name=lost]")
		b.holds(`document.querySelector("#conflicts [name=lost][aria-busy]:disabled") && document.querySelector("#conflicts [name=current]:disabled")`)
		release()
		b.await("#conflicts", "The record has changed since it was shown", `"closed"`, "by cleo")
		if record := s.as("ana", http.MethodGet, records+id, ""); !strings.Contains(record, "closed") {
			b.Errorf("the newer edit is gone: %s", record)
		}
		b.click("#conflicts [name=lost]")
		b.await("#conflicts", "Resolved: apply lost.")
		b.click("#conflicts article + article [name=current]")
		b.await("#conflicts", "Resolved: dismiss.")
	})
	run("AFailedLookUpLeavesNothingOfTheLast", func() {
		defer b.intercept("attempts", true)()
		b.submit("#device input", "another")
		b.await("#device", "This node does not answer.")
		b.holds(`document.querySelector("#device .summary").textContent + document.querySelector("#device .rows").textContent === ""`)
	})
	run("AFailedSplitLeavesItsButtonAlive", func() {
		release := b.intercept("groups", true)
		b.click("#group [name=split]")
		b.await("#group", "may or may not have been made.")
		b.holds(`document.querySelector("#groups.stale [name=split]:enabled")`)
		release()
		b.holds(`!document.querySelector(".stale#groups, .stale#group")`)
	})
	run("AnOldMapShowsItsAge", func() {
		defer b.intercept("groups", false)()
		b.inPage("body", `const now = Date.now; Date.now = () => now() + 30_000`)
		b.holds(`/As of \d+ s ago/.test(document.querySelector("#groups .age").textContent)`)
	})
	run("AnOpenGroupRefreshes", func() {
		must(regroup.Client{Admin: s.Admin()}.Split(b.Context(), regroup.Order{Target: regroup.Target{Region: region, Type: "work_order"}, Request: "elsewhere"}))
		b.await("#group", "Closed")
		b.holds(`document.querySelector("[name=split]").disabled`)
	})
	run("ErrorsAreSentences", func() {
		b.inPage("body", fmt.Sprintf(`location.hash = "region=%s&of=work_order&group=99"`, region))
		b.holds(`/^[A-Z].*\.$/.test(document.querySelector("#group .error").textContent)`)
	})
	run("TheRootLeadsToTheConsole", func() {
		b.inPage("body", `location.href = location.origin + "/"`)
		b.holds(`location.pathname === "/console/" && location.hash === "" && document.querySelector("#verdict").textContent`)
	})
}
