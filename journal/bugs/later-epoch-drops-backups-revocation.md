# A restore drops a revocation that its own backup holds

**Found by** a model testing this round's fixes of restore and of file references.

**How it showed.** Monday's backup was restored in haste. Friday's was then restored with the files of the nodes in between, and a device that Friday's had as revoked read records.

**Cause.** Positions were ordered by epoch first, as if a later epoch knew all that an earlier one did. Its access file replaced the backup's state, and earlier entries of the logs counted as applied.

**Fix.** A state accounts for an entry only in its own epoch, or where a restore has noted that it merged it. The latest state of every other epoch is applied as withdrawals, unless a reinstatement is known to follow. Retired keys are the union of all states'.

**Cost.** A device that a later epoch reinstated is revoked again if no log or note of that epoch is given.

**Test.** `TestALaterEpochOutdatesNoWithdrawalThatItsRestoreMissed`.
