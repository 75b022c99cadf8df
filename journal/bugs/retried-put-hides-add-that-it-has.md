# An add counted twice if it was retried after a put that had its sum

**Found by** the random stories, seed 9104982.

**How it showed.** A user adds 5 to a record and saves its form, while the office deletes it. Both edits fail. The add can only be made again once the put has brought the record back, with the sum in it. Then it counted again.
So it did after a retried create, or an overwriting put.

**Cause.** A put names the failed adds whose sums it sets. A retry that sets all of its fields kept those names only if it equalled the failed put, which one with a place to add does not.
And a put that failed together with the add had never been drafted without it, so it named none.

**Fix.** A failed put's problem names the adds that have failed before it or with it. Its retry keeps those of the fields in which it has the same value.

**Not covered.** A put that is aborted while the add before it is still on its way. It has no base by the time that the add fails.

**Cost.** About 15 bytes in a problem for each such add.

**Tests.** The stories `retried-put-makes-record-again-with-its-sum`, `retried-add-behind-saved-put-that-made-record-again`, `retried-put-creates-with-sum-that-was-aborted-too`, `retried-put-of-deleted-record-has-aborted-sum` and `retried-overwrite-has-aborted-sum`.
