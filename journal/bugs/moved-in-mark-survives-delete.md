# A new record passed for the moved one that had had its id

**Found by** a model checking what [an earlier fix](row-changes-moved-in-tablet-record.md) had left.

**How it showed.** A record was moved to the west and deleted, and another was made there under its id. An import's row for that was rejected, because "another writer has moved a record with this id to the region".

**Cause.** The imprint that marks an arrival outlived its record until the sweep, which leaves ids that are in use again.

**Fix.** The entry that deletes such a record replaces its imprint by a tombstone, as the sweep would.

**Cost.** One look-up for each table in which an entry deletes records. Not timed.

**Not mended.** A mark that has survived already looks like a true one. `--ids unique` gets past it.
A delete and a put in one call, or in one upload without calls, replace the record and do not end it: the feed has no delete, and redirects still lead to it. So it keeps its mark, as after any put.

**Test.** `TestARecordIsNotTakenForTheMovedOneThatHadItsID`.
