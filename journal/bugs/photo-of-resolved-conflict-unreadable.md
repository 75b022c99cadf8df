# A photo copied from a resolved conflict could not be read

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** The office resolved a conflict, and then put its photo on a new order. That answered `not_uploaded` for good.

**Cause.** Only a record noted when it dropped a reference, so nothing showed that the office could have read this one.

**Fix.** Deleting a conflict or a refused edit notes its references too. What 0.3.0 dropped left no such row: those files are kept, and must be attached again.

**Cost.** One row for each such deletion, until the grace has passed.

**Tests.** `TestAFileCanBeCopiedFromAConflictThatHasBeenResolved`, `TestDroppingARefusedEditIsNoted`.
