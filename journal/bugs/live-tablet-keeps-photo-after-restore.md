# After a restore, a live tablet did not send its photo again

**Found by** a model testing attachments and the bindings.

**How it showed.** It offered its edit again, and the photo stayed `not_uploaded` until some record changed.

**Cause.** The loop that moves files under `Live` woke only for changed records or files. The tablet's own edits brought the cluster back to what it held, so nothing changed.

**Fix.** The end of every sync wakes the loop.

**Cost.** One look through the files after each reconnection.

**Tests.** `TestLiveTabletSendsItsPhotoToARestoredCluster`.
