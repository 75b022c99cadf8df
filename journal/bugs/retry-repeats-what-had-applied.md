# `device resolve --retry` repeated an edit that had applied

**Found by** a model testing the tablet library and the office's interface.

**How it showed.** After a put had lost one field to the server, a retry made the whole put again, which erased a field that the office had added and set another back. An add whose place had lost counted twice. `--restore` of a move's place looked in the old region.

**Cause.** For a conflict that does not abort its call, the command queued the problem's whole edit. The comment on `Client.Resolve` invited apps to do the same.

**Fix.** After `kept_server` it queues a patch of what lost, in the record's present region. After `overwrote` it refuses, since nothing is left to apply. The comment says when an edit may be repeated.

**Cost.** None.

**Test.** `TestARetryRepeatsNothingThatHasApplied`. It calls a function that the fix split off, so it never ran on the old code; the tester's script did.
