# `Ready` stayed true while a table was being purged

**Found by** a model that recorded requests and answers under faults.

**How it showed.** During a sync under a token that no longer covered a need, `Ready` was true before and after a read that found none of its records.

**Cause.** `Ready` and `Status` asked the engine's groups, which change only when the store's commit has returned. That commit deletes the rows first, in many transactions.

**Fix.** The engine notes the ranges that a commit drops before it begins, and no need that overlaps one is ready. If such a commit fails midway, its groups are marked for repair in memory, as they already were in the file.

**Rejected.** Marking the groups beforehand. A commit may drop only the part of a group that is not needed, and the need would have flickered.

**Cost.** One more turn of a mutex for each commit.

**Test.** `TestANeedIsNotReadyOnceItsRecordsAreBeingDeleted`.
