-- The tables of requests.go, which format 4 has added too.

CREATE TABLE requests (
  number INTEGER PRIMARY KEY, id TEXT NOT NULL, sender TEXT NOT NULL, mark_key TEXT NOT NULL, verdict_id TEXT NOT NULL,
  call INTEGER NOT NULL, -- of its first put
  author TEXT, -- once that is sealed
  saved INTEGER NOT NULL DEFAULT 0, failed INTEGER NOT NULL DEFAULT 0, -- what the queue has made of it
  since_ms INTEGER, -- when it was last sent, or got its verdict
  sent_ms INTEGER, -- when it was first sent, or applied once that is known: its marks are no older
  revived_until INTEGER, -- see requestrestore.go
  unconfirmed INTEGER NOT NULL DEFAULT 0, -- it is revived, and the restored cluster has not sent its verdict
  verdict BLOB, -- sealed
  put BLOB NOT NULL,
  tail INTEGER NOT NULL DEFAULT 255 -- must stay last; see zeroed.go
);
CREATE INDEX requests_by_id ON requests (id);
CREATE INDEX requests_by_time ON requests (since_ms);
CREATE INDEX requests_revived ON requests (revived_until) WHERE revived_until IS NOT NULL;

-- The edits of those requests.
CREATE TABLE requested (
  number INTEGER PRIMARY KEY AUTOINCREMENT, request INTEGER NOT NULL, region TEXT NOT NULL, type TEXT NOT NULL, id TEXT NOT NULL,
  creates INTEGER NOT NULL, decides INTEGER NOT NULL,
  shown INTEGER NOT NULL DEFAULT 1,
  marked INTEGER NOT NULL DEFAULT 0, -- a row has come that includes it
  stale TEXT, -- if set, the hashes of the only rows that lack it, as a JSON list
  edit BLOB NOT NULL, asked BLOB, -- as in edit_values
  tail INTEGER NOT NULL DEFAULT 255
);
CREATE INDEX requested_by_request ON requested (request);
CREATE INDEX requested_shown ON requested (type, id) WHERE shown;
CREATE INDEX requested_premises ON requested (type, id, request) WHERE shown AND decides;
CREATE TRIGGER requested_follow AFTER DELETE ON requests BEGIN DELETE FROM requested WHERE request = old.number; END;
