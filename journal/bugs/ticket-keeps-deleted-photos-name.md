# A ticket keeps a deleted photo's name

**Found by** an independent tester (a model).

**How it showed.** After its record was deleted and `Retain` had passed, a browser's store still had an attachment's name, hash and size.

**Cause.** [A write's ticket](dying-tab-leaves-outcome-unknown.md) kept its result until the same tab wrote again, or for 31 days.

**Fix.** The end of a sync drops each result whose file no edit or problem names any more.

**Cost.** One small read at the end of a sync. A tab that thaws later than that gets `unknown_outcome` for its `attach`.

**Test.** `TestATicketKeepsItsAttachmentNoLongerThanItsEditDoes`.
