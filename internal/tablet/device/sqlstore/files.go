package sqlstore

import (
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// FileUse is an attachment that one of the device's own edits names.
type FileUse struct {
	Hash, Author string
	Table        record.Table
	Saved        bool
	Offered      bool // it is saved, but is being offered to a restored cluster
}

// Files returns the hashes of the attachments that an edit names.
func (e Edit) Files() (hashes []string) {
	for _, f := range e.Fields {
		if record.MayNameFiles(f.Value) {
			for hash := range record.FilesIn(f.Kind, f.Value) {
				hashes = append(hashes, hash)
			}
		}
	}
	return hashes
}

// FileUses lists what the problems, the hand-ins and the late patches name, and the edits: unsaved, or saved and still retained. An author may be unknown, and so empty.
func (s *Store) FileUses() (uses []FileUse, err error) {
	const naming = `SELECT nullif(author, ?), saved, edit, offered, region FROM (
		SELECT author, position IS NOT NULL AS saved, edit, ` + isUndecided + ` AS offered, region FROM edits CROSS JOIN edit_values USING (number)
		UNION ALL SELECT author, 0, edit, 0, region FROM problems UNION ALL SELECT author, 0, edit, 0, region FROM late
		UNION ALL SELECT author, 1, edit, 0, region FROM shelf WHERE behind)
		WHERE instr(edit, CAST('"$file"' AS BLOB))`
	add := func(r row, e *pb.Edit) {
		edit := Edit{Region: r.ColumnText(4), Edit: e}
		for _, hash := range edit.Files() {
			uses = append(uses, FileUse{hash, r.ColumnText(0), edit.table(), r.ColumnBool(1), r.ColumnBool(1) && r.ColumnBool(3)})
		}
	}
	err = s.read(func(t *tx) {
		for r := range t.rows(naming, Undecided) {
			e := new(pb.Edit)
			r.message(2, e)
			add(r, e)
		}
		for r := range t.rows(`SELECT author, retained, edits, 0, region FROM hand_ins WHERE instr(edits, CAST('"$file"' AS BLOB))`) {
			list := new(pb.EditList)
			_ = decode(r.ColumnRawBlob(2), list) // a damaged one is never handed in
			for _, e := range list.Edits {
				add(r, e)
			}
		}
	})
	return uses, err
}

// SavedWithFile passes to visit a few records that name a file as the server has them, even if unsaved edits hide or move them.
func (s *Store) SavedWithFile(hash string, visit func(table record.Table, id string)) error {
	const query = `SELECT DISTINCT region, type, id FROM stored INDEXED BY stored_with_files
		WHERE with_files AND layer < 2 AND instr(body, CAST(? AS BLOB)) LIMIT 8`
	return s.read(func(t *tx) {
		for r := range t.rows(query, hash) {
			visit(record.Table{Region: r.ColumnText(0), Type: r.ColumnText(1)}, r.ColumnText(2))
		}
	})
}

// NamedOutOfSight reports whether a file is named in a table that the user who reads may not.
func (s *Store) NamedOutOfSight(hash string) (named bool, err error) {
	const query = `SELECT 1 FROM stored INDEXED BY stored_with_files WHERE region = ? AND type = ? AND with_files AND instr(body, CAST(? AS BLOB))`
	err = s.read(func(t *tx) {
		for r := range t.rows(shownTables) {
			if table := r.table(0); !named && !t.Sight().Covers(table) {
				named = t.number(query, table, hash) == 1
			}
		}
	})
	return named, err
}
