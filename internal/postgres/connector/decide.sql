-- PL/pgSQL prepares each expression anew in each transaction, which is most of an ordinary request's cost here. So what is rare lies behind few conditions.

CREATE TYPE pg_temp.submission AS (verdict_id text, id text, region text, author text, sender text, marker text, number bigint, made timestamptz,
  app_version text, after text[], edits text, fallbacks text, origins json, key text, code text, message text, slow boolean, turn bigint,
  applied boolean, included boolean, must_apply boolean, came timestamptz, retried_by text, erased boolean);

-- screen returns a request with the code that refuses it, or as included, if it is not to go to the function.
CREATE FUNCTION pg_temp.screen(r pg_temp.submission, plain boolean, known_from timestamptz) RETURNS pg_temp.submission LANGUAGE plpgsql AS $$
DECLARE
  any_made boolean;
  all_made boolean;
  made_edits jsonb;
BEGIN
  IF r.code IS NULL AND r.applied IS NULL AND r.made < known_from THEN
    r.code := 'outcome_unknown';
    r.message := 'It is older than the database''s record of requests, and may have applied already.';
  END IF;
  IF NOT plain AND r.code IS NULL AND r.included IS NULL THEN -- see request.Origin
    SELECT bool_or(barred), bool_and(made), jsonb_agg(edit ORDER BY edit) FILTER (WHERE made) INTO any_made, all_made, made_edits FROM (
      SELECT edit, bool_or(made AND again IS NULL) AS barred, bool_and(made) AS made FROM (
        SELECT edit, again, coalesce((SELECT true FROM grouplog.repeated p WHERE p.verdict_id = o.verdict_id AND p.part = o.part),
          (SELECT q.code IS NULL FROM grouplog.request q WHERE q.verdict_id = o.verdict_id), false) AS made
        FROM json_to_recordset(r.origins) AS o(verdict_id text, edit int, part bigint, again boolean) OFFSET 0) parts GROUP BY edit) by_edit;
    IF any_made AND all_made THEN
      r.included := true;
    ELSIF any_made THEN
      r.code := 'repeated';
      r.message := 'Some of its edits have applied already, in another request: ' || coalesce(made_edits, '[]')::text; -- see request.Verdict.Repeated
    END IF;
  END IF;
  IF r.code IS NULL AND r.included IS NULL AND r.after IS NOT NULL THEN
    SELECT 'aborted', 'it depends on an earlier edit that did not apply' INTO r.code, r.message FROM unnest(r.after) earlier
    WHERE NOT EXISTS (SELECT FROM grouplog.request q WHERE q.verdict_id = earlier AND q.code IS NULL) LIMIT 1;
  END IF;
  r.message := left(r.message, 1000);
  RETURN r;
END $$;

-- with_fallbacks returns a request's edits. See request.Fallback, and request.VerdictID.
CREATE FUNCTION pg_temp.with_fallbacks(r pg_temp.submission) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  edits jsonb := r.edits;
  fallback record;
BEGIN
  FOR fallback IN SELECT * FROM jsonb_to_recordset(r.fallbacks::jsonb) AS f(edit int, field text, unless text[], fields jsonb, seen jsonb) LOOP
    CONTINUE WHEN EXISTS (SELECT FROM grouplog.request q WHERE q.code IS NULL AND q.verdict_id = ANY (ARRAY(
      SELECT left(encode(sha256(convert_to(r.sender || earlier, 'UTF8')), 'hex'), 32) FROM unnest(fallback.unless) earlier)));
    edits := jsonb_set(edits, ARRAY[fallback.edit::text], edits->fallback.edit || jsonb_build_object(
      'fields', edits->fallback.edit->'fields' || coalesce(fallback.fields, '{}'),
      'seen', (edits->fallback.edit->'seen') - fallback.field || coalesce(fallback.seen, '{}')));
  END LOOP;
  RETURN edits;
END $$;

CREATE FUNCTION pg_temp.drop_temporary_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables CONSTANT text := (SELECT string_agg(objid::regclass::text, ', ') FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
    AND refobjid = pg_my_temp_schema() AND classid = 'pg_class'::regclass AND (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = objid));
