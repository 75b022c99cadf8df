# A moved record's conflict said that there was no record

**Found by** a model testing release 0.3.0.

**How it showed.** It named the mover as if they had deleted it, and `--keep lost` advised a put that is refused.

**Cause.** The redirect was ignored.

**Fix.** The conflict follows the trail, and shows `current_region` with the record and its writers there, if the token may read them. `--keep current` takes that record's hash.

A resolution that edits the record is applied where the record is. The conflict's shard commits a claim for one attempt. The record's shard applies the edit and notes that in one commit, and then closes the attempt. The claim is dropped, with the conflict if the edit applied.
A resolver that finds a claim first closes its attempt and ends it in the same way. The steps wait for a backup's cut as a move's do.

**Rejected.** A claim that holds the edit, for the next resolver to finish: someone who keeps `current` would then apply another's lost values, days later. An idempotency key in the target: it expires, and a claim does not.

**Cost.** Four commits in place of one, and a small row for good, for each such resolution. While a claim stands and the record's shard is down, the conflict cannot be resolved either way. After a crash between the edit and the drop, the conflict stays listed until the next try at it, which gets `not_found`.

**Tests.** `TestReview/moved_records`, `TestLostValuesReachARecordThatHasMoved`, `TestLostValuesReachAMovedRecordOnceThroughCrashes`.
