// Package doctest runs the commands of a Markdown page against a real cluster, and compares what they print with the page.
//
// It reads the blocks marked "console". A command starts with "$ ", and may go on in a here-document that ends with EOF.
// The lines after it are its output and errors, in which "..." stands for any text. A page's commands share one shell.
package doctest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// Shell is a folder that is as `grouplog dev` leaves it, with that cluster running.
type Shell struct {
	*localcluster.Cluster
	Env []string // further variables, each as NAME=VALUE
	t   *testing.T
	dir string
}

// New starts a cluster. It skips the test if bash or curl is missing.
func New(t *testing.T, options localcluster.Options) *Shell {
	for _, program := range []string{"bash", "curl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	s := &Shell{t: t, dir: t.TempDir()}
	binary := filepath.Join(s.dir, "bin", "grouplog")
	if err := errors.Join(os.Mkdir(filepath.Dir(binary), 0o700), os.Symlink(localcluster.Binary(t), binary)); err != nil {
		t.Fatal(err)
	}
	options.Dir = filepath.Join(s.dir, "grouplog-cluster")
	s.Cluster = localcluster.ForTest(t, options)
	return s
}

// Page runs a Markdown file.
func (s *Shell) Page(path string) {
	s.t.Helper()
	page, err := os.ReadFile(path)
	if err != nil {
		s.t.Fatal(err)
	}
	var transcript strings.Builder
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllSubmatch(page, -1) {
		transcript.Write(block[1])
	}
	s.Run(transcript.String())
}

var command = regexp.MustCompile(`(?m)^\$ (.*<<'EOF'\n(?s:.*?)\nEOF|.*)\n`)

// progress matches the lines that a command prints only if it is slow, which is the machine's doing. A line that gives an error is not one.
var progress = regexp.MustCompile(`(?m)^(` + strings.Join([]string{
	`\d+ rows read( \(\d+%\))?(, \d+ saved, \d+ a second)?`,               // an import
	`Waiting for \S+, for \S+ so far: .*`,                                 // an operator's call
	`Waiting: \S.*`,                                                       // a change of the cluster
	`[a-z ]+: sent \S+ \w+ of \S+ \w+, received \S+ \w+ of about \S+ \w+`, // a tablet's sync
	`(up|down)loading file \S+: \S+ \w+ of \S+ \w+`,                       // a tablet's file
}, "|") + `)\n`)

// Run runs commands and their expected output, with the variable URL set to the first node's.
func (s *Shell) Run(transcript string) {
	s.t.Helper()
	const divider = "\x1e"
	commands, wanted := command.FindAllStringSubmatch(transcript, -1), command.Split(transcript, -1)[1:]
	if len(commands) == 0 {
		s.t.Fatal("there are no commands to run")
	}
	var script strings.Builder
	for _, c := range commands {
		script.WriteString(c[1] + "\nprintf " + divider + "\n")
	}
	shell := exec.CommandContext(s.t.Context(), "bash", "-c", script.String())
	shell.Dir = s.dir
	shell.Env = []string{
		"PATH=" + filepath.Join(s.dir, "bin") + string(os.PathListSeparator) + os.Getenv("PATH"), "HOME=" + s.dir, "URL=https://" + s.Addrs()[0],
	}
	shell.Env = append(shell.Env, s.Env...)
	output, err := shell.CombinedOutput()
	printed := strings.Split(string(output), divider)
	if err != nil || len(printed) != len(commands)+1 {
		s.t.Fatalf("the shell stopped early: %v\n%s", err, output)
	}
	for i, c := range commands {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(wanted[i])), `\.\.\.`, `.*`)
		if !regexp.MustCompile("(?s)^" + pattern + "$").MatchString(strings.TrimSpace(progress.ReplaceAllString(printed[i], ""))) {
			s.t.Errorf("$ %s\nprinted:\n%s\nand should print:\n%s", c[1], printed[i], wanted[i])
		}
	}
}
