# A later move made an attach fail

**Found by** a model testing this release's fixes.

**How it showed.** A record was moved while a stream was being attached to it. `attach` used up the stream and rejected with `not_found`.

**Cause.** The patch was made after the copy, for the record's old region.

**Fix.** The patch follows the app's own moves, and returns if such a move is withdrawn or refused. After another's move it is queued for the old region, and follows as an offline edit does. See [the design](undone-delete-drops-attach.md).

**Cost.** None of its own.

**Tests.** `TestASlowAttachEndsAsIfItWereAwaited`, and the conformance case `slow-attach`.
