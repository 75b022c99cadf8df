-- The tables of format 2 that hold the device's own work, and the view that the app reads.

-- An edit stays until the copy holds it and its upload is no longer retained. One that fails becomes a problem.
CREATE TABLE edits (
  number INTEGER PRIMARY KEY AUTOINCREMENT,
  call INTEGER NOT NULL, span INTEGER NOT NULL, -- its call is the span rows from number call on
  region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  key BLOB NOT NULL, -- where the edit left the record, as far as the device knew
  op INTEGER NOT NULL, -- -1: the arrival of a moved record, which is shown but never sent
  size INTEGER NOT NULL, decides INTEGER NOT NULL,
  goes_to TEXT, -- the region that the record is moving to, or is known to have moved to
  author TEXT NOT NULL, time_ms INTEGER NOT NULL, nonce INTEGER NOT NULL,
  origin TEXT, hops INTEGER NOT NULL DEFAULT 0, -- the region that it was made for, and how often it has followed its record since
  upload INTEGER,
  epoch INTEGER, position INTEGER, -- of its receipt
  settled INTEGER NOT NULL DEFAULT 0 -- the copy holds it, so it is kept only for a restore
);
CREATE INDEX edits_by_id ON edits (region, type, id, settled);
CREATE INDEX edits_by_key ON edits (region, type, key) WHERE NOT settled;
CREATE INDEX edits_by_upload ON edits (upload) WHERE upload IS NOT NULL;
CREATE INDEX edits_unanswered ON edits (number) WHERE position IS NULL;
CREATE INDEX edits_going ON edits (goes_to, type, id) WHERE goes_to IS NOT NULL;

-- Values are apart from the rows above, so that a change of state does not rewrite them.
CREATE TABLE edit_values (
  number INTEGER PRIMARY KEY,
  edit BLOB NOT NULL,
  asked BLOB, -- the put that the app made, if it is sent as a patch
  moving BLOB, -- the record's body, if the edit takes it to another place or region
  overwritten INTEGER, -- of an overwriting put or delete: the hash of the record that the app saw
  tail INTEGER NOT NULL DEFAULT 255 -- must stay last; see zeroed.go
);
CREATE TRIGGER edit_values_follow AFTER DELETE ON edits BEGIN DELETE FROM edit_values WHERE number = old.number; END;

-- What a record was before a download that may include one of its unanswered adds. doubt.go explains the columns.
CREATE TABLE bases (
  region TEXT, type TEXT, id TEXT,
  key BLOB NOT NULL, body BLOB NOT NULL, epoch INTEGER NOT NULL, position INTEGER NOT NULL,
  doubted INTEGER NOT NULL, includes INTEGER NOT NULL, left_out INTEGER NOT NULL,
  PRIMARY KEY (region, type, id)
);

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
  inherited INTEGER NOT NULL DEFAULT 0, -- the edit left under format 2, so the upload's receipt may not tell
  PRIMARY KEY (number, upload)
) WITHOUT ROWID;
CREATE INDEX vacated_by_upload ON vacated (upload);

-- The edits that were problems, and are queued only to be handed in for an order to erase.
CREATE TABLE handing_in (number INTEGER PRIMARY KEY, parked INTEGER NOT NULL, outcome BLOB NOT NULL);

-- The patches whose values come after their calls, while other edits may bear on them. late.go explains the columns.
CREATE TABLE late (
  number INTEGER PRIMARY KEY AUTOINCREMENT, handle INTEGER NOT NULL, next INTEGER NOT NULL, author TEXT NOT NULL, time_ms INTEGER NOT NULL,
  region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  complete INTEGER NOT NULL DEFAULT 0, ended INTEGER NOT NULL DEFAULT 0, doomed INTEGER NOT NULL DEFAULT 0, queued INTEGER NOT NULL DEFAULT 0,
  edit BLOB NOT NULL, tail INTEGER NOT NULL DEFAULT 255
);
CREATE INDEX late_by_id ON late (type, id); -- also tells a repair whether a damaged page held any row

CREATE TABLE problems (
  number INTEGER PRIMARY KEY AUTOINCREMENT, region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  call INTEGER NOT NULL, author TEXT NOT NULL,
  time_ms INTEGER NOT NULL, parked INTEGER NOT NULL, epoch INTEGER NOT NULL, position INTEGER NOT NULL,
  outcome BLOB NOT NULL, edit BLOB NOT NULL,
  moving BLOB, -- the body that format 1 sent to another region, while the store may still finish that move
  tail INTEGER NOT NULL DEFAULT 255 -- must stay last; see zeroed.go
);
CREATE INDEX problems_by_id ON problems (region, type, id);
CREATE INDEX problems_moving ON problems (region, type) WHERE moving IS NOT NULL;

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
