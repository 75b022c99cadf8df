# A tablet with a slow clock that was named for review had its new edits refused

**Found by** an independent tester (a model).

**How it showed.** With its clock ten minutes slow, a tablet synced with the restored cluster and added 5 hours. They went to the office's list.

**Cause.** `refuseUndone` dated the calls that were never sent by the tablet's clock.

**Fix.** The store notes its last edit as it learns of a restored cluster's epoch, and an upload says which of its edits are later. That is outside the content, so copies of a store still seal alike.
The clock now dates only the unsent calls that were made on the copy from before the restore.

**Cost.** About 14 bytes for each upload to a cluster that has ever been restored.

**Rejected.** Going only by what was sent, which would let the unsent rest of a mistake apply.

**Test.** `TestATabletThatIsNamedForReviewSavesItsNewEditsWhateverItsClock`.
