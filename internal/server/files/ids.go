package files

import (
	"context"
	"errors"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A reference's row lasts for the grace, but a deleted record's id must leave with the log. So the collector renames the row,
// with a hash in place of the id. Whoever has the id still finds it, and writing the reference again undoes that.

// referenceRow reads a reference's row under either name.
func referenceRow(rows *store.Shard, hash, table, id string, row *pb.FileTime) (bool, error) {
	found, err := rows.Row(referenceRows+hash+table+id, row)
	if found || err != nil || id == "" || decide.IsHashedID(id) {
		return found, err
	}
	return rows.Row(referenceRows+hash+table+decide.HashedID(id), row)
}

// hashedName returns the name that a reference's row gets once its record is gone.
func hashedName(use *pb.FileUse) string {
	return referenceRows + use.Hash + tableKey(use.Region, use.Type) + decide.HashedID(use.Id)
}

// searchIDs gives the uses that have hashed ids the ids of their records, where those exist. It reads all ids of their tables.
func searchIDs(ctx context.Context, rows *store.Shard, uses []*pb.FileUse) error {
	sought := map[record.Table]map[string][]*pb.FileUse{}
	for _, use := range uses {
		if table := (record.Table{Region: use.Region, Type: use.Type}); decide.IsHashedID(use.Id) {
			if sought[table] == nil {
				sought[table] = map[string][]*pb.FileUse{}
			}
			sought[table][use.Id] = append(sought[table][use.Id], use)
		}
	}
	var err error
	for table, byHash := range sought {
		err = errors.Join(err, rows.EachID(table, func(id string) error {
			for _, use := range byHash[decide.HashedID(id)] {
				use.Id = id
			}
			return ctx.Err()
		}))
	}
	return err
}

// hashDroppedRows renames those that an earlier release has written.
func hashDroppedRows(ctx context.Context, local *route.Local) error {
	hasID := func(name string) (bool, error) { return decide.HashedDroppedRow(name) != name, nil }
	return prune(ctx, local, decide.DroppedRows, hasID, func(b *decide.Batch, name string) error {
		row := new(pb.DroppedFiles)
		found, err := b.Shard.Row(decide.DroppedRows+name, row)
		if found {
			b.Entry.SetRow(decide.DroppedRows+decide.HashedDroppedRow(name), row)
		}
		return err
	})
}
