# After a restore, an absent user held up all of another's edits to a region

**Found by** the model that fixed [shared-tablet-reorders-edits-after-restore](shared-tablet-reorders-edits-after-restore.md), as a cost of that fix. It was never released.

**How it showed.** One of Ben's lost uploads touched a record that Ana had edited. Until she synced, none of his later edits to the region left the tablet, whatever their records.

**Cause.** Each upload names its predecessor, so a chain stopped at the first one that had to wait.

**Fix.** `setAside` (`device/lost.go`) takes such uploads out of their chain's order. They keep their numbers, so each still applies once after any further restore. They drop `after`, and the tablet keeps their order itself: an upload without `after` travels alone. `stored_through` stays below the oldest pending upload. Without that the server answers `below_mark`, and the waiting edits are lost. Servers need no change.

**Cost.** One request for each upload that was set aside, and one or two for its successor. Not timed.

**Left.** An upload waits whole, so edits of other records that were first sent in it wait too. Sending those under a new number would double them if a backup with the original were restored later.

**Test.** `TestAbsentUserHoldsUpOnlyTheirRecordsAfterARestore`, which also restores a backup that was taken while uploads were aside.
