package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// inspect visits every node of this module's source in the packages that match, and in those that they import. It leaves out tests and generated code.
func inspect(t *testing.T, pattern string, visit func(ast.Node, token.Position)) {
	t.Helper()
	const ownFiles = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	output, err := exec.Command("go", "list", "-deps", "-f", ownFiles, module+pattern).Output()
	if err != nil || len(output) == 0 {
		t.Fatal("go list found no files: ", err)
	}
	files := token.NewFileSet()
	for path := range strings.Lines(string(output)) {
		file, err := parser.ParseFile(files, strings.TrimSpace(path), nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		if ast.IsGenerated(file) {
			continue
		}
		for node := range ast.Preorder(file) {
			visit(node, files.Position(node.Pos()))
		}
	}
}

// The checker's clock jumps would miss a direct call.
func TestTheServerReadsTheTimeFromPackageClock(t *testing.T) {
	inspect(t, "internal/server/node", func(node ast.Node, at token.Position) {
		selector, ok := node.(*ast.SelectorExpr)
		if !ok || strings.Contains(at.Filename, "/base/clock/") || strings.Contains(at.Filename, "/internal/tablet/") { // only commands run the tablet's code
			return
		}
		from, _ := selector.X.(*ast.Ident)
		if name := selector.Sel.Name; from.String() == "time" && (name == "Now" || name == "Since" || name == "Until") {
			t.Errorf("%v: use clock.%s", at, name)
		}
	})
}

// A folder whose parent is never synced may be gone after a power cut, with all that was synced in it.
func TestTheServerMakesFoldersDurably(t *testing.T) {
	inspect(t, "internal/server/node", func(node ast.Node, at token.Position) {
		if selector, ok := node.(*ast.SelectorExpr); ok && selector.Sel.Name == "MkdirAll" {
			if from, _ := selector.X.(*ast.Ident); from.String() == "os" {
				t.Errorf("%v: use jsonfile.MakeDir", at)
			}
		}
	})
}

func TestNoIfHeaderChangesAVariable(t *testing.T) {
	inspect(t, "...", func(node ast.Node, at token.Position) {
		statement, ok := node.(*ast.IfStmt)
		if !ok || statement.Init == nil {
			return
		}
		if assignment, ok := statement.Init.(*ast.AssignStmt); !ok || assignment.Tok != token.DEFINE {
			t.Errorf("%v: put this statement on a line of its own, before the if", at)
		}
	})
}

// A direct call crashes the race detector now and then.
func TestVirtualTimeComesFromPackageBubble(t *testing.T) {
	for _, p := range packages(t) {
		if p.ImportPath == module+"internal/lab/bubble" {
			continue
		}
		paths, err := filepath.Glob(filepath.Join(p.Dir, "*.go"))
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if directBubble.Match(source) {
				t.Errorf("%s: use bubble.Test in place of synctest.Test", path)
			}
		}
	}
}

var directBubble = regexp.MustCompile(`synctest\.Test\(`)
