# Damage to the first page locks in every edit

**Found by** a model testing the tablet library.

**How it showed.** One flipped bit in the first page made every `Open` fail.

**Cause.** The rebuild needs each table's root page from `sqlite_schema`, which had no second copy.

**Fix.** `STORE-schema` holds a copy, without the app's indexes, whose names would give fields away. The rebuild writes it into a blank first page in memory. Without a copy it reads the list with no regard to checksums. Failing that too, the file is kept as `STORE-unreadable`, and the store starts again with a problem that says so.

**Cost.** One small file. A store that is rebuilt from the copy loses the app's indexes, until the app calls `Index` again.

**Test.** `TestDamagedListOfTablesLosesNothing` and `TestStoreWithNoTableToBeFoundStartsAgain`. Both fail on 0.3.0.
