# A query of `RECORDS` was refused

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** `SELECT count(*) FROM RECORDS` failed on a store with one user.

**Cause.** SQLite tells its authorizer a view's name as the query spells it, and that was compared exactly.

**Fix.** The letter case is ignored.

**Cost.** None.

**Test.** `TestAQueryMayNameTheViewInCapitals`.
