package importer

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// editBook returns a workbook as it is saved after an edit.
func editBook(t *testing.T, file string, edit func(book *excelize.File, sheet string) error) string {
	t.Helper()
	var saved strings.Builder
	book, err := excelize.OpenReader(strings.NewReader(file))
	if err == nil {
		err = edit(book, book.GetSheetName(0))
	}
	if err == nil {
		err = book.Write(&saved)
	}
	if err != nil {
		t.Fatal(err)
	}
	return saved.String()
}

func TestAWorkbookHoldsValuesAsText(t *testing.T) {
	plain := []string{"02134", "1e5", "4.10", "12345678901234567890", "2027-03-12 14:30:15.250", "true", "=1+1", "+49 30", "'s-Gravenweg", " two\nlines ", "<Łódź & 😀>"}
	values := append(plain, "a\r\nb", "\x00\t\x1f", "_x000D_", "_x005F_x0041_", `'"quoted"`, "'=", "\uffff", "", strings.Repeat("ü", excelize.TotalCellChars))
	file := editBook(t, exportOf(t, exporter.XLSX, values...), func(book *excelize.File, sheet string) error {
		for i, want := range plain {
			cell := fmt.Sprint("F", 2+i)
			text, _ := book.GetCellValue(sheet, cell, excelize.Options{RawCellValue: true})
			kind, _ := book.GetCellType(sheet, cell)
			id, _ := book.GetCellStyle(sheet, cell)
			if style, err := book.GetStyle(id); err != nil || text != want || kind != excelize.CellTypeInlineString || style.NumFmt != 49 {
				t.Errorf("%q is %q, of type %v and style %+v: %v", want, text, kind, style, err)
			}
		}
		_, err := book.NewSheet("notes")
		return err
	})
	m, want := newMemory(), newMemory()
	want.load(exportOf(t, exporter.Lines, values...), Mapping{})
	if o := m.load(file, Mapping{}); o.err != nil || len(m.records) != len(values) || m.String() != want.String() || o.rejects != "" {
		t.Errorf("%v %q\n%.2000s", o.err, o.reasons, m)
	}
}

func TestAWorkbooksRejectsAreAWorkbook(t *testing.T) {
	file := editBook(t, exportOf(t, exporter.XLSX, "two\nlines", "+007"), func(book *excelize.File, sheet string) error { return book.SetCellStr(sheet, "A3", "") })
	m := newMemory()
	o := m.load(file, Mapping{})
	if o.err != nil || len(o.reasons) != 1 || !strings.HasPrefix(o.reasons[0], "line 3:") {
		t.Fatalf("%v %q", o.err, o.reasons)
	}
	o = m.load(editBook(t, o.rejects, func(book *excelize.File, sheet string) error { return book.SetCellStr(sheet, "B2", "r") }), Mapping{})
	if !strings.HasSuffix(m.String(), `r/t//1 a="+007"`) {
		t.Errorf("%v %q\n%s", o.err, o.reasons, m)
	}
}

func TestWhatAWorkbookCannotHoldIsRefused(t *testing.T) {
	file := exportOf(t, exporter.XLSX, "1")
	for cause, file := range map[string]string{
		"not an export": editBook(t, file, func(book *excelize.File, sheet string) error { return book.RemoveRow(sheet, 1) }),
		"zip archive":   file[:len(file)/2],
		"all exports": editBook(t, file, func(book *excelize.File, _ string) error {
			copied, _ := book.NewSheet("copy")
			return book.CopySheet(0, copied)
		}),
	} {
		if m := newMemory(); !strings.Contains(fmt.Sprint(m.load(file, Mapping{}).err), cause) || len(m.records) > 0 {
			t.Errorf("no refusal says %q", cause)
		}
	}
	long := record.MakeBody([]*pb.Field{{Name: "a", Value: quoted(strings.Repeat("😀", excelize.TotalCellChars/2+1))}})
	_, err := exporter.Write(io.Discard, func(visit func(record.Table, record.Record) error) error {
		return visit(record.Table{Region: "r", Type: "t"}, record.Record{Key: record.MakeKey("", "P-1"), Body: long})
	}, exporter.Options{Format: exporter.XLSX})
	if !strings.Contains(fmt.Sprint(err), `"P-1" has a longer value`) {
		t.Errorf("a value that no cell holds gave %v", err)
	}
}
