package importer

import (
	"bytes"
	"compress/gzip"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNothingIsWrittenOfAFileThatCannotBeReadToItsEnd(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	rows := manyRows(30_000, 40)
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write([]byte(rows))
	_ = w.Close()
	wrongSum := bytes.Clone(zipped.Bytes())
	wrongSum[len(wrongSum)-6]++
	items := `[{"id":1,"lat":1,"lon":1}` + strings.Repeat(" ", 2*headSize)
	for name, c := range map[string]struct{ text, cause string }{
		"a cut archive":     {zipped.String()[:zipped.Len()-100], "cut short"},
		"a damaged archive": {string(wrongSum), "checksum"},
		"a cut array":       {items, "cut short"},
		"a broken array":    {items + `,{"id"}]`, "what follows item 1"},
		"another header":    {rows + "id,district,lat,lon,extra\n", "header"},
	} {
		path := filepath.Join(t.TempDir(), "poles")
		if err := os.WriteFile(path, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{path, "-"} {
			m := newMemory()
			job := Job{Mapping: Mapping{Type: "pole", Region: "north"}, Path: path, Stdin: strings.NewReader(c.text), Log: t.Output(), Connect: func(context.Context) Sender { return m }}
			if _, err := job.Run(t.Context()); err == nil || !strings.Contains(err.Error(), c.cause) || len(m.records) > 0 {
				t.Errorf("%s from %s: %d records, and %v", name, path, len(m.records), err)
			}
		}
	}
}
