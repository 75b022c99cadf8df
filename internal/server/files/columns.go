package files

import (
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// columnRows go on with a hash, a table and the key of a field under which a row from PostgreSQL, or a request's edit, has had the file there.
const columnRows = "files/o/"

func noteColumn(b *decide.Batch, use *pb.FileUse) {
	if use.Column == "" {
		return
	}
	name := columnRows + use.Hash + tableKey(use.Region, use.Type)
	b.Entry.SetRow(name+writerKey(use.Column), new(emptypb.Empty))
	// An expression may hide a part of its column, or take another, so it counts as a second one.
	if b.Computes(record.Table{Region: use.Region, Type: use.Type}, use.Column) {
		b.Entry.SetRow(name, new(emptypb.Empty))
	}
}

// inOneColumn returns the keys of the type's tables that have had the file, if all have had it in one column and no other.
// None of them can then have it in a column that is hidden from another.
func inOneColumn(rows *store.Shard, hash, typ string) (map[string]bool, error) {
	names, err := rowsUnder(rows, columnRows+hash, "", allRows)
	tables, columns := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		if table, column := parseTableKey(name); table.Type == typ {
			tables[tableKey(table.Region, typ)], columns[column] = true, true
		}
	}
	if err != nil || len(columns) != 1 {
		return nil, err
	}
	return tables, nil
}
