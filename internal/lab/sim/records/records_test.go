package records

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

var folder = flag.String("records", "", "measure the files in this folder in place of the built-in samples")

var specs = []Spec{{"asset", 400}, {"inspection", 600}, {"map_note", 250}, {"work_order", 1000}}

func example(n int) (Ref, Version) {
	seed := mix(uint64(n))
	return Ref{Region: 7, Number: uint64(n), Created: -time.Duration(seed % uint64(700*day))},
		Version{Seed: seed, Made: -time.Duration(mix(seed) % uint64(day/2)), Writer: uint32(seed >> 40)}
}

// measure returns the mean size of 1,000 records or patches, as JSON and in one zstd stream.
func measure(make func(Ref, Version) []Field) (plain, packed float64) {
	var text []byte
	for n := range 1000 {
		text = AppendJSON(text, make(example(n)))
	}
	encoder, _ := zstd.NewWriter(nil)
	return float64(len(text)) / 1000, float64(len(encoder.EncodeAll(text, nil))) / 1000
}

// The wanted figures are what this test prints with -records and the public files that ../DESIGN.md names.
func TestBuiltInRecordsAreLikeThoseFromPublicFiles(t *testing.T) {
	samples := BuiltIn()
	if *folder != "" {
		var err error
		samples, err = Load(*folder)
		if err != nil {
			t.Fatal(err)
		}
	}
	want := [][4]float64{{459, 60, 128, 10}, {697, 103, 213, 44}, {444, 84, 220, 47}, {1005, 111, 176, 16}}
	for i, typ := range samples.Types(specs...) {
		var got [4]float64
		got[0], got[1] = measure(typ.Record)
		got[2], got[3] = measure(typ.Patch)
		t.Logf("%s: %.0f\n%s\n%s", specs[i].Name, got, AppendJSON(nil, typ.Record(example(1))), AppendJSON(nil, typ.Patch(example(2))))
		for j, what := range []string{"record", "compressed record", "patch", "compressed patch"} {
			if math.Abs(got[j]/want[i][j]-1) > 0.2 {
				t.Errorf("%s: a %s has %.0f bytes, want %.0f", specs[i].Name, what, got[j], want[i][j])
			}
		}
	}
}

func awkwardSamples(t *testing.T) *Samples {
	var lines, table strings.Builder
	table.WriteString("Name;When;Größe\r\n")
	for n := range 300 {
		fmt.Fprintf(&lines, `{"id":%d,"n":%d.0%de-%d,"zero":0,"nested":{"key%d":[true,null,"\u00e9t\u00e9 \"quoted%c\"\n"]},"a\"b":%v,`+
			`"note":"木が 倒れて 電線%c が 切れた \\ so it\tfell %d"}`+"\n", n, n, n, n%9, n, 'a'+n%26, n == 5, '一'+n, n)
		fmt.Fprintf(&table, "Müller%c%c;%02d.03.2020 10:%02d;%d,5\r\n", 'a'+n%26, 'a'+n/26, 1+n%28, n%60, n)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"a.jsonl": lines.String(), "b.csv": table.String(), "c.csv": "only\n1\n", "README": "{"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	samples, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return samples
}

func TestRecordsAreValidFreshAndRepeatable(t *testing.T) {
	_, heldOut := BuiltIn().Halves()
	for _, samples := range []*Samples{heldOut, awkwardSamples(t)} {
		again := samples.Types(specs...)
		for i, typ := range samples.Types(specs...) {
			ids, texts := map[string]bool{}, map[string]bool{}
			for n := range 2000 {
				ref, version := example(n)
				fields, patch := typ.Record(ref, version), typ.Patch(ref, version)
				text := AppendJSON(nil, fields)
				if !json.Valid(text) || !slices.IsSortedFunc(fields, func(a, b Field) int { return strings.Compare(a.Name, b.Name) }) {
					t.Fatalf("not a record: %s", text)
				}
				if !reflect.DeepEqual(fields, again[i].Record(ref, version)) {
					t.Fatalf("made otherwise the second time: %s", text)
				}
				patched := typ.Record(ref, Version{Seed: 1})
				for _, f := range patch {
					patched[slices.IndexFunc(patched, func(old Field) bool { return old.Name == f.Name })] = f
				}
				if !bytes.Equal(AppendJSON(nil, patched), text) || len(patch) > 6 {
					t.Fatalf("the patch %s does not make %s", AppendJSON(nil, patch), text)
				}
				ids[typ.ID(ref)], texts[string(text)] = true, true
			}
			if len(ids) != 2000 || len(texts) != 2000 {
				t.Errorf("%s: 2,000 records have %d ids and %d texts", specs[i].Name, len(ids), len(texts))
			}
		}
	}
}

func TestLoadNamesTheFileThatItCannotRead(t *testing.T) {
	dir := t.TempDir()
	if _, err := Load(dir); err == nil {
		t.Error("an empty folder was loaded")
	}
	if err := os.WriteFile(filepath.Join(dir, "bad.jsonl"), []byte("{\"a\":1}\n{\"a\":\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "bad.jsonl") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkRecord(b *testing.B) {
	typ := BuiltIn().Types(specs...)[3]
	for n := 0; b.Loop(); n++ {
		typ.Record(example(n))
	}
}
