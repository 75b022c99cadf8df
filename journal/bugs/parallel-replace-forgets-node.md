# A slow command saved a stale folder

**Found by** models testing membership and key rotation in release 0.3.0.

**How it showed.** Two `node replace` commands left the folder without a running node. A `node remove` that ended during a rotation discarded the new CA's key (slow-remove-discards-new-ca).

**Cause.** A command read `authority.json` at its start and saved that copy at its end.

**Fix.** `Authority.Update` locks the folder, reads, edits and writes. A plain `Save` refuses if the file has changed. A waiting command follows the folder's keys and addresses. A folder that has already lost a node or a key is not mended.

**Cost.** A command may wait for another's call to the cluster.

**Tests.** `TestASlowCommandUndoesNoOtherChangeToTheFolder`, `TestNoSaveUndoesAnother`.
