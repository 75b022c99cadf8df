# A backup held a record without its reference

**Found by** a model testing attachments in release 0.3.0.

**How it showed.** With one node 100 ms away, 5 of 24 restored photos answered `not_uploaded` for good.

**Cause.** A reference is a row in the catalog's shard and then an edit in the region's. Only moves were held between the backup's two passes.

**Fix.** An upload that names a file waits at the same gate, after its rows are written. `verify` reports references that the catalog lacks. For a backup of format 1, `restore` writes them again if the table has had that file, or no other record has. It lists the rest, since nothing shows that their writers could read the file.

**Cost.** Such uploads wait during a cut, five seconds at most. Every commit takes one more mutex. Restoring a backup of format 1 that has attachments loads its shards once more. None of this was measured.

**Tests.** `TestAnEditThatNamesAFileWaitsForABackupsCut`, `TestATornBackupOfAnEarlierReleaseIsNoticedAndMended`.
