# After a restore, an edit that a clone had sent applied twice

**Found by** a model that recorded requests and answers under faults.

**How it showed.** A store was copied while open, and the copy sent its add. After a restore the copy offered it again, and the original then sent it under a new writer: 10 + 5 made 20 on the server.

**Cause.** Guards and claims were not retained, so the restored cluster accepted the original's claim. In the mirror, the original had changed its writer, and a restore freed the old one for the copy, which took no notice of a refused guard.

**Fix.** Both are retained, and go ahead of their chain after a restore. Each says which edits it covers, and whichever store is refused parks just those (`device/copies.go`). The guards of two copies are now equal, so a refused guard means a claim. The migration says what 0.3.0's pending claims cover. Guards that 0.3.0 has already dropped cannot be made again.

**Cost.** A row for each guard while it is retained, and one more request after a restore if there is any.

**Test.** `TestEditThatACopyHasSentAppliesOnceAfterARestore` and, for the mirror in both orders, `TestEditUnderANewWriterAppliesOnceAfterARestore`. Both fail without the fix.
