# A photo in a computed field stays closed for a reassigned user

**Found by** the model that fixed [resent-request-closes-rows-photos](resent-request-closes-rows-photos.md), of which this is the rest.

**How it shows.** A column of photos is published through an expression. Ben adds a photo beside Ana's, and syncs after he has been reassigned. Hers is `not_uploaded` when the order reaches his new region, until he uploads it.

**Cause.** His request names a file that he can no longer read, and the nodes cannot tell that the field has no [hidden source](field-of-same-name-opens-hidden-file.md).

**Tried.** Going by the field's name alone leaked.

**Fix in part.** An expression over one column, which all audiences with that field share, counts as a column: it shows them all the same. The connector works that out in `init`, at no other cost.

**Test.** `TestAFileFollowsItsRowThroughAnExpressionOnlyIfThatHidesItFromNobody`.

**Left.** An expression over several columns, one that differs between audiences, and a file in two fields. There the same request could open a hidden file, so this is the safe refusal.

**Rank 3.** The download is refused, nothing is lost or leaked, and attaching the file again opens it. A fix must know which column each part of an expression's value comes from, which is not small.
