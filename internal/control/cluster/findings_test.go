package cluster

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func healthyStatus() *Status {
	return &Status{
		SpareFailures: 1, Settled: true, Published: []string{"sync.example.com:443"},
		Nodes: []NodeStatus{{Up: true}}, Shards: []ShardStatus{{Leader: "n1", SpareFailures: 1}},
		Backups: &BackupStatus{Newest: time.Now()}, Connectors: []ConnectorStatus{{}},
	}
}

func TestEveryKindOfTroubleIsFound(t *testing.T) {
	troubles := []struct {
		kind  string
		level Level
		text  string
		cause func(*Status)
	}{
		{"nodes_down", Warn, "1 node down", func(s *Status) { s.Nodes[0].Up = false }},
		{"no_quorum", Bad, "NO QUORUM on 1", func(s *Status) { s.SpareFailures, s.Shards[0].SpareFailures = -1, -1 }},
		{"no_spare", Warn, "no more failures", func(s *Status) { s.SpareFailures = 0 }},
		{"needs_site", Warn, "NOT THE LOSS of site a", func(s *Status) { s.CannotLose = []string{"site a"} }},
		{"electing", Bad, "electing", func(s *Status) { s.Shards[0].Leader = "" }},
		{"moving", Warn, "moving", func(s *Status) { s.Shards[0].MovingTo = []string{"n2"} }},
		{"node_notes", Bad, "it has expired", func(s *Status) { s.Nodes[0].Faults = []string{"it has expired"} }},
		{"node_notes", Warn, "catching up", func(s *Status) { s.Nodes[0].Warnings = []string{"catching up"} }},
		{"node_notes", Warn, "DISK NEARLY FULL", func(s *Status) { s.Nodes[0].Notices = []string{"DISK NEARLY FULL"} }},
		{"unsettled", Warn, "2 shards lack a copy", func(s *Status) { s.Settled, s.Unsettled = false, "2 shards lack a copy" }},
		{"clocks_differ", Warn, "clocks", func(s *Status) { s.ClocksDiffer = true }},
		{"live_room", Warn, "120 are connected, and without site a the rest could hold 100", func(s *Status) { s.Nodes = nodesHolding(40, "a/1", "a/2", "b/1") }},
		{"rehearsal", Warn, "REHEARSAL", func(s *Status) { s.Restoration.Intent = Rehearse }},
		{"tablets_held", Bad, "HELD OFF", func(s *Status) { s.TabletsHeld = true }},
		{"folder_gap", Warn, "taken from here", func(s *Status) { s.FolderGaps = []FolderGap{{"here", []string{"there"}}} }},
		{"not_upgraded", Warn, "waiting for n3", func(s *Status) { s.NotUpgraded = []string{"n3"} }},
		{"backup_paused", Warn, "PAUSED", func(s *Status) { s.Backups.Paused = true }},
		{"no_backup", Warn, "NO BACKUP", func(s *Status) { s.Backups.Newest = time.Time{} }},
		{"backup_late", Warn, "LATE", func(s *Status) { s.Backups.Late = true }},
		{"backup_lacks_shards", Warn, "whole: 2", func(s *Status) { s.Backups.ShardsToCopy = 2 }},
		{"backup_lacks_files", Warn, "lacks so far: 3", func(s *Status) { s.Backups.FilesToCopy = 3 }},
		{"backup_fails", Warn, "no space", func(s *Status) { s.Backups.Failure = "no space" }},
		{"backup_lacks_keys", Warn, "KEYS", func(s *Status) { s.Backups.OldKeys = true }},
		{"connector_silent", Warn, "NO CONNECTOR", func(s *Status) { s.Connectors[0].Silent = true }},
		{"connector_late", Warn, "61 s behind", func(s *Status) { s.Connectors[0].Late, s.Connectors[0].LagSeconds = true, 61.2 }},
		{"connector_late", Warn, "unanswered request 61 s", func(s *Status) { s.Connectors[0].Late, s.Connectors[0].RequestLagSeconds = true, 61.2 }},
		{"connector_waits", Warn, "requests: no such column", func(s *Status) { s.Connectors[0].Waits = []string{"requests: no such column"} }},
	}
	amiss := func(s *Status) []Finding {
		s.Assess()
		return slices.DeleteFunc(s.Findings, func(f Finding) bool { return f.Level == Good })
	}
	if found := amiss(healthyStatus()); len(found) > 0 {
		t.Errorf("a healthy cluster has %v", found)
	}
	tried := map[string]bool{}
	for _, want := range troubles {
		status := healthyStatus()
		want.cause(status)
		tried[want.kind] = true
		if found := amiss(status); len(found) != 1 || found[0].Kind != want.kind || found[0].Level != want.level || !strings.Contains(found[0].Text, want.text) {
			t.Errorf("%s: found %v", want.kind, found)
		}
	}

	source, err := os.ReadFile("findings.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range regexp.MustCompile(`"([a-z_]+)", (?:Warn|Bad|level)\b`).FindAllSubmatch(source, -1) {
		if !tried[string(kind[1])] {
			t.Errorf("no case here causes %s", kind[1])
		}
	}
}
