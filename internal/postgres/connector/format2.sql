-- This adds what format 2 lacks. A connector of that format can go on working meanwhile.
DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('grouplog.request') AND attname = 'retried_by') THEN -- ALTER would wait for a lock
    ALTER TABLE IF EXISTS grouplog.request ADD IF NOT EXISTS retried_by text;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('grouplog.feed') AND attname = 'erased_through') THEN
    ALTER TABLE IF EXISTS grouplog.feed ADD IF NOT EXISTS erased_through bigint NOT NULL DEFAULT 0;
  END IF;
END $$;
