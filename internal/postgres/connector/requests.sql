-- Every request that has been decided, refused ones too. The connector deletes none.
CREATE TABLE grouplog.request (
  verdict_id  text COLLATE "C" PRIMARY KEY,
  id          text NOT NULL,
  region      text NOT NULL,
  author      text NOT NULL,
  sender      text NOT NULL,
  marker      text NOT NULL,
  number      bigint,
  made        timestamptz,
  app_version text,
  edits       jsonb,
  decided     timestamptz NOT NULL,
  code        text,         -- NULL if it was applied
  message     text,
  key         bytea,
  kept_until  timestamptz,  -- NULL once it and its verdict have left the cluster
  turn        bigint,       -- when it was first decided, in microseconds that never go back
  retried_by  text          -- who in the office has run a refused request again as this one
);
CREATE INDEX ON grouplog.request (kept_until) WHERE kept_until IS NOT NULL;

-- The parts of requests that have applied in others, which made them again.
CREATE TABLE grouplog.repeated (
  verdict_id text COLLATE "C",
  part       bigint,
  PRIMARY KEY (verdict_id, part)
);

-- Each marker's latest request that was applied to a row, for as long as that request is kept.
CREATE TABLE grouplog.mark (
  id     text COLLATE "C",
  type   text COLLATE "C",
  marker text COLLATE "C",
  number bigint NOT NULL,
  earlier bigint[], -- the last 16 others, since copies of a running app share their marker
  PRIMARY KEY (id, type, marker)
);

-- The requests that could not be decided at once, and their senders' later ones.
CREATE TABLE grouplog.waiting (
  verdict_id text COLLATE "C" PRIMARY KEY,
  turn       bigint GENERATED ALWAYS AS IDENTITY,
  id         text NOT NULL,
  author     text NOT NULL,
  sender     text NOT NULL,
  since      timestamptz NOT NULL DEFAULT now(),
  cause      text NOT NULL,
  request    json NOT NULL
);
CREATE INDEX ON grouplog.waiting (sender, turn);

CREATE TABLE grouplog.feed (
  cursor     text NOT NULL,
  -- These four are explained in forgotten.go.
  forgotten  text,
  may_refuse boolean NOT NULL DEFAULT false,
  unvouched  boolean NOT NULL DEFAULT false,
  known_from timestamptz,
  erased_through bigint NOT NULL DEFAULT 0 -- the number of the last erasure that has left these tables
);
ALTER TABLE grouplog.feed REPLICA IDENTITY FULL;
INSERT INTO grouplog.feed VALUES ('');
