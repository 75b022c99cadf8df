package decide

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// WritesNothing reports whether the upload's token has no write scope, and hands nothing in.
func (u *Upload) WritesNothing() bool { return !u.Upload.Surrender && len(u.WriteScopes) == 0 }

// Files returns the references to attachments in the edits that may apply, or that the office is to review.
// It leaves out the rejected edits of a token that WritesNothing, which must not be able to add rows to the catalog without bound.
func (u *Upload) Files() []*pb.FileUse { return u.files(!u.WritesNothing()) }

// AllFiles is Files with those too.
func (u *Upload) AllFiles() []*pb.FileUse { return u.files(true) }

func (u *Upload) files(reviewed bool) (uses []*pb.FileUse) {
	for i := range u.edits {
		if u.decoded != nil && !u.decoded.MayNameFiles(i) {
			continue
		}
		e := u.whole(i)
		if u.rejections[i] != nil && (!reviewed || record.Validate(e) != nil) {
			continue
		}
		use := func(hash, field string) {
			uses = append(uses, &pb.FileUse{Hash: hash, Region: u.Upload.Region, Type: e.Type, Id: e.Id})
			if u.machine() == request.Connector {
				uses[len(uses)-1].Column = field
			}
			if composed := e.Import.GetComposedId(); composed != "" { // the row may join the record of that spelling
				uses = append(uses, &pb.FileUse{Hash: hash, Region: u.Upload.Region, Type: e.Type, Id: composed})
			}
		}
		if body := u.prepared[i].body; record.MayNameFiles(body) {
			for f := range body.Fields() {
				for hash := range record.FilesIn(f.Kind, f.Value) {
					use(hash, string(f.Name))
				}
			}
		}
		for _, f := range append(slices.Clip(e.Fields), e.Overwrote.GetLost()...) {
			if record.MayNameFiles(f.Value) {
				for hash := range record.FilesIn(f.Kind, f.Value) {
					use(hash, f.Name)
				}
			}
		}
	}
	return uses
}

// Computes reports whether the connector to PostgreSQL gives a field of a table's type by an expression.
func (b *Batch) Computes(t record.Table, field string) bool {
	return b.leader.Rules != nil && b.leader.Rules(t).Computes(field)
}

// DroppedRows starts the rows that say when a record stopped naming files. Who could read them until then may name them again.
const DroppedRows = "files/d/"

func droppedRowsOf(t record.Table, id string) string {
	return DroppedRows + t.Region + "\x00" + t.Type + "\x00" + id + "\x00"
}

// HashedID stands for an id in the rows about files that outlive its record. It starts with a byte that no id has.
func HashedID(id string) string {
	if IsHashedID(id) {
		return id
	}
	sum := sha256.Sum256([]byte(id))
	return "\x00" + hex.EncodeToString(sum[:16])
}

// IsHashedID reports whether HashedID has made this.
func IsHashedID(id string) bool { return strings.HasPrefix(id, "\x00") }

// HashedDroppedRow takes the rest of a name under DroppedRows, and returns it with its id hashed.
func HashedDroppedRow(name string) string {
	region, rest, _ := strings.Cut(name, "\x00")
	typ, rest, _ := strings.Cut(rest, "\x00")
	end := strings.LastIndexByte(rest, 0)
	return droppedRowsOf(record.Table{Region: region, Type: typ}, HashedID(rest[:end]))[len(DroppedRows):] + rest[end+1:]
}

// shortHash keeps the row of a record that held nothing but references much smaller than the record.
func shortHash(hash string) uint64 {
	n, _ := strconv.ParseUint(hash[:16], 16, 64) // a reference's hash has been checked
	return n
}

// noteDropped adds a row if a change takes references out of a record.
func (r *run) noteDropped(t record.Table, id string, before, after record.Body) {
	if record.MayNameFiles(before) {
		r.setDropped(t, id, before.Files(), after.Files())
	}
}

// noteDroppedFields does so for the fields of a conflict or a refused edit that is deleted.
func (b *Batch) noteDroppedFields(t record.Table, id string, fields []*pb.Field) {
	var hashes []string
	for _, f := range fields {
		hashes = slices.AppendSeq(hashes, record.FilesIn(f.Kind, f.Value))
	}
	b.setDropped(t, id, slices.Values(hashes), slices.Values([]string(nil)))
}

func (b *Batch) setDropped(t record.Table, id string, before, after iter.Seq[string]) {
	passed, row := map[string]bool{}, &pb.DroppedFiles{TimeMs: b.Now.UnixMilli()}
	for hash := range after {
		passed[hash] = true
	}
	for hash := range before {
		if !passed[hash] {
			passed[hash], row.Hashes = true, append(row.Hashes, shortHash(hash))
		}
	}
	if len(row.Hashes) > 0 {
		// One commit may drop a file from a record and from its conflict, so the name covers every hash.
		b.Entry.SetRow(fmt.Sprintf("%s%016x%016x", droppedRowsOf(t, HashedID(id)), row.TimeMs, xxhash.Sum64(fmt.Append(nil, row.Hashes))), row)
	}
}

// DropConflict deletes a conflict that has been resolved. Its job must be alone.
func (b *Batch) DropConflict(region string, id store.ConflictID) error {
	c, err := b.Shard.Conflict(region, id)
	b.noteDroppedFields(record.Table{Region: region, Type: c.GetType()}, c.GetRecord(), c.GetLost())
	b.Entry.DeleteConflict(region, id)
	return err
}

// LastDropped returns when a record last stopped naming a file, or 0.
func LastDropped(shard *store.Shard, use *pb.FileUse) (ms int64, _ error) {
	for _, id := range slices.Compact([]string{use.Id, HashedID(use.Id)}) {
		err := shard.Rows(droppedRowsOf(record.Table{Region: use.Region, Type: use.Type}, id), "", func(_ string, value []byte) error {
			var row pb.DroppedFiles
			err := proto.Unmarshal(value, &row)
			if slices.Contains(row.Hashes, shortHash(use.Hash)) {
				ms = max(ms, row.TimeMs)
			}
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return ms, nil
}
