# An append that followed its record hid it

**Found by** a model testing the tablet library. The link dropped after the first reply, and the record was in neither region.

**Cause.** The row that came in the new region was hidden behind a shown row that did not exist.

**Fix.** The record is shown as the copy has it, and the append joins it with its receipt. See [shared-tablet-hides-record-with-waiting-add](shared-tablet-hides-record-with-waiting-add.md).

**Cost.** None of its own.

**Test.** `TestAddThatFollowsItsRecordDoesNotHideIt`.