BEGIN
  IF tables IS NOT NULL THEN
    EXECUTE 'DROP TABLE ' || tables || ' CASCADE';
  END IF;
END $$;

-- await_turn takes a lock that is held for less time than it takes to wake a process. In its queue, each holder would have to be woken.
CREATE FUNCTION pg_temp.await_turn() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  FOR naps IN 1 .. 20 LOOP
    FOR tries IN 1 .. 40 LOOP
      FOR pause IN 1 .. 1000 LOOP END LOOP; -- tries without a pause would keep the holder from the table of locks
      IF pg_try_advisory_xact_lock(:turn_lock) THEN
        RETURN true;
      END IF;
    END LOOP;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN pg_advisory_xact_lock(:turn_lock) IS NOT NULL;
END $$;

-- decide applies or refuses a request, and returns its outcome with a code and a message. A request that has a verdict keeps it.
-- One that is slow, or fails in a way that may pass, goes to grouplog.waiting, and its sender's later ones follow it there.
-- In a phase of the validator's the transaction is serializable, and otherwise it runs alone. For fault and unchecked, see the type attempt.
CREATE FUNCTION pg_temp.decide(r pg_temp.submission, original json, types text[], keep interval, retrying boolean, phase bigint, fault text,
  unchecked boolean, plain boolean, known_from timestamptz) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  edits jsonb;
  code text;
  message text;
  cause text;   -- why it waits
  known boolean; -- it has a verdict
  kept_until timestamptz;
  outcome text[];
  done boolean; -- PERFORM takes several times as long as an assignment
