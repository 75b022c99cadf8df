# A withdrawal showed an add in doubt twice

**Found by** a model testing the tablet library. A shared tablet showed 16 hours where the server had 8.

**Cause.** A withdrawal laid all edits over the copy, which already held an add whose receipt was lost. So did the repair of a damaged store.

**Fix.** Both now lay them over the record's base. See [shared-tablet-hides-record-with-waiting-add](shared-tablet-hides-record-with-waiting-add.md).

**Cost.** None of its own.

**Test.** `TestWithdrawalShowsAnAddInDoubtOnce`.
