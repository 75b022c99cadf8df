# A join counted records that a shared tablet hides

**Found by** a model that read [another fix](query-passes-by-sight.md).

**How it showed.** Ben may read one of two records, and `SELECT count(*) FROM stored JOIN (SELECT 'north' AS region) USING (region)` gave 2. Such a join could also test a guess.

**Cause.** SQLite does not tell the authorizer of a column that only `USING` names, and reports a count of a `WITH` table as it does one of the store's.

**Fix.** While there is a sight, a query whose text has the name of one of the file's tables is also compiled beneath a `WITH` clause that defines those names as broken tables. That fails just if the query uses one. `main.` before such a name is refused by the text.

| Rejected | Why |
|---|---|
| Refusing the names wherever they stand | `count(*) AS late` and `WITH problems AS` are honest, and would fail only on shared tablets |
| Temporary views that hide the tables | The store's own statements on that connection would meet them too |

**Cost.** One more compilation for such a query, on a shared store.

**Test.** `TestNoQueryPassesByTheUsersSight`.
