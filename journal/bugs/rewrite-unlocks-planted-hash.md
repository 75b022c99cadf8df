# Saving a record unlocked a planted hash

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** A user wrote a hash from another region into her record. The office put the record back, and she could read the file.

**Cause.** Every reference in an edit was noted in its writer's name, changed or not.

**Fix.** Whoever saves another's pending reference again makes it count only by an upload since it was written, or by one that no other reference uses. A move carries the reference's own entitlement, whoever moves it. References that have been unlocked cannot be told from honest ones.

**Cost.** Such a rewrite waits for a read of the record.

**Tests.** `TestSavingOrMovingAPlantedHashDoesNotUnlockIt`.
