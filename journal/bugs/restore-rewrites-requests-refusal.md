# A restore turned PostgreSQL's refusal into "another copy may have saved it"

**Found by** an independent tester (a model). 0.5.0 did not have it.

**How it showed.** A tablet had a problem with the code 23514. After a restore that was `sequence_reused`, and its retry was parked too.

**Cause.** A refused request's put leaves its upload as the epoch ends, and so passes for a call that failed there. The backup held the put, which was taken to mean that the call had applied.

**Fix.** What becomes of its put changes no problem that PostgreSQL has refused, and no retry of one. That costs nothing.

**Test.** `TestARefusalKeepsItsReasonAndCanBeRetriedAfterTheClusterIsRestored`.
