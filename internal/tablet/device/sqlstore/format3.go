package sqlstore

import (
	"fmt"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
)

// A migration is one of the differences between formats 2 and 3. Any of its parts may be missing.
type migration struct {
	copySchema  string    // statements that bring what schema.sql makes up to date
	queueSchema string    // the same for queue.sql. A store of format 1 skips them, since it gets those tables anew
	mend        func(*tx) // runs once all tables have today's shape, with the needs and groups loaded
}

func migrations() []migration {
	return []migration{
		{copySchema: `CREATE TABLE departed (region TEXT, type TEXT, id TEXT, epoch INTEGER NOT NULL, position INTEGER NOT NULL, PRIMARY KEY (region, type, id)) WITHOUT ROWID`},
		{queueSchema: `CREATE TABLE bases (
  region TEXT, type TEXT, id TEXT,
  key BLOB NOT NULL, body BLOB NOT NULL, epoch INTEGER NOT NULL, position INTEGER NOT NULL,
  doubted INTEGER NOT NULL, includes INTEGER NOT NULL, left_out INTEGER NOT NULL,
  PRIMARY KEY (region, type, id)
)`, mend: (*tx).mendDoubts},
		{queueSchema: `CREATE TABLE vacated (
  number INTEGER, upload INTEGER, call INTEGER NOT NULL,
  applied INTEGER NOT NULL DEFAULT 0,
  inherited INTEGER NOT NULL DEFAULT 0,
  PRIMARY KEY (number, upload)
) WITHOUT ROWID;
CREATE INDEX vacated_by_upload ON vacated (upload)`, mend: (*tx).mendVacated},
		{queueSchema: `CREATE TABLE handing_in (number INTEGER PRIMARY KEY, parked INTEGER NOT NULL, outcome BLOB NOT NULL)`},
		{queueSchema: `ALTER TABLE edit_values ADD overwritten INTEGER`},
		{queueSchema: `ALTER TABLE edit_values ADD tail INTEGER NOT NULL DEFAULT 255;
ALTER TABLE problems ADD tail INTEGER NOT NULL DEFAULT 255`, mend: (*tx).writeTails},
		{queueSchema: `CREATE TABLE late (
  number INTEGER PRIMARY KEY AUTOINCREMENT, handle INTEGER NOT NULL, next INTEGER NOT NULL, author TEXT NOT NULL, time_ms INTEGER NOT NULL,
  region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  complete INTEGER NOT NULL DEFAULT 0, ended INTEGER NOT NULL DEFAULT 0, doomed INTEGER NOT NULL DEFAULT 0, queued INTEGER NOT NULL DEFAULT 0,
  edit BLOB NOT NULL, tail INTEGER NOT NULL DEFAULT 255
);
CREATE INDEX late_by_id ON late (type, id)`},
		{mend: (*tx).reindexLongNumbers},
		{mend: (*tx).mendRebuilt},
		{mend: (*tx).mendUnsent},
		{mend: (*tx).mendOverwrites},
		{mend: (*tx).mendArrivedMoves},
		{mend: (*tx).mendClaims},
		{mend: (*tx).mendFollowed},
	}
}

// migrate turns a store of an earlier format into one of today's.
func (t *tx) migrate(version int64) {
	for _, m := range migrations() {
		t.script(m.copySchema)
		if version == 2 {
			t.script(m.queueSchema)
		}
	}
	if version == 1 {
		t.migrateFormat1()
	}
	// The mends read edits, and come before the rest of a repair.
	repaired, _, err := dbfile.Losses(t.conn)
	t.fail(err)
	if repaired {
		t.dropUndecodable("edit_values", "edit", "asked")
	}
	t.setting("user", &t.user)
	for _, m := range migrations() {
		if m.mend != nil {
			t.loadOverlayState()
			m.mend(t)
		}
	}
	t.script(fmt.Sprint("PRAGMA user_version = ", format))
}

// script runs any number of statements.
func (t *tx) script(statements string) {
	if t.err == nil {
		t.fail(t.conn.Exec(statements))
	}
}

// loadOverlayState is for a transaction that runs before the store has loaded its needs and groups.
func (t *tx) loadOverlayState() {
	held := map[record.Table]device.Groups{}
	for _, table := range t.tables() {
		held[table.Name] = table.Groups
	}
	t.overlayState = overlayState{byTable(t.loadNeeds()), func(table record.Table) device.Groups { return held[table] }}
}
