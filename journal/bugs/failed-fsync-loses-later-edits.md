# After a failed fsync, a power cut loses later edits

**Found by** a model testing the tablet library.

**How it showed.** One fsync of the log failed. Nineteen later edits were confirmed, and all were gone after a power cut.

**Cause.** Linux counts the pages of a failed fsync as clean. They included an earlier commit that had asked for no sync, so the log had a hole, at which recovery stopped.

**Fix.** A layer under the log of both databases writes everything since the last good sync again, at once, and lets no sync succeed before it has.

**Cost.** None until a sync fails.

**Test.** `TestFailedSyncLosesNoLaterEditAndSavesNoRefusedOne`. It fails on 0.3.0.

**Rejected.** A checkpoint after the failure, which an open query can hold back.
