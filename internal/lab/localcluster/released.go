package localcluster

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// releases is the commit of each release that an upgrade may start from.
var releases = map[string]string{"0.1.0": "79e28d2", "0.2.0": "06019de", "0.3.0": "1c0e844", "0.4.0": "53ae457", "0.5.0": "a39c1db1", "0.6.0": "cc19e32f"}

// ReleasedSource returns a folder with a release's source, from the repository's history.
func ReleasedSource(t testing.TB, version string) string {
	t.Helper()
	dir := t.TempDir()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1"`
	if output, err := exec.Command("sh", "-c", script, releases[version], dir).CombinedOutput(); err != nil {
		t.Fatalf("check out commit %s, which needs a clone with its history: %v\n%s", releases[version], err, output)
	}
	return dir
}

// ReleasedBinary builds a release's executable.
func ReleasedBinary(t testing.TB, version string) string {
	t.Helper()
	dir := ReleasedSource(t, version)
	if output, err := exec.Command("go", "-C", dir, "build", "-trimpath", "-o", "grouplog", "./cmd/grouplog").CombinedOutput(); err != nil {
		t.Fatalf("build release %s: %v\n%s", version, err, output)
	}
	return filepath.Join(dir, "grouplog")
}
