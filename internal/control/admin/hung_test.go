package admin

import (
	"path/filepath"
	"testing"
	"time"
)

func TestAnActionIsAnsweredAndSharedWhileTheAuditFileHangs(t *testing.T) {
	audit := &Audit{Path: filepath.Join(t.TempDir(), AuditFile)}
	shared := make(chan AuditEntry, 1)
	audit.ShareWith(func(entry AuditEntry) { shared <- entry })
	audit.mu.Lock() // as a write that hangs does
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		audit.Record(AuditEntry{Action: "POST /revoke"})
	}()
	select {
	case <-answered:
	case <-time.After(time.Minute):
		t.Fatal("the answer waits for the disk")
	}
	if len(shared) != 1 {
		t.Error("the other nodes were not told")
	}
	audit.mu.Unlock()
	for {
		entries, err := audit.Last(1)
		if err != nil {
			t.Fatal(err)
		}
		if len(entries) == 1 {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
