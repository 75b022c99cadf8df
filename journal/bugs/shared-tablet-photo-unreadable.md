# A photo that two users of a tablet handled could not be read

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** One user attached it offline. The next copied it to another record and synced first. The copy never counted.

**Cause.** The file went up only as the user who added it, and the copy came before its original.

**Fix.** An edit that brings one of the device's own files to a record owes an upload for its author too. The server also [judges the copy again](copied-photo-unreadable-after-restore.md), which mends tablets of 0.3.0.

**Cost.** The second user sends the bytes too. An edit that names files reads its record, and the database of files.

**Tests.** `TestFileThatTheNextUserCopiesGoesUpWithTheirEdit`.
