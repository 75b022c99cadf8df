# A withdrawn delete gave a moving record another's fields

**Found by** a model testing the tablet library, as a lead.

**How it showed.** An app deleted a record, moved another with its id into that region and on to a third, and withdrew the delete. The third region showed the first record's fields, as pending.

**Cause.** The replay that reworks later edits took the arrival for an edit of the record that had been deleted.

**Fix.** It stops where another record is moved in (`untilReplaced`).

**Cost.** None.

**Test.** `TestWithdrawnDeleteLeavesAMovingNamesakeItsFields`. It fails without the fix.
