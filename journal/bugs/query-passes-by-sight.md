# A query reads past a shared tablet's user

**Found by** an independent tester (a model).

**How it showed.** `WITH records AS (SELECT * FROM main.records) ...` gave Ben the records that only Ana may read, and `count(*)` of `main.records` or `stored` counted them.

**Cause.** [The sight](../who-reads.md) is a temporary view over the file's, and the authorizer allowed whatever a view named `records` read. SQLite reports a WITH clause's name as it does a view's. A count reads no column, and was always allowed.

**Fix.** Only a view with a random name may read the file's tables. It repeats the file's view, so that any use of that one is refused.

**Cost.** None. A count of the store's other tables, which tells what `Status` does, is still allowed: the authorizer cannot tell it from a count of a WITH clause's table.

**Left.** [A join with `USING`](join-counts-hidden-records.md).

**Test.** `TestNoQueryPassesByTheUsersSight`.
