-- The tables that format 4 has added: what the authors of unsaved edits saw, and what the office is still to be given.

CREATE TABLE bases (
  number INTEGER PRIMARY KEY AUTOINCREMENT,
  beneath TEXT NOT NULL, -- the earlier edits that lay on the record, as a JSON list
  key BLOB NOT NULL, body BLOB NOT NULL, -- an empty key stands for no record
  tail INTEGER NOT NULL DEFAULT 255 -- must stay last; see zeroed.go
);
CREATE INDEX edits_by_base ON edits (base) WHERE base IS NOT NULL;
CREATE INDEX edits_drafted ON edits (type, id, region) WHERE base IS NOT NULL;
CREATE INDEX edits_travelling ON edits (type, id) WHERE goes_to IS NOT NULL OR origin IS NOT NULL;
CREATE TRIGGER bases_follow_deletes AFTER DELETE ON edits WHEN old.base IS NOT NULL
  BEGIN DELETE FROM bases WHERE number = old.base AND NOT EXISTS (SELECT 1 FROM edits WHERE base = old.base); END;
CREATE TRIGGER bases_follow_updates AFTER UPDATE OF base ON edits WHEN old.base IS NOT NULL
  BEGIN DELETE FROM bases WHERE number = old.base AND NOT EXISTS (SELECT 1 FROM edits WHERE base = old.base); END;

-- The patches whose values come after their calls, while other edits may bear on them. late.go explains the columns.
CREATE TABLE late (
  number INTEGER PRIMARY KEY AUTOINCREMENT, handle INTEGER NOT NULL, next INTEGER NOT NULL, author TEXT NOT NULL, time_ms INTEGER NOT NULL,
  region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL, goes_to TEXT, base INTEGER, overtakers TEXT NOT NULL DEFAULT '[]',
  complete INTEGER NOT NULL DEFAULT 0, doomed INTEGER NOT NULL DEFAULT 0, queued INTEGER NOT NULL DEFAULT 0,
  edit BLOB NOT NULL, tail INTEGER NOT NULL DEFAULT 255
);
CREATE INDEX late_by_id ON late (type, id); -- also tells a repair whether a damaged page held any row
CREATE TRIGGER bases_follow_late AFTER DELETE ON late BEGIN DELETE FROM bases WHERE number = old.base; END;

-- The failed calls that the office is to have. They outlast their problems, which the app may resolve at any time.
CREATE TABLE hand_ins (
  call INTEGER PRIMARY KEY, call_id INTEGER NOT NULL, author TEXT NOT NULL, region TEXT NOT NULL,
  retained INTEGER NOT NULL, device_ms INTEGER, server_ms INTEGER, -- as in uploads: the office has it, so it is kept only for a restore
  edits BLOB NOT NULL -- an EditList
);
CREATE INDEX hand_ins_by_time ON hand_ins (retained, server_ms);

-- What it takes to hand in a problem's edit, besides the problem.
CREATE TABLE failed_drafts (
  number INTEGER PRIMARY KEY, -- the problem's
  call_id INTEGER NOT NULL, made_ms INTEGER NOT NULL, -- 0 if an earlier format has kept no time
  draft BLOB -- if that is not the edit which the app made
);
CREATE TRIGGER failed_drafts_follow AFTER DELETE ON problems BEGIN DELETE FROM failed_drafts WHERE number = old.number; END;
