# A shared tablet refused to count a query's own table named `stored`

**Found by** an independent tester (a model). No release had it.

**How it showed.** `WITH stored AS (SELECT DISTINCT ...) SELECT count(*) FROM stored` was refused.

**Cause.** [Another fix](query-passes-by-sight.md) refuses a count of the store's table of that name, and SQLite's authorizer reports the two alike.

**Fix.** It is allowed if the query's text defines such a table.

**Cost.** A query that is written for the purpose can so count the store's rows.

**Test.** `TestNoQueryPassesByTheUsersSight`.
