package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// A guide's files are the blocks whose first line is a comment with their name.
var (
	guideFile    = regexp.MustCompile("(?s)```\\w+\n((?:// swift-tools[^\n]*\n)?// ([\\w/]+\\.\\w+)\n.*?)```")
	guideSession = regexp.MustCompile("(?s)```console\n(.*?)```")
)

// TestGuides installs each package in an empty folder as its guide says, and compares what the example prints with the guide.
func TestGuides(t *testing.T) {
	for _, language := range bindings(t) {
		if language == "browser" {
			continue // its example is examples/webapp, which a case plays
		}
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			page, err := os.ReadFile(filepath.Join(root, "docs", language+".md"))
			must(t, err)
			dir := t.TempDir()
			for _, file := range guideFile.FindAllSubmatch(page, -1) {
				path := filepath.Join(dir, string(file[2]))
				must(t, os.MkdirAll(filepath.Dir(path), 0o700))
				must(t, os.WriteFile(path, file[1], 0o600))
			}
			s := newSite(t, localcluster.Options{Nodes: 1})
			s.token("ana", "--out", filepath.Join(dir, "ana.json"))
			var script, want []string
			for line := range strings.Lines(string(guideSession.FindSubmatch(page)[1])) {
				if command, ok := strings.CutPrefix(line, "$ "); ok {
					script = append(script, command)
				} else {
					want = append(want, line)
				}
			}
			shell := exec.Command("bash", "-euc", strings.Join(script, ""))
			shell.Dir, shell.Env = dir, append(os.Environ(), "GROUPLOG="+root)
			// Build tools say what they like before the example starts.
			if got := output(t, shell) + "\n"; len(want) == 0 || !strings.HasSuffix("\n"+got, "\n"+strings.Join(want, "")) {
				t.Errorf("the example printed\n%s", got)
			}
		})
	}
}
