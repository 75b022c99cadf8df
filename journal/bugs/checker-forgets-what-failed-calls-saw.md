# The checker demanded a conflict that the protocol no longer has

**Found by** a model reading changed tests, in seeds 2 and 3 of `TestSeedsInVirtualTime`.

**How it showed.** A put that merges followed a failed call of the same upload, and its conflict lacked something that the model expected.

**Cause.** Since [false-conflicts-after-refused-edit-remain](false-conflicts-after-refused-edit-remain.md), any value or place that a failed call had seen counts as seen by the upload's later calls. The manual says so, and the model did not.

**Fix.** The model follows that rule (`failedcalls.go`), and demands exactly its outcome. Only for an upload that an earlier release may have decided does it accept the former one too.

**Test.** `TestWhatAFailedCallHadSeenIsNoConflict`, and seeds 1 to 16, which pass.
