# A retried append counts again on a record that an overwriting put has copied

**Found by** the random stories, seed 8030087.

**How it shows.** An append fails, and a put carries its item to the record, which the office has moved. The user overwrites the record there, and retries the append. A restore undoes the move.
The overwriting put then makes a second record in the target, with the item in it, and the retry appends it once more. The first record is right.

**Cause.** The mark that the append has counted is with the first record. The overwriting put does not name it, since the item was saved by the time that it was made.

**Fix.** A put that saw a record before a restore, and finds none, is [parked](../park-after-restore.md). So is such a delete, which used to pass for saved.

**Test.** `TestEditBehindAMoveThatARestoreUndoesNeitherMakesARecordNorPassesForSaved`.
