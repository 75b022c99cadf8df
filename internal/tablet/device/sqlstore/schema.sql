-- The tables that format 2 shares with format 1; queue.sql has the rest.
-- Keys and the ends of ranges are blobs, so that they sort as bytes. x'ff' is above every key.

CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID;

-- A need of a whole table has one row with no bounds.
CREATE TABLE needs (rank INTEGER PRIMARY KEY, region TEXT NOT NULL, type TEXT NOT NULL, low BLOB, high BLOB);

CREATE TABLE groups (
  region TEXT, type TEXT, low BLOB, high BLOB NOT NULL, description TEXT NOT NULL,
  PRIMARY KEY (region, type, low)
) WITHOUT ROWID;

CREATE TABLE dictionaries (region TEXT, type TEXT, number INTEGER, content BLOB NOT NULL, PRIMARY KEY (region, type, number));

CREATE TABLE stages (
  region TEXT, type TEXT, number INTEGER, low BLOB NOT NULL, high BLOB NOT NULL, description TEXT NOT NULL, partial INTEGER NOT NULL,
  PRIMARY KEY (region, type, number)
) WITHOUT ROWID;

CREATE TABLE staged (region TEXT, type TEXT, number INTEGER, start INTEGER, content BLOB NOT NULL, PRIMARY KEY (region, type, number, start));

-- The copy, and above it the overlay: what pending edits make of a record. Of the rows with one id, at most one is shown, if it is needed.
-- Both live in one table so that one index on a field serves the app's queries.
CREATE TABLE stored (
  region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL, key BLOB NOT NULL,
  layer INTEGER NOT NULL, -- -1: departed; 0: the copy; 1: overlay, all of it acknowledged; 2: overlay with an edit that is not
  shown INTEGER NOT NULL,
  tangled INTEGER NOT NULL, -- the id has edits, has departed, or lies in two groups at different positions
  body BLOB NOT NULL
);
CREATE UNIQUE INDEX stored_by_key ON stored (region, type, key, layer);
CREATE INDEX stored_by_id ON stored (region, type, id);
CREATE INDEX stored_tangled ON stored (region, type, key) WHERE tangled;

-- A record that has left its group stays in view as departed until its table is whole. This is where the group stood when it last had it.
CREATE TABLE departed (region TEXT, type TEXT, id TEXT, epoch INTEGER NOT NULL, position INTEGER NOT NULL, PRIMARY KEY (region, type, id)) WITHOUT ROWID;
