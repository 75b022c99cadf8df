package files

import (
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// columnRows go on with a hash, a table and the key of a field under which a row from PostgreSQL, or a request's edit, has had the file there.
const columnRows = "files/o/"

// noteColumn counts a second one for an expression, which may hide a part of its column or take another, and for a file that is revived.
func noteColumn(b *decide.Batch, use *pb.FileUse, revived bool) {
	name := columnRows + use.Hash + tableKey(use.Region, use.Type)
	if use.Column != "" {
		b.Entry.SetRow(name+writerKey(use.Column), new(emptypb.Empty))
	}
	if revived || use.Column != "" && b.Computes(record.Table{Region: use.Region, Type: use.Type}, use.Column) {
		b.Entry.SetRow(name, new(emptypb.Empty))
	}
}

// revives reports whether a request names a file without a right, for a row that has had it and no longer does.
// Only that request can bring it back, so the row's earlier records must not vouch for it.
func (c *accessCheck) revives(rows *store.Shard, use *pb.FileUse, earned entitlement) (removed bool, _ error) {
	if earned.counts || !request.InRegion(use.Region) || use.Type == request.Type {
		return false, nil
	}
	tables, err := newAccessCheck(c.inquiry, &pb.FileClaim{Reads: []string{auth.Everything}}).readableTables(rows, use.Hash)
	for _, table := range tables {
		if name, _ := parseTableKey(table.key); name.Type == use.Type && !request.InRegion(name.Region) {
			past, _ := c.historyOf(use.Hash + table.key + use.Id)
			if past.named {
				return false, err
			}
			removed = removed || past.droppedMS != 0
		}
	}
	return removed, err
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
