# Undoing one attachment deleted the only copy of another

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** One photo was attached to two records offline, and the second was undone. The first had no photo.

**Cause.** `RemoveFile` deleted by hash, whatever else named the file.

**Fix.** It keeps a sound, unacknowledged file that an edit, a problem or a record names.

**Cost.** An app must withdraw the edit first. Removing an unsent file reads it through, and scans the records.

**Tests.** `TestUndoingOneAttachmentKeepsAFileThatAnotherNames`.
