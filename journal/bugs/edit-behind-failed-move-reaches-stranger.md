# A review gave an edit behind a failed move to another record

**Found by** an independent tester (a model), twice: also as `review-behind-failed-move-edits-stranger`.

**How it showed.** The move met `deleted`, and the add behind it was listed. `refused apply` booked it to a record that had moved in before the listing.

**Cause.** The add was made in the move's target and listed in its source, where it had no position.

**Fix.** It is handed in with the move's.

**Cost.** A few bytes for such an edit.

A call that also edits other records of the target is listed there, and at first its review checked only the trail. It now asks the source's shard too.

**Tests.** `TestAReviewInAFailedMovesTargetGivesItsEditToNoOtherRecord`, `TestAReviewGivesAnEditBehindAFailedMoveToNoOtherRecord`.
