package connector

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// These kinds of function would go wrong in a SERIALIZABLE transaction, so requests that may reach one all run alone:
//
//   - One that catches every error also catches a serialization failure. PostgreSQL would then commit the request without the work that failed.
//   - One that catches a duplicate key would not see the row that has it, if the application has committed that since its start.
//   - One that skips a locked row, or catches the failure to lock it, would act on a request that has not committed.
//   - One that takes a lock in order to read what the application has committed would still read as of its start.
//
// Nothing tells afterwards whether any of this has happened, so this goes by the source, and errs on the side of caution.
// A function may reach any other whose name is in its text, and with EXECUTE all but an extension's. So may every trigger's,
// and any on which something depends, such as a view, a default or a policy.
const findHazardSQL = `
WITH RECURSIVE own AS MATERIALIZED (
  SELECT p.oid, lower(proname) AS name, lanname, prorettype = 'trigger'::regtype AS is_trigger,
    lower(CASE WHEN prosqlbody IS NULL THEN prosrc ELSE pg_get_function_sqlbody(p.oid) END) AS source,
    EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e') AS packaged
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
  WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND nspname !~ '^pg_'),
hazards AS (
  SELECT * FROM (SELECT oid, CASE WHEN lanname NOT IN ('sql', 'plpgsql') THEN 'is in ' || lanname || ', and may catch a serialization failure'
    WHEN source ~ '\m(when|or)(\s|--[^\n]*\n|/\*.*\*/)+("?(others|serialization_failure|deadlock_detected|transaction_rollback|out_of_memory|insufficient_resources)\M|sqlstate\s*''(40|53))'
      THEN 'can catch a serialization failure, as WHEN OTHERS does'
    WHEN source ~ '\m(when|or)(\s|--[^\n]*\n|/\*.*\*/)+("?((unique|exclusion|foreign_key|integrity_constraint)_violation|lock_not_available|object_not_in_prerequisite_state)\M|sqlstate\s*''(23(000|503|505|p01)|55(000|p03)))'
      THEN 'can catch an error that another transaction has caused, such as a duplicate key'
    WHEN source ~ '\mskip\s+locked\M' THEN 'skips locked rows'
    WHEN source ~ 'advisory(_xact)?_lock|\mlock\s+table\M|(^|[;''\n]|\m(begin|then|else|loop)\M)\s*lock\s' THEN 'takes an advisory lock or a table''s'
    END AS why FROM own) f WHERE why IS NOT NULL),
callers(oid, hazard) AS (
  SELECT oid, oid FROM hazards
  UNION SELECT caller.oid, hazard FROM callers JOIN own called USING (oid) JOIN own caller
    ON strpos(caller.source, called.name) > 0 OR NOT called.packaged AND strpos(caller.source, 'execute') > 0)
SELECT hazard::regproc::text, why FROM callers c JOIN own USING (oid) JOIN hazards h ON h.oid = hazard
WHERE c.oid = to_regprocedure($1) OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = c.oid) OR is_trigger AND NOT packaged
LIMIT 1`

// findHazard says why the requests must run one at a time under the schema with this fingerprint, or returns "".
func (a *applier) findHazard(ctx context.Context, conn *pgx.Conn, schema string) (string, error) {
	if a.connections == 1 {
		return "the configuration allows one connection", nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if schema == a.examined {
		return a.hazard, nil
	}
	var function, why, hazard string
	if err := conn.QueryRow(ctx, findHazardSQL, a.function+parameters).Scan(&function, &why); err == nil {
		hazard = fmt.Sprintf("the function %s %s", function, why)
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return "", err
	}
	if hazard != "" && hazard != a.hazard {
		a.log.Warn("requests run one at a time", "cause", hazard)
	}
	a.examined, a.hazard = schema, hazard
	return hazard, nil
}
