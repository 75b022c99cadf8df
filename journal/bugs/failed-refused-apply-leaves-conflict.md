# Each failed `refused apply` left a conflict, so one add could be applied several times

**Found by** a model testing the office's fixes.

**How it showed.** The office applied a refused add while its record was deleted. The call stayed on the list, and each try also stored a `deleted` conflict with the same values. Once the record was back, all of them could be applied.

**Cause.** A failed call's conflicts were stored whoever held its edits.

**Fix.** `run.keeps` stores no conflict of a review that failed, since the list still has the call. That covers `changed` too. Conflicts that are stored already cannot be told from a writer's own, and stay.

**Cost.** None.

**Test.** `TestReview/failed_reviews`, which fails without the fix.
