package admin

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestMergedLogsHaveEachActionOnce(t *testing.T) {
	at := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	revoke := AuditEntry{Time: at, Node: "n1", Action: "POST /revoke", Position: Position{1, 7}}
	other := AuditEntry{Time: at, Node: "n2", Action: "POST /tune"}
	if got := MergeAudits([]AuditEntry{revoke.Unplaced(), other, revoke, other}); !slices.Equal(got, []AuditEntry{revoke, other}) {
		t.Errorf("%+v", got)
	}
}

func TestAReaderIsToldThatTheAuditFileHangs(t *testing.T) {
	t.Parallel()
	audit := &Audit{Path: filepath.Join(t.TempDir(), AuditFile)}
	audit.mu.Lock() // as a write that hangs does
	defer time.AfterFunc(time.Minute, audit.mu.Unlock).Reset(0)
	if _, err := audit.LastInTime(1); err == nil || Refused(err) {
		t.Errorf("reading gave %v", err)
	}
}
