# Dependent calls were not listed if their upload took two entries

**Found by** a model testing release 0.3.0.

**How it showed.** A patch of a record whose create a rule had refused was aborted, and missing from the office's list.

**Cause.** The stored progress says which premises failed, but not why.

**Fix.** The reasons are worked out again from the receipt so far, so no format changes.

**Test.** `TestDependentCallsAreListedAcrossEntries`.
