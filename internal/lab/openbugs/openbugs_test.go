//go:build unix

package openbugs

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

var play = flag.Bool("play", false, "play the scripts, which takes some minutes")

// tries is how often a script is played. One failure proves its bug, while a busy machine can keep it from showing.
const tries = 3

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func bugs(t *testing.T) []string {
	scripts, err := filepath.Glob("testdata/*/check")
	must(t, err)
	for i, script := range scripts {
		scripts[i] = filepath.Base(filepath.Dir(script))
	}
	return scripts
}

func isFixed(name string) bool {
	_, err := os.Stat(filepath.Join("testdata", name, "fixed"))
	return err == nil
}

func TestEveryScriptIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../../../README.md")
	must(t, err)
	_, section, _ := strings.Cut(string(readme), "## Known issues")
	section, _, _ = strings.Cut(section, "\n## ")
	var listed []string
	// A name in italics is of a bug that no script shows yet.
	for _, row := range regexp.MustCompile("(?m)\\| `([a-z0-9.-]+)` \\|$").FindAllStringSubmatch(section, -1) {
		listed = append(listed, row[1])
	}
	slices.Sort(listed)
	if scripts := slices.Sorted(slices.Values(slices.DeleteFunc(bugs(t), isFixed))); !slices.Equal(listed, scripts) {
		t.Errorf("the README lists\n%v, and there are scripts for\n%v", listed, scripts)
	}
}

func TestOpenBugsFailAsExpected(t *testing.T) {
	if !*play {
		t.Skip("slow: run it with -play")
	}
	source, err := filepath.Abs("../../..")
	must(t, err)
	binary := localcluster.Binary(t)
	env := append(os.Environ(), "GROUPLOG_SOURCE="+source, "PYTHONDONTWRITEBYTECODE=1")
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"} {
		env = append(env, "GROUPLOG_"+strings.ReplaceAll(release, ".", "")+"="+localcluster.ReleasedBinary(t, release))
	}
	// A script's own ports, below those of other tests and of outgoing connections, stay free while one of its nodes is down.
	ports := make(chan int, 80)
	for i := range cap(ports) {
		ports <- 2000 + 100*i
	}
	for _, name := range bugs(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			needs, _ := os.ReadFile(filepath.Join("testdata", name, "needs")) // most need nothing
			for need := range strings.Lines(string(needs)) {
				if exec.Command("sh", "-c", need).Run() != nil {
					t.Skipf("this machine lacks what the script needs: %s", need)
				}
			}
			passed := false
			for range tries {
				port := <-ports
				status, output := run(t, name, binary, slices.Concat(env, []string{fmt.Sprint("CASE_PORT=", port)}))
				ports <- port
				if isFixed(name) {
					if status != 0 {
						t.Errorf("it must pass, and ended with status %d:\n%s", status, output)
					}
					return
				}
				if verdict := output[strings.LastIndex(output, "\n")+1:]; status == 1 && strings.HasPrefix(verdict, "FAIL") {
					t.Log("expected:", verdict)
					return
				}
				t.Logf("it ended with status %d:\n%s", status, output)
				passed = passed || status == 0
			}
			if race, _ := os.ReadFile(filepath.Join("testdata", name, "race")); !passed {
				t.Error("the script never got as far as the bug")
			} else if len(race) == 0 {
				t.Error("the bug no longer shows: if it is fixed, delete its folder and its line in the README")
			}
		})
	}
}

func run(t *testing.T, name, binary string, env []string) (status int, output string) {
	script, err := filepath.Abs(filepath.Join("testdata", name, "check"))
	must(t, err)
	// A pipe would stay open for as long as any node that the script has left behind.
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	must(t, err)
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	check := exec.CommandContext(ctx, script, binary)
	check.Env, check.Stdout, check.Stderr, check.SysProcAttr = env, log, log, &syscall.SysProcAttr{Setpgid: true}
	must(t, check.Start())
	_ = check.Wait() // its status says all
	_ = syscall.Kill(-check.Process.Pid, syscall.SIGKILL)
	text, err := os.ReadFile(log.Name())
	must(t, err)
	return check.ProcessState.ExitCode(), strings.TrimSpace(string(text))
}
