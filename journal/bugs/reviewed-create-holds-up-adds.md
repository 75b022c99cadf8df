# A reviewed create made needless conflicts of the adds on its record

**Found by** an independent tester (a model), as a lead from a checked record.

**How it showed.** After a restore the office applied a listed create. Other tablets' adds to that record then met `kept_server`.

**Cause.** Every put of the office's counted as a total that may include lost adds.

**Fix.** A listed put whose author saw no record does not. That costs nothing.

**Test.** `TestAReviewedCreateHoldsUpNoAddThatIsOfferedAgain`.
