# An add brought back a removed field that an unsaved edit had made

**Found by** a model checking the record of requests.

**How it showed.** Ben's unsaved add made `hours`, and Ana added 5 on top. His was saved, the office removed the field, and hers made it again with no conflict. The fix's tests showed the same for one user after a lost reply, and for an add behind the tablet's own move.

**Cause.** An add does not claim a field that only an unsaved edit has made, since that edit may fail. Nothing made the claim once it had been saved.

**Fix.** A receipt makes the claim in the unsent adds that saw a field which the upload has set, or has moved with its record (`sqlstore/existed.go`). An add always waits for the receipts of its record's earlier uploads, so it is still unsent then. Adds that 0.3.0 queued get the same.

**Rejected.** To claim always, and take that back when the earlier edit fails. Two adds to a new field could no longer share an upload, and wherever the claim stays, as behind a parked edit, an add would be lost to a conflict with nobody.

**Cost.** One indexed query for each receipt, and a pass over a record's queue if it has unsent adds. Not timed.

**Tests.** `TestAnAddDoesNotBringBackARemovedFieldThatAnUnsavedEditHadMade`, `TestAnAppendDoesNotBringBackARemovedListWhoseReceiptWasLost` and `TestAnAddBehindAnOwnMoveDoesNotBringBackARemovedField` fail without the fix. `TestAnAddMakesAFieldThatItsWriterHadRemoved` guards the other side.
