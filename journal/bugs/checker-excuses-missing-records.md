# The checker excused records that P4 and P5 do not

**Found by** a model reading the checker after tablets began to keep rows that have left their group.

**How it showed.** In no run. Seven wrong copies that were built for a test all passed: among them a record that was deleted before the last complete sync, a copy newer than its group's claim, and a record that vanished during a first sync.

**Cause.** The checker did not know which versions a tablet had held, so it allowed any. A kept row could be in any earlier state. A missing record was excused if it had ever passed through a place outside the need, or if a cursor named a group that no probe had seen.
Groups with a pending edit, groups across the edge of the need, and versions that no probe had seen were not compared at all.

**Fix.** The tap records each part that it passes on, and `localcopy.go` judges by those.

- Every claimed group is compared, but for the records with pending edits. Its version must have been sent, and must not have ended before the last complete sync.
- A kept row must be in a state that the tablet was sent, and that lasted until that sync or later. The same holds for the copy outside the need that hides a record.
- A record is owed from when the app last saw it, and only a change that the tablet can have heard of excuses it.

**Cost.** None to the product, which passes. A run compares some thousand groups in place of under a hundred.

**Test.** `TestALocalCopyMayDifferOnlyByRecordsThatAreBetweenGroups`. Seven of its cases fail without the fix.