BEGIN
  IF phase <> 0 THEN
    done := pg_advisory_xact_lock_shared(:lock) IS NULL;
  ELSE
    done := pg_advisory_xact_lock(:lock) IS NULL; -- a connector that has been replaced may still be at work
    IF EXISTS (SELECT FROM grouplog.progress WHERE term > :term) THEN
      RAISE 'another connector has taken over';
    END IF;
  END IF;
  IF NOT plain OR fault <> '' OR r.slow OR r.code IS NOT NULL OR r.after IS NOT NULL OR r.made < known_from THEN
    cause := CASE WHEN fault <> '' THEN left(fault, 1000) WHEN r.slow AND NOT retrying THEN 'it is slow' END;
    IF NOT plain THEN
      IF cause IS NULL AND NOT retrying AND EXISTS (SELECT FROM grouplog.waiting w WHERE w.sender = r.sender) THEN
        cause := 'an earlier request of its tablet waits';
      END IF;
      SELECT true, q.code, q.edits, q.kept_until INTO known, code, edits, kept_until FROM grouplog.request q WHERE q.verdict_id = r.verdict_id;
    END IF;
    IF known THEN
      cause := NULL;
      UPDATE grouplog.request q SET kept_until = now() + keep WHERE q.verdict_id = r.verdict_id AND q.kept_until IS NULL RETURNING q.number INTO r.number;
    ELSIF cause IS NULL THEN
      r := pg_temp.screen(r, plain, known_from);
      code := r.code;
      message := r.message;
    END IF;
  END IF;
  -- The call below might settle for another function of that name, so the signature is looked up first.
  IF known IS NULL AND cause IS NULL AND (code IS NOT NULL OR r.included OR :signature::regprocedure IS NOT NULL) THEN
    BEGIN
      edits := r.edits::jsonb;
      IF code IS NULL AND r.fallbacks IS NOT NULL THEN
        edits := pg_temp.with_fallbacks(r);
      END IF;
      IF code IS NULL AND r.included IS NULL THEN
        PERFORM :function(r.id, r.author, r.made, coalesce(r.app_version, ''),
          CASE WHEN r.erased THEN jsonb_path_query_array(edits, '$[*] ? (@.op != "erased")') ELSE edits END);
        SET CONSTRAINTS ALL IMMEDIATE; -- at the commit, a deferred constraint would undo the verdict too
        -- What the function has set must reach neither the next request nor the statements below.
        RESET SESSION AUTHORIZATION;
        RESET ROLE;
        RESET ALL;
        EXECUTE 'CLOSE ALL'; -- a cursor may hold a temporary table
        IF pg_stat_get_xact_tuples_inserted('pg_class'::regclass) > 0 OR current_setting('track_counts') = 'off' THEN
          PERFORM pg_temp.drop_temporary_tables();
        END IF;
      END IF;
    EXCEPTION WHEN query_canceled THEN
      IF clock_timestamp() >= statement_timestamp() + :timeout THEN
        RAISE;
      END IF;
      cause := 'canceling statement due to lock timeout'; -- see lookout.go
    WHEN OTHERS OR assert_failure THEN
      IF phase <> 0 AND (left(SQLSTATE, 2) = '40' OR SQLSTATE IN ('23505', '23P01', '53200')) THEN
        RAISE;
      ELSIF phase <> 0 AND NOT unchecked AND pg_temp.is_outdated(false) THEN -- to an older snapshot, a rewritten table is empty
        RAISE serialization_failure;
      ELSIF left(SQLSTATE, 2) IN ('08', '40', '53', '57', '58') OR SQLSTATE IN ('25006', '55006', '55P03', 'XX001', 'XX002') THEN
        cause := left(SQLERRM, 1000);
      ELSIF r.code IS NULL AND (left(SQLSTATE, 2) IN ('0A', '3F', '42') OR SQLSTATE IN ('22P02', '55000')) THEN
        RAISE; -- see broken.go
      END IF;
      -- The error's detail is left out: it can show a whole row, with columns that the author may not read.
      code := SQLSTATE;
      message := left(SQLERRM, 1000);
    END;
    IF cause IS NULL AND NOT unchecked AND pg_temp.is_outdated(phase = 0) THEN
      RAISE 'the schema has changed' USING ERRCODE = CASE phase WHEN 0 THEN :outdated ELSE '40001' END;
    END IF;
  END IF;
  IF NOT plain OR retrying OR cause IS NOT NULL THEN
    IF cause IS NOT NULL THEN
      INSERT INTO grouplog.waiting AS w (verdict_id, id, author, sender, since, cause, request)
      VALUES (r.verdict_id, r.id, r.author, r.sender, least(r.came, now()), cause, original)
      ON CONFLICT ON CONSTRAINT waiting_pkey DO UPDATE SET cause = excluded.cause WHERE retrying AND w.cause <> excluded.cause;
      RETURN '{waits,"",""}';
    ELSIF known IS NULL AND code IS NOT NULL AND r.must_apply THEN
      RAISE '% (%)', message, code USING ERRCODE = :overturned;
    ELSIF known IS NULL AND code IS NULL AND NOT plain THEN
      INSERT INTO grouplog.repeated SELECT * FROM json_to_recordset(r.origins) AS o(verdict_id text, part bigint)
      WHERE o.verdict_id <> r.verdict_id ON CONFLICT DO NOTHING;
      INSERT INTO grouplog.mark SELECT e->>'id', e->>'type', o.marker, r.number -- see request.Origin.Marker
      FROM json_to_recordset(r.origins) AS o(edit int, marker text), jsonb_array_element(edits, o.edit) e
      WHERE o.marker IS NOT NULL AND e->>'type' = ANY (types) AND octet_length(e->>'id') <= 512 ON CONFLICT DO NOTHING;
    END IF;
    IF retrying THEN
      DELETE FROM grouplog.waiting w WHERE w.verdict_id = r.verdict_id;
    END IF;
  END IF;
  IF code IS NULL AND kept_until IS NULL THEN
    INSERT INTO grouplog.mark AS m SELECT DISTINCT e->>'id', e->>'type', r.marker, r.number
    FROM jsonb_array_elements(edits) e WHERE e->>'type' = ANY (types) AND octet_length(e->>'id') <= 512
    ON CONFLICT (id, type, marker) DO UPDATE SET number = greatest(m.number, excluded.number),
      earlier = (least(m.number, excluded.number) || m.earlier)[:16];
  END IF;
  IF known THEN
    RETURN '{known,"",""}';
  END IF;
  -- From the lock among these values until the commit, requests go one at a time. That bounds their rate, so all that can be is done before.
  INSERT INTO grouplog.request AS q VALUES (r.verdict_id, r.id, r.region, r.author, r.sender, r.marker, r.number, r.made, r.app_version,
    edits, clock_timestamp(), code, message, decode(r.key, 'base64'), now() + keep,
    CASE WHEN pg_try_advisory_xact_lock(:turn_lock) OR pg_temp.await_turn() THEN
      coalesce(r.turn, setval('grouplog.turn', greatest(pg_sequence_last_value('grouplog.turn') + 1, (1000000 * date_part('epoch', clock_timestamp()))::bigint))) END,
    r.retried_by)
  RETURNING CASE WHEN phase <> 0 AND pg_try_advisory_xact_lock_shared(phase) THEN '{conflict,"",""}' -- the validator has gone
    WHEN q.code IS NULL THEN '{applied,"",""}' ELSE ARRAY['refused', q.code, coalesce(q.message, '')] END INTO outcome;
  RETURN outcome;
