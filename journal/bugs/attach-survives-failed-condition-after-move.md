# A slow attach applied though an earlier condition on its moved record had failed

**Found by** a model testing this release's fixes.

**How it showed.** An order was cancelled and moved. A tablet that had seen neither patched it on a condition, began an attach, and synced during the copy. The patch failed, and the photo was attached.

**Cause.** The patch had followed the record before it failed, so its region was no longer that of the attach.

**Fix.** `lateAfterRemoving` also matches the region that the edit was made for.

**Cost.** None.

**Test.** The story "earlier condition fails after a move" in `TestASlowAttachEndsAsIfItWereAwaited`.
