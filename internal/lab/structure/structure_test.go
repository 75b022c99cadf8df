package structure

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/grouplog/grouplog/"

type goPackage struct {
	ImportPath, Dir, Doc string
	Imports              []string
}

func packages(t *testing.T) (all []goPackage) {
	t.Helper()
	output, err := exec.Command("go", "list", "-json=ImportPath,Dir,Doc,Imports", module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			t.Fatal(err)
		}
		all = append(all, p)
	}
	if len(all) == 0 {
		t.Fatal("go list found no packages")
	}
	return all
}

// layers lists the top folders, with those that may import the others first. docs/architecture.md says what each is for.
var layers = [][]string{
	{"cmd", "examples", "sdk"}, {"internal/lab", "scenarios"}, {"internal/postgres"}, {"internal/server"}, {"internal/data"}, {"internal/control"},
	{"internal/replication"}, {"internal/bulk"}, {"client", "internal/tablet"}, {"internal/format", "proto"}, {"internal/base"},
}

// layerOf returns a package's index in layers, or -1.
func layerOf(importPath string) int {
	return slices.IndexFunc(layers, func(folders []string) bool {
		return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(importPath+"/", module+folder+"/") })
	})
}

func TestImportsPointDown(t *testing.T) {
	for _, p := range packages(t) {
		layer := layerOf(p.ImportPath)
		if layer < 0 {
			t.Errorf("%s is in no layer", p.ImportPath)
		}
		if strings.HasSuffix(p.ImportPath, "test") {
			continue // a test bed, such as devicetest, may start a whole cluster
		}
		for _, imported := range p.Imports {
			if strings.HasPrefix(imported, module) && layerOf(imported) < layer {
				t.Errorf("%s imports %s, which is in a layer above it", p.ImportPath, imported)
			}
		}
	}
}

func TestEveryPackageHasADocComment(t *testing.T) {
	for _, p := range packages(t) {
		if p.Doc == "" {
			t.Errorf("%s has no doc comment", p.ImportPath)
		}
	}
}
