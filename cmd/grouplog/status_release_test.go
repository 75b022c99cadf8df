package main

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

func TestStatusFromAnEarlierReleaseNamesTheNodesThatAreLeft(t *testing.T) {
	for versions, want := range map[string]string{"0.3.0 0.10.0+1a2b3c4 0.3.0": "waiting for a, c to", "0.3.0 0.3.0 0.3.0": "", "0.10.0 0.10.0 0.11.0": ""} {
		status := &cluster.Status{SeenFrom: "a", Upgraded: true, Nodes: make([]cluster.NodeStatus, 3)}
		for i, version := range strings.Fields(versions) {
			status.Nodes[i].Name, status.Nodes[i].Version = "abc"[i:i+1], version
		}
		noteEarlierReleases(status, "0.10.0")
		if text := describe(status.Findings); !strings.Contains(text, want) || status.Upgraded != (want == "") {
			t.Errorf("with %s: %s", versions, text)
		}
	}
}
