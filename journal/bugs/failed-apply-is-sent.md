# An edit that Apply refused is sent after a restart

**Found by** a model testing the tablet library.

**How it showed.** The commit's fsync failed, the app was killed, and the user's second try made 6 hours of 3.

**Cause.** The commit's frames were whole in the log. The open connection ignored them, and the next opening recovered them.

**Fix.** After a failed commit the log is cut back to the last good one, and synced. That needs no free space. If it fails too, the error is `ErrUnknown`. A full disk at a sync is `ErrDiskFull`.

**Cost.** None until a commit fails.

**Test.** `TestFailedSyncLosesNoLaterEditAndSavesNoRefusedOne`. It fails on 0.3.0.
