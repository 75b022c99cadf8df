CREATE SCHEMA IF NOT EXISTS grouplog;

CREATE TABLE grouplog.connector (
  format   int PRIMARY KEY,
  writer   bigint NOT NULL,  -- the number under which all its uploads go
  cluster  bigint NOT NULL,
  epoch    bigint NOT NULL,
  office_epoch bigint NOT NULL, -- the JSON interface's, which a fork changes too
  publication bigint NOT NULL, -- its OID. The slot cannot read the WAL from before one that has been made again
  retired  jsonb,            -- the types that were once published, which a restored cluster may have
  mapping  jsonb NOT NULL,
  bindings jsonb NOT NULL,   -- what the mapping's names last stood for
  copied   jsonb NOT NULL,   -- by type, the fingerprint of its tables when it was last copied whole, or how far a copy has come
  survey   boolean NOT NULL  -- grouplog.placement may lack records that the cluster has
);

-- It changes with every batch, so it is kept apart and small.
CREATE TABLE grouplog.progress (
  term    bigint NOT NULL,   -- rises whenever a connector takes over
  batches bigint NOT NULL,
  server_started timestamptz, -- of the server on which the term began
  first_writer bigint NOT NULL DEFAULT (random() * 2 ^ 62)::bigint -- so that a first init which has failed knows its own rules
);
INSERT INTO grouplog.progress VALUES (0, 0);

CREATE SEQUENCE grouplog.turn; -- the last of grouplog.request.turn

CREATE TABLE grouplog.placement (
  id     text COLLATE "C",
  type   text COLLATE "C",
  region text COLLATE "C",
  stamp  bigint NOT NULL,    -- changes with the place that a parent row gives the record
  PRIMARY KEY (id, type, region)
);

-- The rows that a term could not publish whole, because a shard was unavailable or a table could not be read.
CREATE TABLE grouplog.deferred (
  type text COLLATE "C",
  id   text COLLATE "C",
  term bigint NOT NULL,
  PRIMARY KEY (type, id)
);

CREATE TABLE grouplog.bad_row (
  type    text NOT NULL,
  id      text NOT NULL,
  message text NOT NULL
);
CREATE INDEX ON grouplog.bad_row USING hash (id); -- an id may be too long for a B-tree

-- Under a publication FOR ALL TABLES, a table without a replica identity cannot be changed.
ALTER TABLE grouplog.progress REPLICA IDENTITY FULL;
ALTER TABLE grouplog.bad_row REPLICA IDENTITY FULL;
