# A call applied after its premise had failed, once their record had moved on and back

**Found by** a model that played random stories on real stores.

**How it showed.** Three calls waited on a shared tablet. The office moved their record south and then east, where the first call's author had no access. It then moved the record back south. The second call followed it there and failed on its condition, and the third applied. No restore is needed.

**Cause.** A call that follows its record notes the new region in the record's later edits, and dependents are found by that note. An edit that had a note already kept it, so the third call was still bound for the east.

**Fix.** The note is replaced. A move keeps its own target.

**Cost.** None.

**Test.** `TestDependentFailsWithItsPremiseAfterTheRecordHasMovedOn`.
