# A call meets a problem that nobody has caused

**Found by** the random stories.

**Fix in part.** An add no longer comes to claim a field that its author never saw. A create no longer takes over from a delete that has found no record.

| Later seeds | What happened | Fix |
|---|---|---|
| 8107703, 8104486 | A lost create failed, and aborted the edits of a namesake. The restored copy lacked its record, which passed for having moved | The end of an epoch notes whether the copy had each edit's record, in `sendings.in_copy`. That is one lookup for each retained edit |
| | Likewise where the tablet's own move had taken the record | Its own moves are followed first |
| 8045782 | An aborted move's stand-in passed for an earlier sending, so it aborted a namesake's edit in its target | Stand-ins do not count |
| 8047139 | Withdrawing another user's unsent retry made it `lost_by_restore` | It counts as sent, as it does for its author |
| 8126972 | So it did a call that was sealed before the restore was known, and never answered | It is withdrawn, and shelved in case a later restore holds it |

**Open.** See the bug's scripts.

**Tests.** The stories `append-behind-two-removals`, `create-behind-delete-of-gone-record`, `lost-create-spares-namesake`, `namesakes-move-aborted-after-restore`, `aborted-move-spares-namesake-in-target`, `unanswered-call-is-withdrawn-after-restore` and `unsent-retry-is-not-lost-by-restore`.
