//go:build unix

package importer

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// editSheet returns a workbook whose sheet's XML has been edited, with sound checksums.
func editSheet(t *testing.T, file string, edit func(string) string) string {
	in, err := zip.NewReader(strings.NewReader(file), int64(len(file)))
	var saved strings.Builder
	out := zip.NewWriter(&saved)
	for _, part := range in.File {
		data, unread := fs.ReadFile(in, part.Name)
		if strings.Contains(part.Name, "worksheets/") {
			data = []byte(edit(string(data)))
		}
		w, unmade := out.Create(part.Name)
		_, unwritten := w.Write(data)
		err = errors.Join(err, unread, unmade, unwritten)
	}
	if err := errors.Join(err, out.Close()); err != nil {
		t.Fatal(err)
	}
	return saved.String()
}

func TestADamagedWorkbookIsImportedWholeOrNotAtAll(t *testing.T) {
	var values []string
	for i := range 30 {
		values = append(values, fmt.Sprint("meter ", i*7919))
	}
	file, want := exportOf(t, exporter.XLSX, values...), newMemory()
	want.load(file, Mapping{})
	damaged := []string{editSheet(t, file, func(sheet string) string { return sheet[:len(sheet)/2] }), editSheet(t, file, strings.NewReplacer("meter 7919<", "a & b<").Replace)}
	for at := 4; at < len(file); at += 37 {
		damaged = append(damaged, file[:at]+string([]byte{file[at] ^ 4})+file[at+1:])
	}
	for i, file := range damaged {
		m := newMemory()
		if o := m.load(file, Mapping{}); o.err == nil && m.String() != want.String() || o.err != nil && len(m.records) > 0 {
			t.Errorf("copy %d gave %d records: %v", i, len(m.records), o.err)
		}
	}
}

func TestAWorkbooksCellIsItsStoredValueOrRejectsItsRow(t *testing.T) {
	for name, c := range map[string]struct {
		format       excelize.Style
		cell         string
		value, cause string
	}{
		"rounded":     {format: excelize.Style{NumFmt: 1}, cell: `><v>1234.567</v>`, value: "1234.567"},
		"grouped":     {format: excelize.Style{CustomNumFmt: new("#,##0.0")}, cell: `><v>42.360100000000003</v>`, value: "42.3601"},
		"long":        {cell: `><v>89014103211118510720</v>`, value: "89014103211118510720"},
		"in runs":     {cell: ` t="inlineStr"><is><r><t>a</t></r><r><t>_x000D_b</t></r><rPh><t>c</t></rPh></is>`, value: `a\rb`},
		"calculated":  {cell: `><f>1.5+2</f><v>3.5</v>`, value: "3.5"},
		"date":        {format: excelize.Style{NumFmt: 14}, cell: `><v>9926</v>`, cause: "as a date"},
		"postal code": {format: excelize.Style{CustomNumFmt: new("00000")}, cell: `><v>2134</v>`, cause: "enter it as text"},
		"no result":   {cell: `><f>1.5+2</f><v/>`, cause: "formula"},
		"no text":     {cell: ` t="str"><f>A1</f>`, cause: "formula"},
		"error":       {cell: ` t="e"><f>1/0</f><v>#DIV/0!</v>`, cause: "#DIV/0!"},
		"garbled":     {cell: ` t="inlineStr"><is><t>tile_x0012_y7</t></is>`, cause: "control character"},
		"emoji":       {cell: ` t="inlineStr"><is><t>a_x000D__xD83D__xdea7__xFFFD_</t></is>`, value: `a\r` + "\U0001F6A7\uFFFD"},
		"first half":  {cell: ` t="inlineStr"><is><t>_xD83D_ _xDEA7_</t></is>`, cause: "half of a character"},
		"swapped":     {cell: ` t="str"><f>A1</f><v>_xDEA7__xD83D_</v>`, cause: "half of a character"},
	} {
		var style int
		file := editBook(t, exportOf(t, exporter.XLSX, "old"), func(book *excelize.File, _ string) (err error) {
			style, err = book.NewStyle(&c.format)
			return err
		})
		file = editSheet(t, file, func(sheet string) string {
			return regexp.MustCompile(`<c r="F2".*?</c>`).ReplaceAllString(sheet, fmt.Sprintf(`<c r="F2" s="%d"%s</c>`, style, c.cell))
		})
		m := newMemory()
		o := m.load(file, Mapping{})
		if c.cause != "" && o.rejects != "" {
			o = m.load(o.rejects, Mapping{}) // nobody has mended it
		}
		if c.cause == "" && !strings.HasSuffix(m.String(), ` a="`+c.value+`"`) || c.cause != "" && (len(m.records) > 0 || !strings.Contains(fmt.Sprint(o.reasons), c.cause)) {
			t.Errorf("%s: %v %q\n%s", name, o.err, o.reasons, m)
		}
	}
}

// A limit on the size of files, which needs a process of its own, stands in for a temporary folder that fills.
func TestAWorkbookThatCannotBeUnpackedWritesNothing(t *testing.T) {
	if os.Getenv("LIMITED") == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), "LIMITED=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	file := editBook(t, exportOf(t, exporter.XLSX, "1", "2"), func(book *excelize.File, sheet string) error {
		return book.SetCellStr(sheet, "F3", strings.Repeat("a long report ", 100))
	})
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1000, Max: 1000}); err != nil {
		t.Fatal(err)
	}
	m := newMemory()
	if o := m.load(file, Mapping{}); !errors.Is(o.err, syscall.EFBIG) || len(m.records) > 0 {
		t.Errorf("%v\n%s", o.err, m)
	}
}

func TestLibreOfficeSavesAWorkbookUnchanged(t *testing.T) {
	longtest.Only(t)
	if _, err := exec.LookPath("soffice"); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	file := exportOf(t, exporter.XLSX, "tile_x12_y7.jpg", "offset_x1_mm", "_x00d_", "_x5F_x41_", "_x000D_", "a\r\nb", "\x01\t", "two\nlines", " 02134 ", "=1+1", "=#UNREAD x",
		"'s", "1e5", "2027-03-12", "true", "12345678901234567890", "<Łódź & 😀>")
	err := os.WriteFile(filepath.Join(dir, "export.xlsx"), []byte(file), 0o600)
	office := exec.CommandContext(t.Context(), "soffice", "-env:UserInstallation=file://"+dir+"/settings", "--headless", "--convert-to", "xlsx", "--outdir", "saved", "export.xlsx")
	office.Dir = dir
	output, failure := office.CombinedOutput()
	saved, unread := os.ReadFile(filepath.Join(dir, "saved", "export.xlsx"))
	if err := errors.Join(err, failure, unread); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	m, want := newMemory(), newMemory()
	want.load(file, Mapping{})
	if o := m.load(string(saved), Mapping{}); o.err != nil || o.reasons != nil || m.String() != want.String() {
		t.Errorf("%v %q\n%s", o.err, o.reasons, m)
	}
}
