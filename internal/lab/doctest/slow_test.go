package doctest

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestASlowImportPrintsWhatAQuickOneDoes(t *testing.T) {
	New(t, localcluster.Options{}).Run(`$ (echo '{"id":"n1"}'; sleep 2.5) | grouplog import - --type note --region 5 | head -1
1 rows: 1 written, 0 unchanged, 0 rejected
`)
}

func TestATabletsProgressIsIgnoredAndItsErrorsAreNot(t *testing.T) {
	const kept = "backing off: connection refused\nSynced in 3s: sent 0 B, received 1.2 kB.\n"
	const slow = "waiting for receipts: sent 10 B of 1.2 kB, received 0 B of about 0 B\nuploading file 0123456789ab: 1.0 MB of 12 MB\n"
	if got := progress.ReplaceAllString(slow+kept, ""); got != kept {
		t.Errorf("a page is compared with %q", got)
	}
}
