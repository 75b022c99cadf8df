package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../../..")

// files lists the repository's files with this suffix, leaving out what builds and package managers make.
func files(t *testing.T, suffix string) (names []string) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		base := entry.Name()
		if entry.IsDir() && name != "." && (base[0] == '.' || slices.Contains([]string{"bin", "dist", "node_modules"}, base)) {
			return fs.SkipDir
		}
		if !entry.IsDir() && strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found no %s files: %v", suffix, err)
	}
	return names
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	codeSpan    = regexp.MustCompile("`([^`\n]+)`")
	link        = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]*))?\)`) // no colon, so no other site
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose returns a page without its blocks of code.
func prose(t *testing.T, page string) string {
	t.Helper()
	return codeBlock.ReplaceAllString(read(t, page), "")
}

// anchors returns the names that GitHub gives a page's headings.
func anchors(t *testing.T, page string) (names []string) {
	t.Helper()
	for _, h := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

type target struct{ file, anchor string }

func links(t *testing.T, page string) (targets []target) {
	t.Helper()
	for _, l := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, page), ""), -1) {
		file := page
		if l[1] != "" {
			file = path.Join(path.Dir(page), l[1])
		}
		targets = append(targets, target{file, l[2]})
	}
	return targets
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, to := range links(t, page) {
			if _, err := fs.Stat(repository, to.file); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, to.file)
			} else if to.anchor != "" && !slices.Contains(anchors(t, to.file), to.anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", page, to.file, to.anchor)
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for folder, index := range map[string]string{"docs": "README.md", "journal": "journal/README.md"} {
		listed := links(t, index)
		for _, page := range files(t, ".md") {
			if path.Dir(page) == folder && page != index && !slices.ContainsFunc(listed, func(to target) bool { return to.file == page }) {
				t.Errorf("%s has no link to %s", index, page)
			}
		}
	}
}

// functions returns every function's name alone, and as package.Function or package.Type.Method.
func functions(t *testing.T) map[string]bool {
	t.Helper()
	names := map[string]bool{}
	for _, name := range files(t, ".go") {
		file, err := parser.ParseFile(token.NewFileSet(), name, read(t, name), parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok {
				names[function.Name.Name] = true
				names[file.Name.Name+"."+receiver(function)+function.Name.Name] = true
			}
		}
	}
	return names
}

// receiver returns the name of a method's type and a dot, or nothing for a function.
func receiver(function *ast.FuncDecl) string {
	if function.Recv != nil {
		for node := range ast.Preorder(function.Recv.List[0].Type) {
			if name, ok := node.(*ast.Ident); ok {
				return name.Name + "."
			}
		}
	}
	return ""
}

var (
	testName     = regexp.MustCompile(`^(Test|Benchmark|Fuzz)[A-Z]\w*$`)
	functionName = regexp.MustCompile(`^[a-z]+(\.\w+){1,2}$`)
	sourcePath   = regexp.MustCompile(`^(internal|cmd|deploy|examples|proto|scenarios|scripts|sdk|\.ci)/[\w./-]+$`)
)

// The journal and the changelog are left out, since they speak of the code as it was.
func TestTheManualNamesOnlyWhatExists(t *testing.T) {
	const walkthrough = "docs/walkthrough.md" // where every dotted name is a function's
	declared := functions(t)
	for _, page := range files(t, ".md") {
		if page != "README.md" && path.Dir(page) != "docs" && path.Base(page) != "DESIGN.md" {
			continue
		}
		for _, span := range codeSpan.FindAllStringSubmatch(prose(t, page), -1) {
			name := span[1]
			if (testName.MatchString(name) || page == walkthrough && functionName.MatchString(name)) && !declared[name] {
				t.Errorf("%s names the function %s, which does not exist", page, name)
			}
			if sourcePath.MatchString(name) {
				if _, err := fs.Stat(repository, path.Clean(name)); err != nil {
					t.Errorf("%s names the path %s, which does not exist", page, name)
				}
			}
		}
	}
}
