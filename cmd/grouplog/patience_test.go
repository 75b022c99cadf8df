//go:build long

package main

import (
	"errors"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestAnImportsSearchesOutlastHalfAMinuteWithoutServers(t *testing.T) {
	t.Parallel()
	cluster := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	access := accessTo(t, cluster)
	target := importTarget{sender.New(t.Context(), sender.Options{Options: access}), access}
	if err := cluster.Stop(0); err != nil {
		t.Fatal(err)
	}
	results := make(chan error, 2)
	go func() { _, err := target.Tables(); results <- err }()
	go func() { _, err := target.Find("pole", map[string][]string{"": {"1"}}); results <- err }()
	time.Sleep(45 * time.Second)
	if err := errors.Join(cluster.Start(0), <-results, <-results, target.Close()); err != nil {
		t.Error(err)
	}
}
