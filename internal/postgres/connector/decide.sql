-- decide applies or refuses a request, and returns its verdict if that is new. A request that has one keeps it.
-- One that is slow, or fails in a way that may pass, goes to grouplog.waiting, and its sender's later ones follow it there.
-- Without flush, the commit does not wait for the disk. Nothing is published before a later one has.
-- The last three parameters are explained at the type attempt.
CREATE FUNCTION pg_temp.decide(submission json, types text[], keep interval, retrying boolean, flush boolean, fault text, unchecked boolean)
RETURNS TABLE (code text, message text) LANGUAGE plpgsql AS $$
DECLARE
  r record;
  edits jsonb;
  fallback record;
  kept_until timestamptz;
  cause text;
  temporary_tables text;
  any_made boolean;
  all_made boolean;
  made_edits jsonb;
  left_open text;
  deadline CONSTANT timestamptz := now() + current_setting('statement_timeout')::interval;
BEGIN
  PERFORM pg_advisory_xact_lock(:lock + retrying::int); -- a connector that has been replaced may still be at work
  IF EXISTS (SELECT FROM grouplog.progress WHERE term > :term) THEN
    RAISE 'another connector has taken over';
  END IF;
  SELECT * INTO r FROM json_to_record(submission) AS given(verdict_id text, id text, region text, author text, sender text, marker text,
    number bigint, made text, app_version text, after text[], edits text, fallbacks text, origins jsonb, key text, code text, message text,
    slow boolean, turn bigint, included boolean, must_apply boolean, came timestamptz, retried_by text);
  cause := CASE WHEN fault <> '' THEN left(fault, 1000) WHEN retrying THEN NULL WHEN r.slow THEN 'it is slow'
    WHEN EXISTS (SELECT FROM grouplog.waiting w WHERE w.sender = r.sender) THEN 'an earlier request of its tablet waits' END;
  SELECT q.code, q.edits, q.kept_until INTO code, edits, kept_until FROM grouplog.request q WHERE q.verdict_id = r.verdict_id;
  IF FOUND THEN
    cause := NULL;
    UPDATE grouplog.request q SET kept_until = now() + keep WHERE q.verdict_id = r.verdict_id AND q.kept_until IS NULL RETURNING q.number INTO r.number;
  ELSIF cause IS NULL THEN
    code := r.code;
    message := left(r.message, 1000);
    IF code IS NULL AND r.turn IS NULL AND r.made::timestamptz < (SELECT known_from FROM grouplog.feed) THEN
      code := 'outcome_unknown';
      message := 'It is older than the database''s record of requests, and may have applied already.';
    END IF;
    IF code IS NULL AND r.included IS NULL THEN -- see request.Origin
      SELECT bool_or(barred), bool_and(made), jsonb_agg(edit ORDER BY edit) FILTER (WHERE made) INTO any_made, all_made, made_edits FROM (
        SELECT edit, bool_or(made AND again IS NULL) AS barred, bool_and(made) AS made FROM (
          SELECT edit, again, coalesce((SELECT true FROM grouplog.repeated p WHERE p.verdict_id = o.verdict_id AND p.part = o.part),
            (SELECT q.code IS NULL FROM grouplog.request q WHERE q.verdict_id = o.verdict_id), false) AS made
          FROM jsonb_to_recordset(r.origins) AS o(verdict_id text, edit int, part bigint, again boolean) OFFSET 0) parts GROUP BY edit) by_edit;
      IF any_made AND all_made THEN
        r.included := true;
      ELSIF any_made THEN
        code := 'repeated';
        message := 'Some of its edits have applied already, in another request: ' || coalesce(made_edits, '[]')::text; -- see request.Verdict.Repeated
      END IF;
    END IF;
    IF code IS NULL AND r.included IS NULL THEN
      PERFORM :signature::regprocedure; -- the call below might settle for another of that name
    END IF;
    IF code IS NULL AND r.included IS NULL AND r.after IS NOT NULL THEN
      SELECT 'aborted', 'it depends on an earlier edit that did not apply' INTO code, message FROM unnest(r.after) earlier
      WHERE NOT EXISTS (SELECT FROM grouplog.request q WHERE q.verdict_id = earlier AND q.code IS NULL) LIMIT 1;
    END IF;
    BEGIN
      edits := r.edits::jsonb;
      IF code IS NULL AND r.fallbacks IS NOT NULL THEN -- see request.Fallback, and request.VerdictID
        FOR fallback IN SELECT * FROM jsonb_to_recordset(r.fallbacks::jsonb) AS f(edit int, field text, unless text[], fields jsonb, seen jsonb) LOOP
          CONTINUE WHEN EXISTS (SELECT FROM grouplog.request q WHERE q.code IS NULL AND q.verdict_id = ANY (ARRAY(
            SELECT left(encode(sha256(convert_to(r.sender || earlier, 'UTF8')), 'hex'), 32) FROM unnest(fallback.unless) earlier)));
          edits := jsonb_set(edits, ARRAY[fallback.edit::text], edits->fallback.edit || jsonb_build_object(
            'fields', edits->fallback.edit->'fields' || coalesce(fallback.fields, '{}'),
            'seen', (edits->fallback.edit->'seen') - fallback.field || coalesce(fallback.seen, '{}')));
        END LOOP;
      END IF;
      IF code IS NULL AND r.included IS NULL THEN
        PERFORM :function(r.id, r.author, r.made::timestamptz, coalesce(r.app_version, ''), edits);
        SET CONSTRAINTS ALL IMMEDIATE; -- at the commit, a deferred constraint would undo the verdict too
        -- What the function has set must reach neither the next request nor the statements below.
        RESET SESSION AUTHORIZATION;
        RESET ROLE;
        RESET ALL;
        SELECT string_agg(format('CLOSE %I', name), ';') INTO left_open FROM pg_cursors WHERE name <> ''; -- they may hold a temporary table
        IF left_open IS NOT NULL THEN
          EXECUTE left_open;
        END IF;
        SELECT string_agg(objid::regclass::text, ', ') INTO temporary_tables FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
          AND refobjid = pg_my_temp_schema() AND classid = 'pg_class'::regclass AND (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = objid);
        IF temporary_tables IS NOT NULL THEN
          EXECUTE 'DROP TABLE ' || temporary_tables || ' CASCADE';
        END IF;
      END IF;
    EXCEPTION WHEN query_canceled THEN
      IF clock_timestamp() >= deadline THEN
        RAISE;
      END IF;
      cause := 'canceling statement due to lock timeout'; -- see lookout.go
    WHEN OTHERS OR assert_failure THEN
      IF left(SQLSTATE, 2) IN ('08', '40', '53', '57', '58') OR SQLSTATE IN ('25006', '55006', '55P03', 'XX001', 'XX002') THEN
        cause := left(SQLERRM, 1000);
      ELSIF r.code IS NULL AND (left(SQLSTATE, 2) IN ('0A', '3F', '42') OR SQLSTATE IN ('22P02', '55000')) THEN
        RAISE; -- see broken.go
      END IF;
      -- The error's detail is left out: it can show a whole row, with columns that the author may not read.
      code := SQLSTATE;
      message := left(SQLERRM, 1000);
    END;
    IF cause IS NULL AND NOT unchecked AND pg_temp.is_outdated() THEN
      RAISE 'the schema has changed' USING ERRCODE = :outdated;
    ELSIF cause IS NULL AND code IS NOT NULL AND r.must_apply THEN
      RAISE '% (%)', message, code USING ERRCODE = :overturned;
    ELSIF cause IS NULL THEN
      INSERT INTO grouplog.request VALUES (r.verdict_id, r.id, r.region, r.author, r.sender, r.marker, r.number, r.made::timestamptz, r.app_version,
        edits, clock_timestamp(), code, message, decode(r.key, 'base64'), now() + keep,
        coalesce(r.turn, setval('grouplog.turn', greatest(nextval('grouplog.turn'), (1000000 * extract(epoch FROM clock_timestamp()))::bigint))), r.retried_by);
      INSERT INTO grouplog.repeated SELECT * FROM jsonb_to_recordset(r.origins) AS o(verdict_id text, part bigint)
      WHERE code IS NULL AND o.verdict_id <> r.verdict_id ON CONFLICT DO NOTHING;
      RETURN NEXT;
    END IF;
  END IF;
  IF NOT flush THEN
    SET LOCAL synchronous_commit = off;
  END IF;
  IF cause IS NOT NULL THEN
    INSERT INTO grouplog.waiting AS w (verdict_id, id, author, sender, since, cause, request)
    VALUES (r.verdict_id, r.id, r.author, r.sender, least(r.came, now()), cause, submission)
    ON CONFLICT ON CONSTRAINT waiting_pkey DO UPDATE SET cause = excluded.cause WHERE retrying AND w.cause <> excluded.cause;
    RETURN;
  END IF;
  IF retrying THEN
    DELETE FROM grouplog.waiting w WHERE w.verdict_id = r.verdict_id;
  END IF;
  IF code IS NULL AND kept_until IS NULL THEN
    INSERT INTO grouplog.mark AS m SELECT DISTINCT e->>'id', e->>'type', r.marker, r.number
    FROM jsonb_array_elements(edits) e WHERE e->>'type' = ANY (types) AND octet_length(e->>'id') <= 512
    ON CONFLICT (id, type, marker) DO UPDATE SET number = greatest(m.number, excluded.number),
      earlier = (least(m.number, excluded.number) || m.earlier)[:16];
  END IF;
END $$
