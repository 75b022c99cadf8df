# An import revives a record whose delete under 0.2.0 has left the log

**Open.** Found by the model that fixed [the rest](import-revives-record-deleted-under-0.2.0.md). Another model checked the argument below against 0.2.0's source.

**How it shows.** A record is exported and deleted under 0.2.0, and the log is trimmed. After the upgrade, importing the export brings it back. `internal/lab/openbugs/testdata/trimmed-delete-of-0.2.0-revived` shows it.

**The part that could be fixed.** The logs of a cluster that had gone through 0.3.0 were not read, though they might still hold such deletes. They are now read after any upgrade, so imports and searches wait for that after one from 0.3.0 too. `TestDeletesCountAfterTwoUpgrades` shows it.

**Why no fix is possible for the rest.** Take two histories. In one, pole 1 is made, exported and deleted. In the other, pole 2 is, and a user changes the row's id to 1 to add a pole. The import must create nothing in the first, and pole 1 in the second.
- The files are the same. An export of 0.2.0 has `_region`, `_type`, `_id`, `_place` and the fields, and no hash, version or time.
- The clusters are the same. A delete under 0.2.0 takes the id's location away, and leaves an imprint only if an import had named the record. After the trim no log or history has the id, and both have the same versions, counts and digests.

**Rejected.** Erring the other way, with a conflict for each row that finds no record in a table from before the upgrade. That stops every new row of every file for good, and the way out, `--overwrite`, destroys others' edits.
Doing so only for exports without `_exported` would still stop the programs that write that format, and miss all other files. The manuals of both releases say that such a row is taken for a new record.
