# A backup took any 404 for a file that was gone

**Found by** a model following leads on backups in release 0.3.0.

**How it showed.** A node got a port for operators during a backup, which exited 0 and verified with 8 of 24 photos.

**Cause.** A 404 for a file meant "collected meanwhile", and one for the catalog meant "a node of 0.1.0".

**Fix.** A file that could not be copied is missing unless a second listing of the catalog no longer has it. A 404 for the catalog counts only while the cluster's format is 1. The client passes over a node that answers on the wrong port, so `node remove` no longer takes that for done. `verify` compares the files in use with those held, which also exposes earlier backups. A backup whose profile lists no present address fails; it does not learn new ones.

**Cost.** One more listing when a file fails. `verify` keeps every reference in memory. Neither was measured.

**Tests.** `TestNoBackupPassesWithoutAnAttachment`, `TestTheOperatorPassesOverANodeThatHasGotAnotherPort`.
