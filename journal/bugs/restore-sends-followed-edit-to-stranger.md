# After a restore, an edit that had followed its record was applied to another with its id

**Found by** a model testing the core.

**How it showed.** At the backup, east had pole A and west had pole B, both with the id 7. B was deleted, A moved to west, and a tablet's add followed it. After the restore the add went to B, with no problem shown. Without B it became the problem `deleted`, though A was alive in east.

**Cause.** The target asked only whether the id had ended there, and took for granted that the record had arrived.

**Fix.** Unless the target has itself taken the id in straight from the edit's origin, its leader follows the trail from that origin. If that does not lead to the target, the call goes back there.

The first fix asked the shard's verdict on the last move from that origin, which names no target. So a move to another region of the same shard passed for an arrival: a patch reached a stranger, a delete did nothing, and an overwriting put made a second record.
The verdict must now be at the position of the region's own last arrival. Putting the target in its key would have needed a migration of rows that hold only hashes.

**Rejected.** Sending back every edit without a known arrival. Two-step moves under earlier releases have left none, so their edits would have gone to and fro. And it misses a stranger that has taken the same last step.

**Cost.** An edit that has followed a redirect costs three more look-ups. One that has followed several, or an old two-step move, also waits for the shards on its trail. Not timed.

**Not mended.** Edits that have reached a stranger cannot be told from others. If a fork loses a record's arrival and keeps its departure, the redirect itself leads to the stranger.

**Tests.** `TestACallThatHadFollowedItsRecordFindsItAfterARestore`, and the stories `followed-*-after-restore`.
