# A deleted record's id stayed in the rows about its files

**Found by** a model testing erasure.

**How it showed.** A record with an attachment was deleted. After retention and erasure had passed, a new backup still held its id, against P9.

**Cause.** The rows `files/r/` and `files/d/` last for the file's grace, and had the id in their names.

**Fix.** Once the upgrade is complete, `files/d/` rows are named by a hash of the id. A `files/r/` row needs the id while its record may name the file, since the collector asks about it.
So the collector renames it, at the second collection that finds neither the reference nor the record. Whoever has the id still finds the row, and writing the reference again gives it its old name.
The same collections rename the rows that 0.3.0 stored. They come at least at each quarter of the log's age limit, but not within three seconds.

A reference is noted before its edit commits, so an edit that was under way for two collections could bring a record back whose row has only the hash.
Its downloads work. Before such a row is deleted, the record's shard looks through the table's ids for the hash, so its file is kept too.

**Cost.** Each reference that is written costs one more read. On a day when such rows expire, each shard that has some has their tables' ids read, once for each thousand of those rows.

**Tests.** `TestADeletedRecordsIDLeavesTheRowsOfItsFiles`, also from 0.3.0, `TestAFileIsCollectedAfterItsRecordsIDHasLeft` and `TestARecordThatHasComeBackIsFoundByTheHashOfItsID`.
