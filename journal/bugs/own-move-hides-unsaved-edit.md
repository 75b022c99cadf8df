# An unsaved edit vanished once the tablet's own move out of its needs was saved

**Found by** an independent tester (a model).

**How it showed.** One user moves an order to a region that the tablet does not need, and another edits it there. After the first has synced, no read had the record. A create in place of the move did the same.

**Cause.** The move's arrival settled at once, since no download would ever bring it. A sync fetched a record outside the needs only if others had moved it.

**Fix.** A saved arrival or create stays in view while a later edit waits on it and the copy has no row. The next sync fetches the row, for any waiting patch, add or append that lacks one.

**Cost.** One group's download for such a record, once. If others delete the record before that, it shows until the edit's author syncs.

**Test.** `TestAWaitingEditStaysInViewBehindASavedMoveOrCreateOutsideTheNeeds`.
