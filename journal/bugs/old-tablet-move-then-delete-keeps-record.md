# A record that a 0.1.0 tablet moved and then deleted stayed in its source

**Open** if the tablet moves the record twice or more before it deletes it. **Found by** a model testing the upgrade. Releases 0.2.0 and 0.3.0 have it.

**How it showed.** Offline, a lone tablet moved a record south and deleted it there. After the sync the record was in the north, with the problem `impossible`.

**Cause.** The copy and its delete reach the target before the departure reaches the source. The guard did not tell a copy that had never arrived from one that its own maker had deleted.

**Fix.** The row that notes an id's end has a hash of the deleting device. A copy is noted even if its own upload deletes it, with the hash of what was put. If the departure's device has both made and deleted the copy, and the original has those fields, the departure is a plain delete: the rules for deletes apply, and it leaves a tombstone and no redirect.

**Rejected.** Any tombstone after the copy. A rival who saw both records may have deleted the copy as the spare one, and the departure would then lose the record.

**Not covered.** The departure is still `impossible` until the cluster's upgrade has ended, and if the copy's own later move had ended before the delete. Records that have stayed are not mended: the tablet shows the problem.

**Cost.** Nine more bytes for each deleted id and for each copy. One more row is read when a record is asked for and not found. Not timed.

**Test.** `TestATwoStepMoveWhoseCopyHasBeenDeleted`. The tester's script with the real 0.1.0 passes. Of 60 random stories of a lone 0.1.0 tablet, half of them upgraded on the way, 4 ended with wrong records before and 7 after a restore; now none does.
Of 160 other stories, 21 ended wrong before and 32 after a restore; now 3 do. All three failed before too, have several moves, and show `impossible`. One leaves the record in two regions.
The likely cause is that a copy is noted only if it is its record's first edit in its upload. The script in `internal/lab/openbugs` shows the shortest.
