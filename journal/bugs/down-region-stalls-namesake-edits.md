# An unavailable region holds up edits to a healthy region's record with the same id

**Open.** **Found by** a model testing the fix of [calls-on-both-rows-reverse](calls-on-both-rows-reverse.md), which caused it. 0.3.0 saves the edit at once.

**How it shows.** Two regions each have their own record 17. A tablet edits both, and the first one's shard has no leader. The second edit is not sent until that shard is back. Nothing is lost. Under `Live`, each new edit also asks about the pair again, and so waits out the second that a node allows for the question.

**Cause.** Only the earlier call's region is asked whether its record is still there (`device/namesakes.go`). Without an answer the two rows may be one record, so the later call waits.

**Considered.** No code was written for any of these.

- Taking no answer for "still there", or undoing that fix. Calls on a moved record would apply in reverse again, which is worse than a wait.
- Asking the later call's region whether its record has ever arrived from elsewhere. The rows `arrived/` and `copied/` (`store/trails.go`) would tell, but 0.3.0 wrote neither, and a move in two steps under 0.3.0 looks like a create. So their absence proves nothing for older records. A proof needs a mark on records that were created since the upgrade, and a second answer in `Whereabouts`. Older records would still wait.

**Test.** The script `down-region-stalls-namesake-edits`, which is expected to fail.
