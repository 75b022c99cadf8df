# In C, started pieces of a file were stored in any order

**Found by** a model testing attachments and the bindings.

**How it showed.** Each `write` was sent with `grouplog_start`. All succeeded, and the file was shuffled, under a hash that matched.

**Cause.** A writer's calls took no turns, and each ran on a goroutine of its own.

**Fix.** `write` and `finish` take turns as a tablet's writes do. A file that was stored shuffled cannot be told from a good one.

**Cost.** None.

**Tests.** `TestStartedPiecesAreStoredInOrder` in `sdk/core`. The conformance suite has no driver for C, and no other package's API exposes a writer.
