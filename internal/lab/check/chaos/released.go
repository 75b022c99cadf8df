package chaos

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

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

// adaptRelease patches a checkout of 0.1.0 or 0.2.0 for a rolling upgrade. Those have no package clock, so their calls are rewritten.
func (o *overlay) adaptRelease(ctx context.Context, module string) error {
	if _, err := os.Stat(filepath.Join(o.root, "internal/base/clock")); err == nil {
		return nil
	}
	const ownFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	node, clock := "./internal/server/node", "/internal/lab/check/hooks/clock"
	if module == firstModule {
		node, clock = "./internal/node", "/internal/check/hooks/clock"
		o.apply(firstReleaseHooks)
	}
	server, err := goCommand(ctx, o.root, "list", "-deps", "-f", ownFiles, node)
	for path := range strings.FieldsFuncSeq(server, func(r rune) bool { return r == '\n' }) {
		o.edit(path, func(text string) string { return withJumpingClock(module+clock, text) })
	}
	return err
}

// withJumpingClock keeps every line's number, so that a stack trace still points into the tree.
func withJumpingClock(clock, text string) string {
	if !clockCall.MatchString(text) || !strings.Contains(text, `"time"`) {
		return text
	}
	text = packageClause.ReplaceAllString(text, `$0; import jumping "`+clock+`"`)
	return clockCall.ReplaceAllString(text, "jumping.$1") + "\nvar _ func() time.Time = jumping.Now\n"
}
