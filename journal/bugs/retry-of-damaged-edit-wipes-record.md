# Retrying a damaged edit empties the record

**Found by** a model testing the tablet library.

**How it showed.** `resolve --retry` of a `store_damaged` put overwrote the office's record with `{}`.

**Cause.** For an edit whose values were lost, the repair made up one with only a name and an operation. That reads as an overwriting put or delete.

**Fix.** Such a problem's edit has no operation, so `Apply` and `Resolve` refuse it, with the rest of its call. This is decided as problems are read, so it covers those that 0.3.0 left.

**Cost.** An overwriting delete in a damaged call looks the same, and must be made anew too.

**Test.** `TestEditThatLostItsContentCannotBeRetried`. It fails on 0.3.0.
