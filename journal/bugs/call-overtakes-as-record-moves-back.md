# A later call overtook an earlier one as their record moved back

**Found by** a model widening the checker, in seeds 4 and 10 of `TestSeedsInVirtualTime -restores`. It needed no restore and no fault.

**How it showed.** On a shared tablet Ana appends to a record in the north. The office moves it south, where Ben appends to it, and back north. Ben syncs while the office moves it south again. The list ended with his step before hers.
A put of a record that its app did not show was overtaken in the same way, by a later call in the region that the record had moved to.

**Cause.** The tablet asked, or looked, whether the earlier call's record was still where it had been, and then sent the later call. The record could move in between.

**Failed attempts.** Having a call also wait if the copy lacks its own record still failed in 3 of 3 runs. Asking where both names lead reversed none of 375 turns, but only narrowed the race.

**Fix.** The later call's own leader checks as it commits: see [the order of calls on a moved record](../moved-calls.md#order).

The later call said that it was behind only while the two named different regions. If it was sealed and cut off, and the earlier one then followed the record there, its retry applied first.
It now also says so behind a call to the same record that is unsent, or in a later upload (the story `sealed-call-stays-behind-one-that-follows`).

**Tests.** `TestACallWaitsThoughItsRecordMovesBackJustBeforeIt`, `TestACallThatIsBehindWaitsOnlyOnARecordThatHasArrived` and `TestTheOrderOfCallsIsCheckedOnRecordsThatAnEarlierReleaseMoved`.
The checker now compares the order in records that move, and its fitters play this story.
