package exporter

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

const manyRecords = 3 * mostBatches * batchRows

// numbered visits records of many sizes in one buffer, counts them, and ends with an error. Only the last has a number as its value.
func numbered(visited *int, end error) Walk {
	return func(visit func(record.Table, record.Record) error) error {
		var body record.Body
		for i := range manyRecords {
			value := fmt.Appendf(nil, `"%d%s"`, i, strings.Repeat(".", i%1000*(i/1000%2*4)))
			if i == manyRecords-1 {
				value = []byte("7")
			}
			body, *visited = append(body[:0], record.MakeBody([]*pb.Field{{Name: "n", Value: value}})...), i+1
			if err := visit(record.Table{Region: "r", Type: "t"}, record.Record{Key: record.MakeKey("", fmt.Sprint(i)), Body: body}); err != nil {
				return err
			}
		}
		return end
	}
}

func TestManyBatchesKeepTheirOrderAndColumns(t *testing.T) {
	var file strings.Builder
	summary, err := Write(&file, numbered(new(int), nil), Options{Format: CSV})
	if err != nil || summary.Records != manyRecords {
		t.Fatal(summary, err)
	}
	rows, err := csv.NewReader(strings.NewReader(file.String())).ReadAll()
	if err != nil || len(rows) != 1+manyRecords || !slices.Equal(rows[0][5:], []string{"n", "n:json"}) {
		t.Fatalf("%d rows: %v", len(rows), err)
	}
	for i, cells := range rows[1:] {
		want := []string{fmt.Sprint(i), fmt.Sprint(i), ""}
		if i == manyRecords-1 {
			want[1], want[2] = "", "7"
		}
		if got := []string{cells[2], strings.TrimRight(cells[5], "."), cells[6]}; !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestAFailureEndsAnExport(t *testing.T) {
	failure := errors.New("failure")
	for _, format := range []string{CSV, Lines} {
		if _, err := Write(io.Discard, numbered(new(int), failure), Options{Format: format}); !errors.Is(err, failure) {
			t.Errorf("%s, when the walk fails: %v", format, err)
		}
		visited := 0
		reader, broken := io.Pipe()
		go func() {
			_, _ = io.CopyN(io.Discard, reader, 1000) // more than the header
			reader.CloseWithError(failure)
		}()
		if _, err := Write(broken, numbered(&visited, nil), Options{Format: format}); !errors.Is(err, failure) || visited == manyRecords {
			t.Errorf("%s, when the file fails: %v after %d records", format, err, visited)
		}
	}
}