END $$;

-- is_plain is true if nothing is known of these requests. It is asked before their transactions, in which it would make them conflict.
CREATE FUNCTION pg_temp.is_plain(ids text[], senders text[]) RETURNS boolean LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN NOT (EXISTS (SELECT FROM grouplog.request WHERE verdict_id = ANY (ids)) OR EXISTS (SELECT FROM grouplog.repeated WHERE verdict_id = ANY (ids))
    OR EXISTS (SELECT FROM grouplog.waiting WHERE sender = ANY (senders)));
END $$;

-- decide_run decides requests in order, each in a transaction of its own, up to the first that gets no verdict. It returns three texts for each.
-- Only the first request's error is raised, since the outcomes would be lost with it.
CREATE PROCEDURE pg_temp.decide_run(submissions json[], ids text[], senders text[], repeats boolean, types text[], keep interval, retrying boolean,
  phase bigint, fault text, unchecked boolean, INOUT outcomes text[]) LANGUAGE plpgsql AS $$
DECLARE
  list CONSTANT pg_temp.submission[] := ARRAY(SELECT json_populate_record(NULL::pg_temp.submission, unnest(submissions)));
  known_from CONSTANT timestamptz := (SELECT f.known_from FROM grouplog.feed f);
  plain CONSTANT boolean := phase <> 0 AND NOT repeats AND pg_temp.is_plain(ids, CASE WHEN NOT retrying THEN senders END);
  outcome text[];
BEGIN
  IF phase <> 0 THEN
    IF NOT unchecked AND pg_temp.is_outdated(true) THEN
      RAISE 'the schema has changed' USING ERRCODE = :outdated;
    END IF;
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
  END IF;
  FOR i IN 1 .. cardinality(submissions) LOOP
    BEGIN
      outcome := pg_temp.decide(list[i], submissions[i], types, keep, retrying, phase, fault, unchecked, plain, known_from);
    EXCEPTION WHEN OTHERS OR query_canceled THEN
      outcome := ARRAY[CASE WHEN i > 1 AND clock_timestamp() >= statement_timestamp() + :timeout THEN 'slow' WHEN phase = 0 THEN ''
        WHEN left(SQLSTATE, 2) = '40' THEN 'conflict' WHEN SQLSTATE IN ('23505', '23P01') THEN 'duplicate' WHEN SQLSTATE = '53200' THEN 'memory' ELSE '' END, '', ''];
      IF i = 1 AND outcome[1] = '' THEN
        RAISE;
      END IF;
    END;
    IF outcome[1] = ANY ('{applied,refused,known,waits}') THEN
      COMMIT AND CHAIN;
    ELSE
      ROLLBACK;
      outcomes := outcomes || outcome;
      RETURN;
    END IF;
    outcomes := outcomes || outcome;
    EXIT WHEN outcome[1] = 'waits' AND (plain OR retrying) OR clock_timestamp() > statement_timestamp() + :run_time;
  END LOOP;
END $$
