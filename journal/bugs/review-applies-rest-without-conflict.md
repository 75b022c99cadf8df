# A review applied an add without its call's append

**Found by** an independent tester (a model), as a lead.

**How it showed.** A call appended to an order and added to it, and met `deleted`. The append became a conflict, and the add was listed. Once the office had put the order back, the review applied the add alone. Nothing was lost.

**Cause.** Nothing tied the item to its conflict.

**Fix.** The two share a position. A review that would edit the conflict's record is refused, and names the conflict, until that is resolved or the review is forced. That costs a lookup.

While the record stays deleted the item cannot apply to its other records either, since a listed call applies whole.

**Test.** `TestTheRestOfACallWaitsForItsConflictOnTheSameRecord`.
