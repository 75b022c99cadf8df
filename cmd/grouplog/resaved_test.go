package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// resaveTools stores each value in a record of its own, since one rejected cell would hide the others of its row. Programs choose a type for
// each column, so the values have a column each in the type own, and share one in the type mixed. back imports a file, and prints what that changed.
const resaveTools = `$ load() { awk -v row='{"%s":"r%d","lat":"42.5","lon":"7.5","v%d":%s}\n' -v id=$2 -v step=$3 '{ printf row, id, NR, NR * step, $0 }' "$VALUES" | grouplog import - --type $1 --id $2 --region r --verbatim; }
$ load own id 1; load mixed key 0
...
$ for f in {own,mixed}.{csv,xlsx}; do grouplog export --type ${f%.*} $f; done; for t in own mixed; do grouplog export --type $t $t.geojson --lat lat --lon lon; done
...
$ state() { grouplog office list r own; grouplog office list r mixed; }; state > before; mkdir saved
$ back() { grouplog import "saved/$1" > said 2>&1 || true; grep -q "^$(wc -l < "$VALUES") rows: 0 written" said || echo "$1: $(grep -v '^line\|^feature' said)"; state | diff before -; }
`

func TestAnExportThatAProgramHasSavedUneditedChangesNoRecord(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for program, trips := range map[string]string{
		"soffice": `$ save() { soffice "-env:UserInstallation=file://$PWD/settings" --headless "$@" > /dev/null 2>&1; }
$ save --convert-to xlsx --outdir saved own.xlsx mixed.xlsx
$ save --infilter=CSV:44,34,76,1,,1033,false,true --convert-to 'csv:Text - txt - csv (StarCalc):44,34,76' --outdir saved own.csv mixed.csv
$ for f in {own,mixed}.{xlsx,csv}; do back $f; done
`,
		"ogr2ogr": `$ save() { ogr2ogr "saved/$1" "${@:2}" > /dev/null 2>&1; }
$ for f in {own,mixed}.{geojson,csv,xlsx}; do save $f $f; back $f; done
$ for t in own mixed; do save $t.gpkg $t.geojson; save $t-package.geojson saved/$t.gpkg; back $t-package.geojson; done
$ for t in own mixed; do save $t.jsonl $t.geojson -f GeoJSONSeq; back $t.jsonl; done
$ for t in own mixed; do save $t-typed.csv $t.csv -oo AUTODETECT_TYPE=YES; back $t-typed.csv; done
$ for t in own mixed; do save $t-table.csv $t.geojson; back $t-table.csv; done
`,
	} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			values, err := filepath.Abs("testdata/values.jsonl")
			if err != nil {
				t.Fatal(err)
			}
			shell := doctest.New(t, localcluster.Options{Nodes: 1, Shards: 2})
			shell.Env = append(shell.Env, "VALUES="+values)
			shell.Run(resaveTools + trips)
		})
	}
}
