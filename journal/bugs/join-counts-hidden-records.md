# A join counts records that a shared tablet hides

**Found by** a model that read [another fix](query-passes-by-sight.md). It is open.

**How it shows.** Ben may read one of two records, and `SELECT count(*) FROM stored JOIN (SELECT 'north' AS region) USING (region)` gives 2. Such a join could also test a guess. So could one that also has a `WITH` table named `stored`, whose count is let through. A query that selects a column is refused. It takes an app whose SQL names a table that the manual does not.

**Cause.** SQLite does not tell the authorizer of a column that only `USING` names.

**No fix was tried.** A check of the query's text would refuse an honest `WITH` table of the same name.

**Test.** The open bug's script, which fails as expected.
