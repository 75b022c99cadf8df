package localcluster

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// releases is the commit of each release that an upgrade may start from.
var releases = map[string]string{"0.1.0": "79e28d2", "0.2.0": "06019de", "0.3.0": "1c0e844", "0.4.0": "53ae457"}

// ReleasedBinary builds a release's executable from the repository's history.
func ReleasedBinary(t testing.TB, version string) string {
	t.Helper()
	dir := t.TempDir()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1" && go -C "$1" build -trimpath -o grouplog ./cmd/grouplog`
	if output, err := exec.Command("sh", "-c", script, releases[version], dir).CombinedOutput(); err != nil {
		t.Fatalf("build commit %s, which needs a clone with its history: %v\n%s", releases[version], err, output)
	}
	return filepath.Join(dir, "grouplog")
}
