-- outdated.go explains these.
CREATE SEQUENCE pg_temp.compared;

CREATE FUNCTION pg_temp.planned(tables regclass[]) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN 1000000 * extract(epoch FROM clock_timestamp());
END $$;

CREATE FUNCTION pg_temp.is_outdated(may_compare boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  planned CONSTANT bigint := pg_temp.planned(ARRAY[:tables]::regclass[]);
BEGIN
  IF planned = pg_sequence_last_value('pg_temp.compared') THEN
    RETURN false;
  ELSIF NOT may_compare THEN
    RETURN true;
  ELSIF (:fingerprint) <> :known THEN
    RETURN true;
  END IF;
  PERFORM setval('pg_temp.compared', planned); -- a sequence keeps its value if the request is undone
  RETURN false;
END $$
