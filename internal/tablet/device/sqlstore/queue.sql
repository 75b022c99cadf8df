-- The tables that hold the device's own work, and the view that the app reads.

-- An edit stays until the copy holds it and its upload is no longer retained. editstate.go has its states.
CREATE TABLE edits (
  number INTEGER PRIMARY KEY AUTOINCREMENT,
  call INTEGER NOT NULL, span INTEGER NOT NULL, -- its call is the span rows from number call on
  region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  key BLOB NOT NULL, -- where the edit left the record, as far as the device knew
  op INTEGER NOT NULL, -- below 0 in rows that are shown but never sent
  size INTEGER NOT NULL, decides INTEGER NOT NULL,
  goes_to TEXT, -- the region that the record is moving to, or is known to have moved to, which may be its own again
  author TEXT NOT NULL, time_ms INTEGER NOT NULL, nonce INTEGER NOT NULL,
  origin TEXT, hops INTEGER NOT NULL DEFAULT 0, -- the region that it was made for, and how often it has followed its record since
  upload INTEGER,
  epoch INTEGER, position INTEGER, -- of its receipt
  settled INTEGER NOT NULL DEFAULT 0, -- the copy holds it, so it is kept only for a restore
  base INTEGER, -- what its author saw, unless it is frozen
  held_in INTEGER NOT NULL DEFAULT 0, -- a copy of this epoch, or an earlier one, holds it whatever a restore has done to its receipt
  contested INTEGER NOT NULL DEFAULT 0, -- it may have been saved, though it has no receipt
  applied_in INTEGER, applied_at INTEGER, -- the epoch and position at which it is known to have been. For an arrival, those of the row that its record is from
  pinned BLOB -- of an add from an earlier format: the fields that it is shown on; see formerview.go
);
CREATE INDEX edits_by_id ON edits (region, type, id, settled);
CREATE INDEX edits_by_key ON edits (region, type, key) WHERE NOT settled;
CREATE INDEX edits_by_upload ON edits (upload) WHERE upload IS NOT NULL;
CREATE INDEX edits_unanswered ON edits (number) WHERE position IS NULL;
CREATE INDEX edits_going ON edits (goes_to, type, id) WHERE goes_to IS NOT NULL;

-- Values are apart from the rows above, so that a change of state does not rewrite them.
CREATE TABLE edit_values (
  number INTEGER PRIMARY KEY,
  edit BLOB NOT NULL, -- its draft: what the app made, with what it expects to replace
  asked BLOB, -- the put that the app made, if the draft is a patch. Once it has settled, an empty patch
  moving BLOB, -- of an arrival: the record's body. Of a put or a delete: its outline; see outline.go
  moving_through INTEGER, -- the last edit that is in that body already, if any is
  tail INTEGER NOT NULL DEFAULT 255 -- must stay last; see zeroed.go
);
CREATE TRIGGER edit_values_follow AFTER DELETE ON edits BEGIN DELETE FROM edit_values WHERE number = old.number; END;

CREATE TABLE chains (author TEXT NOT NULL, region TEXT NOT NULL, moves INTEGER NOT NULL, description TEXT NOT NULL);
CREATE UNIQUE INDEX chains_by_id ON chains (author, region, moves);

CREATE TABLE uploads (
  number INTEGER PRIMARY KEY,
  retained INTEGER NOT NULL DEFAULT 0, -- it is acknowledged
  device_ms INTEGER, server_ms INTEGER, -- since when, by each clock
  description TEXT NOT NULL,
  reported TEXT NOT NULL DEFAULT '[]' -- the conflicts that the app has been told of, so that a second offer does not repeat them
);
CREATE INDEX uploads_by_time ON uploads (retained, server_ms);

-- The edits that have left an upload since a restore. The edit itself may be gone.
CREATE TABLE vacated (
  number INTEGER, upload INTEGER, call INTEGER NOT NULL,
  applied INTEGER NOT NULL DEFAULT 0, -- there, by the upload's latest answer
  failed INTEGER NOT NULL DEFAULT 0, -- it left as a problem, and not to be sent again
  inherited INTEGER NOT NULL DEFAULT 0, -- the edit left under format 2, so the upload's receipt may not tell
  held_in INTEGER NOT NULL DEFAULT 0, -- as in edits, for its retry
  mixed INTEGER NOT NULL DEFAULT 0, -- it is of a retry that does more than the call did, and so never counts as applied
  PRIMARY KEY (number, upload)
) WITHOUT ROWID;
CREATE INDEX vacated_by_upload ON vacated (upload);

CREATE TABLE problems (
  number INTEGER PRIMARY KEY AUTOINCREMENT, region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  call INTEGER NOT NULL, author TEXT NOT NULL,
  time_ms INTEGER NOT NULL, parked INTEGER NOT NULL, epoch INTEGER NOT NULL, position INTEGER NOT NULL,
  outcome BLOB NOT NULL, edit BLOB NOT NULL,
  tail INTEGER NOT NULL DEFAULT 255 -- must stay last; see zeroed.go
);
CREATE INDEX problems_by_id ON problems (region, type, id);

-- The needs as disjoint ranges. The view looks each record up here, so a change of needs rewrites no record, and works on a full disk.
CREATE TABLE needed (region TEXT, type TEXT, low BLOB, high BLOB NOT NULL, PRIMARY KEY (region, type, low)) WITHOUT ROWID;

-- Unsaved work is shown even outside the needs.
CREATE VIEW records AS
SELECT region, type, id, CAST(substr(key, 1, instr(key, x'00') - 1) AS TEXT) AS place,
  CASE
    WHEN layer = 2 THEN 'pending'
    WHEN EXISTS (SELECT 1 FROM problems p WHERE p.region = stored.region AND p.type = stored.type AND p.id = stored.id) THEN 'problem'
    WHEN layer = 1 THEN 'saved'
    ELSE 'synced'
  END AS state,
  body AS fields, key
FROM stored
WHERE shown AND (layer = 2 OR key < (
  SELECT high FROM needed n WHERE n.region = stored.region AND n.type = stored.type AND n.low <= stored.key ORDER BY n.low DESC LIMIT 1));
