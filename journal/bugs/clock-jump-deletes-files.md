# One node's clock jump deleted acknowledged files

**Found by** a model testing the core. Files that no record named yet answered `not_uploaded` after a jump past the grace.

**Cause.** The catalog's leader judged the grace by its own clock.

**Fix.** Collection and the bucket's sweep use the earlier bound of [the time of a majority](clock-jump-doubles-write.md), and rows are stamped with the later. Files that are gone must be uploaded again.

**Cost.** None beyond the vote.

**Test.** `TestOneWrongClockCollectsNoFileInItsGrace`.
