package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Patch replaces text, which must occur once, in a file of the module.
type Patch struct{ File, Old, New string }

// Build describes a test build of grouplog. It has the tag testhooks, and reads a clock that can jump.
type Build struct {
	Tree string // a folder of the source; default: the working directory
	Dir  string // to build in
	Race bool   // run under the race detector
	Bugs []Patch
}

// firstModule is the module's name in the first release, which has neither the tag nor the settings.
const firstModule = "grouplog"

var firstReleaseHooks = []Patch{
	{"cmd/grouplog/serve.go", "\nimport (", "\nimport (\n\"grouplog/internal/check/hooks\""},
	{"cmd/grouplog/serve.go", "return node.Run(ctx, config)", "config.FS = hooks.Install(context.WithoutCancel(ctx), config.Dir)\nreturn node.Run(ctx, config)"},
	{"internal/replica/open.go", "512 << 20", "2 << 20"},
	{"internal/store/fold.go", "128 << 10", "4 << 10"},
	{"internal/retention/retention.go", "30 * time.Second", "500 * time.Millisecond"},
}

var (
	clockCall     = regexp.MustCompile(`\btime\.(Now|Since|Until)\b`)
	packageClause = regexp.MustCompile(`(?m)^package \w+`)
)

// raceFreeSQLite is the flag of .ci/run, which explains it, so that both use the same compiled packages.
const raceFreeSQLite = "-gcflags=github.com/ncruces/go-sqlite3-wasm/...=-race=false"

// Run builds the server, and returns its path. The compiler reads changed copies of the source, so the tree stays as it is shipped.
func (b Build) Run(ctx context.Context) (string, error) {
	return b.compile(ctx, "./cmd/grouplog", "build", "-tags", "testhooks")
}

// compile runs a go command that makes an executable of a package.
func (b Build) compile(ctx context.Context, pkg string, command ...string) (string, error) {
	dir, err := filepath.Abs(b.Dir)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return "", err
	}
	found, err := goCommand(ctx, b.Tree, "list", "-m", "-f", "{{.Path}} {{.Dir}}")
	if err != nil {
		return "", fmt.Errorf("the test build needs Go, and grouplog's source tree as the working directory: %w", err)
	}
	module, root, _ := strings.Cut(found, " ")
	patches := b.Bugs
	if module == firstModule {
		patches = slices.Concat(firstReleaseHooks, patches)
	}
	sources, err := patchedSources(ctx, module, root, patches)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprint("patched", len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // it is all text
	overlayPath, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "grouplog")
	if err := errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	if b.Race {
		command = append(command, "-race", raceFreeSQLite)
	}
	// Debugging data takes half of the linker's time, and stack traces do not need it.
	_, err = goCommand(ctx, root, append(command, "-buildvcs=false", "-ldflags=-w", "-overlay", overlayPath, "-o", binary, pkg)...)
	return binary, err
}

// patchedSources returns the server's files by path, with the patches applied and the clock replaced.
func patchedSources(ctx context.Context, module, root string, patches []Patch) (map[string]string, error) {
	const ownFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	node, clock := "./internal/server/node", "/internal/lab/check/hooks/clock"
	if module == firstModule {
		node, clock = "./internal/node", "/internal/check/hooks/clock"
	}
	server, err := goCommand(ctx, root, "list", "-deps", "-f", ownFiles, node)
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	edit := func(path string, change func(string) string) {
		text, loaded := sources[path]
		if !loaded {
			content, failure := os.ReadFile(path)
			text, err = string(content), errors.Join(err, failure)
		}
		if changed := change(text); changed != text {
			sources[path] = changed
		}
	}
	for _, p := range patches {
		edit(filepath.Join(root, p.File), func(text string) string {
			if strings.Count(text, p.Old) != 1 {
				err = errors.Join(err, fmt.Errorf("%s does not hold %q exactly once, so the patch needs updating", p.File, p.Old))
			}
			return strings.Replace(text, p.Old, p.New, 1)
		})
	}
	for path := range strings.FieldsFuncSeq(server, func(r rune) bool { return r == '\n' }) {
		edit(path, func(text string) string { return withJumpingClock(module+clock, text) })
	}
	return sources, err
}

// withJumpingClock keeps every line's number, so that a stack trace still points into the tree.
func withJumpingClock(clock, text string) string {
	if !clockCall.MatchString(text) || !strings.Contains(text, `"time"`) {
		return text
	}
	text = packageClause.ReplaceAllString(text, `$0; import jumping "`+clock+`"`)
	return clockCall.ReplaceAllString(text, "jumping.$1") + "\nvar _ func() time.Time = jumping.Now\n"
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
