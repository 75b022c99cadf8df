# An import revives a record whose delete under 0.2.0 has left the log

**Refused for exports. For other files it is an upgrade step.** Found by the model that fixed [the rest](import-revives-record-deleted-under-0.2.0.md). Another model checked the argument below against 0.2.0's source.

**How it shows.** A record is exported and deleted under 0.2.0, and the log is trimmed. After the upgrade, importing the export, or any file with a row for it, brought it back.

**The part that could be fixed.** The logs of a cluster that had gone through 0.3.0 were not read, though they might still hold such deletes. They are now read after any upgrade, so imports and searches wait for that after one from 0.3.0 too. `TestDeletesCountAfterTwoUpgrades` shows it.

**Why no fix is possible for the rest.** Take two histories. In one, pole 1 is made, exported and deleted. In the other, pole 2 is, and a user changes the row's id to 1 to add a pole. The import must create nothing in the first, and pole 1 in the second.
- The files are the same. An export of 0.2.0 has `_region`, `_type`, `_id`, `_place` and the fields, and no hash, version or time.
- The clusters are the same. A delete under 0.2.0 takes the id's location away, and leaves an imprint only if an import had named the record. After the trim no log or history has the id, and both have the same versions, counts and digests.

**A safe refusal for exports.** An export's row says that its record has existed, and an export without `_exported` is from 0.3.0 or earlier. In a cluster that has run such a release, that row now creates no record: it is rejected, and `--overwrite` on the rejects creates those that are wanted.
A program that writes this format adds an empty `_exported`. `TestAnOldExportCreatesNoRecordThatMayHaveBeenDeleted` shows it.

**None for other files.** What remains takes a row that no import since 0.2.0 has had, for an id that was deleted under 0.2.0 or earlier and trimmed. That row differs in nothing from any other new row.
- The only refusal that covers it is of every new row of every file, for good. Ending it with a baseline would cover only the rows of that one file, and the operator has no list of those deletes either.
- It could not be kept to the clusters at risk. One that has come through 0.4.0 records only that it was upgraded, not from what, so all that began on 0.3.0 would be refused too.
- Refusing only a table's first import does not hold: its own first upload leaves imprints, and the rest would pass.

**Confirmed by a second model,** from this argument. It also weighed refusing a plain file's new rows only in tables that are older than the upgrade: those are the tables that nightly files add to.

**A limit from 0.7.0 on, confirmed by a second reader (a model).** The two histories above leave the same file and the same cluster, so no code can treat them differently.
The reader also weighed a refusal that ends once the operator has compared the table with a backup of 0.2.0. Nothing says that such a backup exists, or that it is older than the delete, so the command would only take the operator's word, which the upgrade step already asks for.
