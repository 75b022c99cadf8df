// Package exporter writes records as CSV, XLSX, JSON Lines or GeoJSON, so that importing the file gives the same records, byte for byte.
package exporter

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/bulk/workbook"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
)

// The formats of an export.
const (
	CSV     = "csv"
	XLSX    = "xlsx"
	Lines   = "jsonl"
	GeoJSON = "geojson"
)

// FormatOf returns the format that a file's name suggests. Options.Check refuses those that cannot be written.
func FormatOf(name string) string {
	switch extension := filepath.Ext(strings.TrimSuffix(strings.ToLower(name), ".gz")); extension {
	case ".csv", ".geojson", ".tsv", ".xls", ".xlsx", ".ods", ".parquet", ".shp", ".gpkg", ".kml", ".xml", ".zip":
		return extension[1:]
	}
	return Lines
}

// Options describe an export.
type Options struct {
	Format string
	// Latitude and Longitude name the fields that give a feature its point, if the record has no geometry.
	Latitude, Longitude string
}

// Check refuses options that Write cannot follow.
func (o Options) Check() error {
	if !slices.Contains([]string{CSV, XLSX, Lines, GeoJSON}, o.Format) {
		return fmt.Errorf("there is no format %q: --format must be %s, %s, %s or %s", o.Format, CSV, XLSX, Lines, GeoJSON)
	}
	if (o.Latitude == "") != (o.Longitude == "") || o.Latitude != "" && o.Format != GeoJSON {
		return fmt.Errorf("--lat and --lon go together, with --format %s", GeoJSON)
	}
	return nil
}

// Walk visits records. Each call must visit the same ones, since it takes one walk to learn the fields' names.
type Walk func(visit func(record.Table, record.Record) error) error

// Summary says what an export holds.
type Summary struct {
	Records         int64
	WithoutGeometry int64 // features
	Shortfall       error // why the file, though whole, lacks points that were asked for
}

// Write writes the records.
func Write(w io.Writer, walk Walk, options Options) (summary Summary, err error) {
	if options.Format == XLSX {
		book := workbook.NewWriter(w)
		summary, err = Write(book, walk, Options{Format: CSV})
		return summary, book.Close(err)
	}
	out := bufio.NewWriterSize(w, 256<<10)
	switch options.Format {
	case CSV:
		summary.Records, err = writeCSV(out, walk)
	case Lines:
		summary.Records, err = writeBatches(out, walk, renderLines)
	case GeoJSON:
		summary, err = writeGeoJSON(out, walk, options)
	default:
		err = options.Check()
	}
	if err != nil {
		return Summary{}, err
	}
	return summary, out.Flush()
}

// leadingColumns come before a record's fields.
var leadingColumns = slices.Concat(flat.Identity, []string{flat.Exported})

func leadingCells(t record.Table, r record.Record) [5]string {
	return [5]string{t.Region, t.Type, r.Key.ID(), r.Key.Place(), flat.StampCell(t, r)}
}

func renderLines(text *bytes.Buffer, rows []row) {
	for _, r := range rows {
		text.Write(append(appendMembers(text.AvailableBuffer(), r.Table, r.Record, false), "}\n"...))
	}
}

func appendString(dst []byte, text string) []byte {
	dst, _ = jsontext.AppendQuote(dst, text) // names are UTF-8
	return dst
}

// appendMembers opens an object with the record's identity, baseline and fields.
func appendMembers(dst []byte, t record.Table, r record.Record, withoutGeometry bool) []byte {
	for i, text := range leadingCells(t, r) {
		dst = appendString(append(appendString(append(dst, "{,,,,"[i]), leadingColumns[i]), ':'), text)
	}
	for f := range r.Body.Fields() {
		if name, value := flat.Member(f); name != flat.Geometry || !withoutGeometry {
			dst = append(append(appendString(append(dst, ','), name), ':'), value...)
		}
	}
	return dst
}
