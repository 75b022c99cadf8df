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
