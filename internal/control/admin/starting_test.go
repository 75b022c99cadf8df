package admin

import (
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// A node serves operators while it starts, before it has the cluster's clock. The race detector checks that the two may meet.
func TestTheAuditTakesTheClustersClockWhileItRecords(t *testing.T) {
	audit, agreed := &Audit{Path: filepath.Join(t.TempDir(), AuditFile)}, time.Unix(1e9, 0)
	var early sync.WaitGroup
	early.Go(func() { audit.Record(AuditEntry{Action: "early"}) })
	audit.DateBy(func() time.Time { return agreed })
	early.Wait()
	var shared AuditEntry
	audit.ShareWith(func(e AuditEntry) { shared = e })
	audit.Record(AuditEntry{Action: "later"})
	if !shared.Time.Equal(agreed) {
		t.Errorf("the entry is dated %v", shared.Time)
	}
}
