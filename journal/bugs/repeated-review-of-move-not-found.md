# A repeated review of a refused move was told that there is no such call

**Found by** the model that made resolutions and reviews [recognise their idempotency keys](repeated-resolution-answers-not-found.md).

**How it showed.** `refused apply` moved the record, its reply was lost, and the repeat got `not_found`.

**Cause.** The receipt was noted by the commit that takes the call off the list. For a move that is a later commit, which any leader may make, and which did not know the request.

**Fix.** The listed move carries the request's hash, and its end notes the receipt if the target took the record.

**Cost.** One more field in a stored move, which is set only once every node has been upgraded.

**Test.** `TestReview/refused_moves`, which fails without the fix.
