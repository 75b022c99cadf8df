package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// alterStatus has the page see a healthy cluster's status, after a function has changed it.
func (b *browser) alterStatus(s *site, alter func(*cluster.Status, *cluster.NodeStatus)) {
	status := must(s.Status(s.Context()))
	status.Settled, status.SpareFailures = true, 1
	for i := range status.Nodes {
		status.Nodes[i].Health = cluster.Health{}
	}
	alter(status, &status.Nodes[0])
	status.Assess()
	b.inPage("body", fmt.Sprintf(`window.plainFetch ??= window.fetch;
		window.fetch = (url, options) => url.includes("/status") ? Response.json(%s) : plainFetch(url, options)`, must(json.Marshal(status))))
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
		type status = cluster.Status
		type node = cluster.NodeStatus
		for text, alter := range map[string]func(*status, *node){
			"DISK NEARLY FULL":       func(_ *status, n *node) { n.Notices = []string{"DISK NEARLY FULL"} },
			"catching up":            func(_ *status, n *node) { n.Warnings = []string{"catching up"} },
			"it has expired":         func(_ *status, n *node) { n.Faults = []string{"it has expired"} },
			"NOT THE LOSS of site a": func(s *status, _ *node) { s.CannotLose = []string{"site a"} },
			"TABLETS ARE HELD OFF":   func(s *status, _ *node) { s.TabletsHeld = true },
			"BACKUPS ARE PAUSED":     func(s *status, _ *node) { s.Backups = &cluster.BackupStatus{Paused: true} },
			"lacks so far: 3":        func(s *status, _ *node) { s.Backups = &cluster.BackupStatus{Newest: time.Now(), FilesToCopy: 3} },
			"waiting for n3":         func(s *status, _ *node) { s.NotUpgraded = []string{"n3"} },
			"THIS IS A REHEARSAL":    func(s *status, _ *node) { s.Restoration.Intent = cluster.Rehearse },
			"WITHDRAWN ACCESS":       func(s *status, _ *node) { s.FolderGaps = []cluster.FolderGap{{Folder: "a"}} },
			"NO CONNECTOR has published the database works": func(s *status, _ *node) {
				s.Connectors = []cluster.ConnectorStatus{{ConnectorReport: cluster.ConnectorReport{Database: "works"}, Silent: true}}
			},
			"61 s behind the database works": func(s *status, _ *node) {
				s.Connectors = []cluster.ConnectorStatus{{ConnectorReport: cluster.ConnectorReport{Database: "works", LagSeconds: 61.2}, Late: true}}
			},
		} {
			b.alterStatus(s, func(*status, *node) {})
			b.holds(`document.querySelector("#verdict.good")`)
			b.alterStatus(s, alter)
			b.await("body", text)
			b.holds(`document.querySelector("#verdict:is(.warn, .bad)")`)
		}
	})
	run("ANodesLinkGoesToItsPortForOperators", func() {
		b.alterStatus(s, func(_ *cluster.Status, n *cluster.NodeStatus) { n.OperatorAddress = "127.0.0.1:9" })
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
