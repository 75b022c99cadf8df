# `recover` left half of a reviewed call, and did not say so

**Found by** the runs of [recover-loses-trimmed-review](recover-loses-trimmed-review.md), and the lock's case by reading.

**How it showed.** 31 of 120 calls had one half applied and the other listed again. Nothing told the office that to dismiss those would lose hours. A part that was still locked would also apply in the new cluster, and stay on the list.

**Cause.** Mending took each part for a review of its own, and knew nothing of locks.

**Fix.** `recover` and `may-be-missing.txt` name each such call. A lock whose decisive part has survived gets its claim back, so the new cluster ends the review as usual.

**Rejected.** Applying the lost half while mending. Its records may have lost earlier edits, which tablets have yet to offer again.

**Test.** `TestAReviewInTwoRegionsEndsWholeOrIsNamed`, over all 32 ways to cut the three logs. It fails without either the naming or the locks' claims.
