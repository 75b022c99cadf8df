-- This adds what format 1 lacks. A connector of that format can go on working meanwhile.
CREATE SEQUENCE grouplog.turn;
ALTER TABLE grouplog.progress ADD server_started timestamptz, ADD first_writer bigint NOT NULL DEFAULT (random() * 2 ^ 62)::bigint;
DO $$ BEGIN
  IF to_regclass('grouplog.request') IS NOT NULL THEN
    ALTER TABLE grouplog.request ADD turn bigint;
    ALTER TABLE grouplog.mark ADD earlier bigint[];
    CREATE TABLE grouplog.repeated (verdict_id text COLLATE "C", part bigint, PRIMARY KEY (verdict_id, part));
    ALTER TABLE grouplog.feed ADD forgotten text, ADD may_refuse boolean NOT NULL DEFAULT false, ADD unvouched boolean NOT NULL DEFAULT false, ADD known_from timestamptz;
    UPDATE grouplog.feed SET forgotten = 'apply' FROM grouplog.connector WHERE survey; -- a resync has not ended
  END IF;
END $$;
