-- decide applies or refuses requests in order, and returns the new verdicts. A request that has one keeps it.
-- A failure that may pass ends the whole call, and leaves nothing behind.
CREATE FUNCTION pg_temp.decide(requests json, types text[], keep interval, next_cursor text)
RETURNS TABLE (verdict_id text, code text, message text) LANGUAGE plpgsql AS $$
DECLARE
  r record;
  edits jsonb;
  kept_until timestamptz;
BEGIN
  PERFORM pg_advisory_xact_lock(:lock); -- a connector that has been replaced may still be at work
  PERFORM :signature::regprocedure;     -- below, a missing function would refuse every request
  FOR r IN SELECT * FROM json_to_recordset(requests) AS given(verdict_id text, id text, region text, author text, sender text,
      number bigint, made text, app_version text, after text[], edits text, key text, code text, message text) LOOP
    SELECT q.code, q.edits, q.kept_until INTO code, edits, kept_until FROM grouplog.request q WHERE q.verdict_id = r.verdict_id;
    IF FOUND THEN
      CONTINUE WHEN kept_until IS NOT NULL;
      UPDATE grouplog.request q SET kept_until = now() + keep WHERE q.verdict_id = r.verdict_id RETURNING q.number INTO r.number;
    ELSE
      verdict_id := r.verdict_id;
      code := r.code;
      message := r.message;
      IF code IS NULL AND r.after IS NOT NULL THEN
        SELECT 'aborted', 'an earlier request that this one depends on was refused' INTO code, message
        FROM grouplog.request q WHERE q.verdict_id = ANY (r.after) AND q.code IS NOT NULL LIMIT 1;
      END IF;
      BEGIN
        edits := r.edits::jsonb;
        IF code IS NULL THEN
          PERFORM :function(r.id, r.author, r.made::timestamptz, r.app_version, edits);
          SET CONSTRAINTS ALL IMMEDIATE; -- at the commit, a deferred constraint would fail the other requests too
          SET CONSTRAINTS ALL DEFERRED;
        END IF;
      EXCEPTION WHEN OTHERS OR assert_failure THEN
        IF left(SQLSTATE, 2) IN ('08', '40', '53', '57', '58') OR SQLSTATE IN ('25006', '55006', '55P03', 'XX001', 'XX002') THEN
          RAISE;
        END IF;
        -- The error's detail is left out: it can show a whole row, with columns that the author may not read.
        code := SQLSTATE;
        message := left(SQLERRM, 1000);
      END;
      INSERT INTO grouplog.request VALUES (r.verdict_id, r.id, r.region, r.author, r.sender, r.number, r.made::timestamptz, r.app_version,
        edits, clock_timestamp(), code, message, decode(r.key, 'base64'), now() + keep);
      RETURN NEXT;
    END IF;
    IF code IS NULL THEN
      INSERT INTO grouplog.mark AS m SELECT DISTINCT e->>'id', e->>'type', r.sender, r.number
      FROM jsonb_array_elements(edits) e WHERE e->>'type' = ANY (types) AND octet_length(e->>'id') <= 512
      ON CONFLICT (id, type, sender) DO UPDATE SET number = greatest(m.number, excluded.number);
    END IF;
  END LOOP;
  UPDATE grouplog.feed SET cursor = next_cursor WHERE next_cursor <> '';
END $$
