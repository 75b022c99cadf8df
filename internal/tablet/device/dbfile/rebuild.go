package dbfile

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// A repair leaves a table in the file, so that its owner learns of it, and can deal with it in one transaction.
const repairTable = "repaired"

// Anything stands among the Losses for rows of any table.
const Anything = "*"

// Deleted names, among the Losses, a row that is back although it seems to have been deleted behind the damage in the log.
func Deleted(table string, rowid int64) string { return fmt.Sprint(table, " ", rowid) }

// Losses reports whether the file has been repaired since EndRepair, and names the tables that have lost rows.
func Losses(conn *sqlite3.Conn) (repaired bool, tables []string, err error) {
	err = query(conn, "SELECT 1 FROM sqlite_schema WHERE name = '"+repairTable+"'", func(*sqlite3.Stmt) { repaired = true })
	if repaired && err == nil {
		err = query(conn, "SELECT lost FROM "+repairTable, func(r *sqlite3.Stmt) { tables = append(tables, r.ColumnText(0)) })
	}
	return repaired, tables, err
}

// EndRepair is a statement for the transaction that makes a repaired file consistent.
const EndRepair = "DROP TABLE " + repairTable

var errFlaky = errors.New("the disk fails some reads, and then others")

// rebuild leaves a complete new file beside the old one, which it only reads.
func (f File) rebuild() error {
	err := f.build(nil)
	for attempt := 1; attempt < 3 && errors.Is(err, errFlaky); attempt++ {
		err = f.build(nil)
	}
	if errors.Is(err, errRoomForEssentials) {
		err = f.build(f.Essential)
	}
	return err
}

var errRoomForEssentials = errors.New("the disk has no room for a whole copy")

// build copies the rows that meet their table's condition.
func (f File) build(conditions map[string]string) error {
	im, err := f.openImage()
	if im == nil {
		return cmp.Or(err, errFlaky)
	}
	defer im.Close()
	fresh := f.at(buildingSuffix)
	if err := errors.Join(remove(fresh.Path, "-journal", ""), CreatePrivate(fresh.Path)); err != nil {
		return err
	}
	conn, err := fresh.Connect()
	if err != nil {
		return err
	}
	c := &copier{to: conn, conditions: conditions}
	err = cmp.Or(f.fill(c, im), Disconnect(conn))
	switch {
	case IsFull(err) && conditions == nil && (f.damaged(im) || len(c.lost) > 0):
		return errRoomForEssentials
	case err != nil:
		return err
	case im.main.recovered() || im.logFile.recovered():
		return errFlaky
	}
	_ = im.Close()
	err = os.Rename(fresh.Path, f.Path+builtSuffix)
	if c.unreadable && err == nil { // someone may yet get something out of it
		_ = os.Rename(f.Path+logSuffix, f.Path+unreadableSuffix+logSuffix) // there may be none
		err = os.Rename(f.Path, f.Path+unreadableSuffix)
	}
	return errors.Join(err, jsonfile.SyncDir(filepath.Dir(f.Path)))
}

func (f File) fill(c *copier, im *image) (err error) {
	defer Catch(&err)
	old, s, err := f.findTables(im, im.log.whole)
	c.unreadable = errors.Is(err, errNoSchema)
	if err != nil && !c.unreadable {
		return err
	}
	defer old.end()
	if err := errors.Join(f.Tune(c.to), c.to.Exec("PRAGMA journal_mode = OFF; PRAGMA fullfsync = ON; PRAGMA cache_size = -16384; BEGIN")); err != nil {
		return err
	}
	// Everything is made before any row is copied. A new root displaces a page, and SQLite then reads the place that it has left:
	// a hole, if the cache has spilled past it, which fails its checksum once it is decrypted.
	var tables []object
	for _, o := range s.Objects {
		if o.Kind == "table" && !slices.Contains(f.Derived, o.Name) {
			tables = append(tables, o)
		}
		if o.Name != sequenceTable {
			if err := c.to.Exec(o.SQL); err != nil {
				return err
			}
		}
	}
	for _, table := range tables {
		if err := c.copyTable(old.conn, s, table); err != nil {
			return err
		}
	}
	if im.log.damaged || c.unreadable {
		c.lost = append(c.lost, Anything)
		if err := f.rescue(c, im, tables); err != nil {
			return err
		}
	}
	script := fmt.Sprintf("PRAGMA application_id = %d; PRAGMA user_version = %d;", f.ApplicationID, s.Version)
	if f.damaged(im) || len(c.lost) > 0 {
		script += "CREATE TABLE IF NOT EXISTS " + repairTable + " (lost TEXT NOT NULL);"
	}
	for _, table := range c.lost {
		script += "INSERT INTO " + repairTable + " VALUES (" + sqlite3.Quote(table) + ");"
	}
	return c.to.Exec(script + "COMMIT")
}

// rescue adds the owner's new rows that lie behind the damage in the log. The rest of the database stays as of the last commit
// before it, since a mix of older and newer pages would be no state that it ever had.
func (f File) rescue(c *copier, im *image, tables []object) error {
	later, s, err := f.findTables(im, im.log.last)
	if errors.Is(err, errNoSchema) {
		return nil
	} else if err != nil {
		return err
	}
	defer later.end()
	for _, table := range s.Objects {
		unchanged := slices.ContainsFunc(tables, func(o object) bool { return o.SQL == table.SQL })
		if unchanged && slices.Contains(f.OwnWork, table.Name) {
			if err := c.noteDeleted(later.conn, table.Name); err != nil {
				return err
			}
		}
		if unchanged && (table.Name == sequenceTable || slices.Contains(f.OwnWork, table.Name)) {
			if err := c.copyTable(later.conn, s, table); err != nil {
				return err
			}
		}
	}
	return nil
}
