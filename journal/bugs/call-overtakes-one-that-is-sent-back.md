# A call overtook one that was sent back to its first region

**Found by** [the stories](../stories.md), as a `deleted` and an `overwrote` that the model could not explain (seeds 411416 and 400482).

**How it showed.** A tablet appends to a record in A, which the office moves to B, and then deletes it in B. The delete applied first, and the append failed as `deleted`. With two patches, the older value would have won.

**Cause.** A call that has followed its record is sent back if the leader doubts that it has reached the same one. We had taken that for a certainty, after which order cannot matter. There were two ways to a false doubt.

- The id had once been deleted in that region, and a restore had made the positions incomparable. The call came back by the same redirect, but a later call of its upload, made for that region, had applied by then.
- Deciding an upload wrote its doubts into the upload. A delete can need new revisions, and the batch is then decided again: the second time, the calls *before* the delete were in doubt too.

**Fix.** Those doubts belong to one attempt, and are recalled from the receipt in an upload's later entries. And behind a followed edit, only edits from the same region share its upload.
Having the leader answer `out_of_turn` would have saved a rare round trip, but tablets of 0.4.0 take that for a failure.

**Tests.** The stories `followed-call-keeps-its-turn-when-decided-again` and `call-stays-behind-one-that-is-sent-back`.
