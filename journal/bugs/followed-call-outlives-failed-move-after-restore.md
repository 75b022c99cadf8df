# After a restore, a call applied although the move that it depended on failed

**Found by** a model that played random stories on real stores.

**How it showed.** A tablet moved a record south and patched it there. The patch followed the record to the east. After a restore the move failed, and the patch applied.

**Cause.** Dependents were found by their present region, and following had changed that.

**Fix.** A call that has followed its record also depends on the failed premises of the region that it was made for, whether they have followed or not. After a restore all such calls are in `vacated`, so no new index is needed.

**Cost.** None.

**Test.** `TestFollowedCallFailsWithItsMoveAfterARestore`, `TestFollowedCallFailsWithItsConditionAfterARestore`.
