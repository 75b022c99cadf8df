package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// alterStatus has the page see a healthy cluster's status, after a script has changed it.
func (b *browser) alterStatus(script string) {
	b.inPage("body", fmt.Sprintf(`window.plainFetch ??= window.fetch;
		window.fetch = async (url, options) => {
			const response = await plainFetch(url, options);
			if (!url.includes("/status")) return response;
			const status = Object.assign(await response.json(), {settled: true, spare_failures: 1}), [node] = status.nodes;
			for (const kind of ["faults", "warnings", "notices"]) delete node[kind];
			%s;
			return Response.json(status);
		}`, script))
}

func TestTheConsoleTellsTheTruth(t *testing.T) {
	longtest.Only(t)
	s := startSite(t, 1)
	conflict := func(region, id, field, value string) {
		record := "/v1/tables/" + region + "/order/records/" + id
		s.as("ana", http.MethodPut, record, fmt.Sprintf(`{"fields":{%q:%q}}`, field, value))
		s.as("ben", http.MethodPatch, record, fmt.Sprintf(`{"fields":{%q:"new"},"seen":{"absent":[%[1]q]}}`, field))
	}
	conflict("long", "1", "note", strings.Repeat("rain 🌧 ", 100_000))
	conflict("%2E%2E", "1", "note", "dotted")
	conflict("%20pad%20", "1", "note", "padded")
	for i := range 20 {
		conflict("twenty", fmt.Sprint(i), "note", "old")
	}
	b := openBrowser(t, s.Addrs()[0], s.Profile().Operator)
	run := func(name string, test func()) {
		t.Run(name, func(t *testing.T) { b.T = t; test() })
		b.T = t
	}

	run("EveryWarningOfStatusShowsAndIsNotGreen", func() {
		for script, text := range map[string]string{
			`node.notices = ["DISK NEARLY FULL"]`:                                      "DISK NEARLY FULL",
			`node.warnings = ["catching up"]`:                                          "catching up",
			`node.faults = ["it has expired"]`:                                         "it has expired",
			`status.cannot_lose = ["site a"]`:                                          "not the loss of site a",
			`status.tablets_held = true`:                                               "Tablets are held off",
			`status.connectors = [{database: "works", silent: true}]`:                  "No connector is publishing the database works",
			`status.connectors = [{database: "works", late: true, lag_seconds: 61.2}]`: "61 s behind the database works",
			`status.backups = {paused: true}`:                                          "Backups need attention",
			`status.not_upgraded = ["n3"]`:                                             "waits for n3",
		} {
			b.alterStatus("")
			b.holds(`document.querySelector("#verdict.good")`)
			b.alterStatus(script)
			b.await("body", text)
			b.holds(`document.querySelector("#verdict:is(.warn, .bad)")`)
		}
	})
	run("ANodesLinkGoesToItsPortForOperators", func() {
		b.alterStatus(`node.operator_address = "127.0.0.1:9"`)
		b.holds(`document.querySelector("#nodes a").host === "127.0.0.1:9"`)
	})
	run("AFullLastPagePromisesNoMore", func() {
		b.submit("#conflicts [name=region]", "twenty")
		b.await("#conflicts", "20 conflicts in twenty.")
	})
	run("ALongValueShowsItsStart", func() {
		b.submit("#conflicts [name=region]", "long")
		b.await("#conflicts", "rain 🌧 rain", "Only its start is shown")
		b.holds(`document.querySelector("#conflicts pre").textContent.length < 20_000`)
	})
	run("ARegionOfDotsOpensAndResolves", func() {
		b.submit("#conflicts [name=region]", "..")
		b.await("#conflicts", "dotted")
		b.click("#conflicts [name=lost]")
		b.await("#conflicts", "Resolved: apply lost.")
	})
	run("AFieldMayHaveAnInheritedName", func() {
		b.inPage("body", `const before = window.fetch;
			window.fetch = (url, options) => !url.includes("conflicts/") ? before(url, options) : Response.json(
				{op: "patch", code: "overwrote", lost: {fields: {constructor: "Acme"}}, current: {fields: {}}, lost_writers: {}, current_writers: {}})`)
		b.submit("#conflicts [name=region]", "long")
		b.await("#conflicts", "Acme", "by a writer that the log does not name")
	})
	run("ARegionKeepsItsOwnSpaces", func() {
		b.inPage("body", `location.hash = "region=+pad+"`)
		b.holds(`document.querySelector("#groups [name=region]").value === " pad "`)
		b.inPage("#groups [name=region]", "it.form.requestSubmit()")
		b.holds(`document.querySelector("#groups [name=region]").value === " pad " && document.querySelector("#groups .summary").textContent.startsWith("1 group")`)
	})
	run("AnOrderToEraseIsNamed", func() {
		if err := s.Admin().Call(b.Context(), http.MethodPost, "/admin/v1/devices/erase", []string{"lost"}, nil); err != nil {
			b.Fatal(err)
		}
		b.submit("#device input", "lost")
		b.await("#device", "ordered to erase its copy")
	})
}
