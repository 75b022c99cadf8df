package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Patch replaces text, which must occur once, in a file of the module.
type Patch struct{ File, Old, New string }

// Build describes a test build of grouplog. It has the tag testhooks, and takes its settings from its environment.
type Build struct {
	Tree string // a folder of the source; default: the working directory
	Dir  string // to build in
	Race bool   // run under the race detector
	Bugs []Patch
}

// raceFreeSQLite is the flag of .ci/run, which explains it, so that both use the same compiled packages.
const raceFreeSQLite = "-gcflags=github.com/ncruces/go-sqlite3-wasm/...=-race=false"

// Run builds the server, and returns its path. The compiler reads changed copies of any patched files, so the tree stays as it is shipped.
func (b Build) Run(ctx context.Context) (string, error) {
	return b.compile(ctx, "./cmd/grouplog", "build", "-tags", "testhooks")
}

// compile runs a go command that makes an executable of a package.
func (b Build) compile(ctx context.Context, pkg string, command ...string) (string, error) {
	dir, err := filepath.Abs(b.Dir)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return "", err
	}
	root, err := goCommand(ctx, b.Tree, "list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", fmt.Errorf("the test build needs Go, and grouplog's source tree as the working directory: %w", err)
	}
	sources := &overlay{root: root, files: map[string]string{}}
	sources.apply(b.Bugs)
	if sources.err != nil {
		return "", sources.err
	}
	replace := map[string]string{}
	for path, text := range sources.files {
		replace[path] = filepath.Join(dir, fmt.Sprint("patched", len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	description, _ := json.Marshal(map[string]any{"Replace": replace}) // it is all text
	overlayPath, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "grouplog")
	if err := errors.Join(err, os.WriteFile(overlayPath, description, 0o600)); err != nil {
		return "", err
	}
	if b.Race {
		command = append(command, "-race", raceFreeSQLite)
	}
	// Debugging data takes half of the linker's time, and stack traces do not need it.
	_, err = goCommand(ctx, root, append(command, "-buildvcs=false", "-ldflags=-w", "-overlay", overlayPath, "-o", binary, pkg)...)
	return binary, err
}

// overlay holds changed copies of source files.
type overlay struct {
	root  string
	files map[string]string // by path
	err   error
}

func (o *overlay) edit(path string, change func(string) string) {
	text, loaded := o.files[path]
	if !loaded {
		content, err := os.ReadFile(path)
		text, o.err = string(content), errors.Join(o.err, err)
	}
	if changed := change(text); changed != text {
		o.files[path] = changed
	}
}

func (o *overlay) apply(patches []Patch) {
	for _, p := range patches {
		o.edit(filepath.Join(o.root, p.File), func(text string) string {
			if strings.Count(text, p.Old) != 1 {
				o.err = errors.Join(o.err, fmt.Errorf("%s does not hold %q exactly once, so the patch needs updating", p.File, p.Old))
			}
			return strings.Replace(text, p.Old, p.New, 1)
		})
	}
}

func goCommand(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = dir
	output, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("go %s: %s", args[0], exit.Stderr)
	}
	return strings.TrimSpace(string(output)), err
}
