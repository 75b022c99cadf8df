# A 0.1.0 tablet's put or delete destroyed changes that it had not seen

**Found by** a model reading the limits that the manual admitted. Release 0.3.0 has it.

**How it showed.** The office added a note to a record. A tablet on 0.1.0 that had been offline put or deleted the record, and the note was gone with no conflict. Its put also brought back a deleted record. Its create-if-absent made a second copy of a record that had moved away.

**Cause.** Version 1 edits do not say what their writer saw, so they were taken to overwrite on purpose. Its create is the same bytes as the first step of a move back.

**Fix.** The gateway passes a version 1 request's needs and cursors on with its uploads. Today's library marks the uploads that 0.1.0 had sealed with `first_version`, and they get the same.
- A put or delete applies, and what it replaces is kept as the conflict `overwrote`, unless the record is within the needs and the log shows it unchanged since the cursor, through splits and merges. Keeping what lost to a delete brings the record back.
- The device's own earlier edits are no rivals. The leader remembers the hashes that they have made of records that the device had.
- A put that saw a record, which has since been deleted, is the conflict `deleted`.
- A put replaces a redirect only if its body is that of the record that the redirect leads to, or the device holds that record's region and has seen the record leave. Any other put is the conflict `moved`.

**Rejected.**
- Refusing with `changed`. After a trim or a restore the cursors show nothing, and sound edits would fail.
- A stored row for each record that an old tablet edits, in place of the leader's memory. It would outlive its use, and only saves a needless conflict.
- Comparing bodies alone, and then giving the device's own edits of the original a second to arrive. The real 0.1.0 holds those edits back behind the delete of any earlier move, which waits for the very upload that is being judged. Of several jobs that were edited and handed back offline, only the first got through.

**Still open.** In both, the request is byte for byte that of a sound edit.
- The user edits while a sync is bringing the rival's change, and the next sync sends the edit. The tablet stores nothing that tells this from a user who first saw the change. Only a conflict for every put and delete would catch it. That would bury the true ones, and keep every deleted record against the promise of erasure. `internal/lab/openbugs/testdata/old-tablet-overwrites-unseen` shows it.
- A create still doubles a moved record if it has exactly that record's fields, or the tablet holds the record's new region, or has queued the create behind a move, and its cursors do not show that it has missed the move.

**Cost.** Each edit by version 1 searches its group's log since the cursor, up to 4 MiB, and a forwarded upload carries its tables' cursors. A leader keeps up to 4 MiB of hashes. Not timed. Version 2 pays nothing.
- There is a needless conflict where the server cannot tell: the cursor is trimmed, from before a restore or left out, or the leader has changed since the device's own edit and it has not downloaded since.
- A move back whose copy differs becomes a problem, and the record stays, if the tablet has dropped the old region from its needs, or its groups in the new one have been split or trimmed since its last sync.

**Test.** `TestAVersion1PutOrDeleteDestroysNothingUnseen`, `TestAVersion1CreateDoesNotDoubleAMovedRecord`, and `TestAFrozenDeleteOfFormat1DestroysNothingUnseen` on a store that 0.1.0 made.
A script with the real 0.1.0 program showed five faults before the fix and none after it, and no conflict for three sound edits and three moves back. The checker takes such a conflict from the receipt, and checks its values against its model.
